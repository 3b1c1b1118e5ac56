if(WIN32)
  return()
endif()

tocsin_add_library(loader_client
  SOURCES linux/control_group.cpp linux/loader_client.cpp loader.proto DEPENDS tocsin_config)

pkg_check_modules(LIBSYSTEMD REQUIRED IMPORTED_TARGET libsystemd)
tocsin_add_library(systemd_client SOURCES linux/systemd_client.cpp
  DEPENDS tocsin_platform PkgConfig::LIBSYSTEMD)
tocsin_add_executable(tocsin-loader
  SOURCES linux/attachment_table.cpp linux/crash_restart.cpp linux/grants.cpp linux/loader_server.cpp
    linux/main.cpp linux/record_directory.cpp linux/request_handler.cpp linux/unit_drop_in.cpp
    linux/boot_exemptions.cpp linux/policy_grant.cpp linux/systemd_descriptor_store.cpp
    linux/unit_location.cpp
  DEPENDS tocsin_loader_client tocsin_network_hooks tocsin_observer tocsin_systemd_client
    CLI11::CLI11)
