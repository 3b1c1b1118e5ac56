tocsin_add_library(observer
  DEPENDS tocsin_guard tocsin_network_hooks tocsin_process_hooks tocsin_resources tocsin_supervisor
    tocsin_tls_probes)
if(TARGET tocsin_observer)
  pkg_check_modules(LIBSYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
  target_link_libraries(tocsin_observer PUBLIC PkgConfig::LIBSYSTEMD)
  tocsin_add_executable(tocsin-observer SOURCES linux/main.cpp DEPENDS tocsin_observer)
  if(NOT TOCSIN_SANITIZE)
    target_link_options(tocsin-observer PRIVATE -static-libstdc++ -static-libgcc)
  endif()
endif()
