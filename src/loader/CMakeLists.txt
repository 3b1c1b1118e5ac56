if(WIN32)
  return()
endif()

tocsin_add_library(loader_client
  SOURCES linux/control_group.cpp linux/loader_client.cpp loader.proto DEPENDS tocsin_config)

pkg_check_modules(LIBSYSTEMD REQUIRED IMPORTED_TARGET libsystemd)
tocsin_add_executable(tocsin-loader
  SOURCES linux/attachment_table.cpp linux/grants.cpp linux/loader_server.cpp linux/main.cpp
    linux/request_handler.cpp linux/restart_policy.cpp linux/systemd_client.cpp
  DEPENDS tocsin_loader_client tocsin_network_hooks tocsin_observer CLI11::CLI11
    PkgConfig::LIBSYSTEMD)
