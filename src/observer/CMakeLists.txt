tocsin_add_library(observer DEPENDS tocsin_process_hooks tocsin_supervisor)
if(TARGET tocsin_observer)
  pkg_check_modules(LIBSYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
  target_link_libraries(tocsin_observer PUBLIC PkgConfig::LIBSYSTEMD)
  find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)  # For SHA-256 alone, as in the supervisor.
  tocsin_add_executable(tocsin-observer SOURCES linux/main.cpp
    DEPENDS tocsin_observer tocsin_common ${CRYPTO_ARCHIVE})
  if(NOT TOCSIN_SANITIZE)
    target_link_options(tocsin-observer PRIVATE -static-libstdc++ -static-libgcc)
  endif()
endif()
