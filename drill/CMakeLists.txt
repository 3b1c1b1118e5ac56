add_subdirectory(trickle)

tocsin_add_library(drill
  DEPENDS tocsin_config tocsin_control tocsin_hostile tocsin_loader_client tocsin_scenario
    mnl nftables OpenSSL::SSL)
tocsin_add_executable(tocsin-drill SOURCES main.cpp DEPENDS tocsin_drill)
tocsin_add_executable(tocsin-hostile SOURCES hostile_main.cpp
  DEPENDS tocsin_drill tocsin_overlay_network tocsin_trickle)

add_library(tocsin-disk-faults MODULE disk_fault_preload.c)
add_library(tocsin-slow-worker MODULE slow_worker_preload.c)
set_target_properties(tocsin-disk-faults tocsin-slow-worker PROPERTIES PREFIX ""
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_dependencies(tocsin-drill tocsin-hostile tocsin-disk-faults tocsin-slow-worker
  freightd freightd-patched)
