add_subdirectory(scenario)

tocsin_add_library(drill
  DEPENDS tocsin_config tocsin_control tocsin_hostile tocsin_scenario nftables)
tocsin_add_executable(tocsin-drill SOURCES main.cpp DEPENDS tocsin_drill)
tocsin_add_executable(tocsin-hostile SOURCES hostile_main.cpp
  DEPENDS tocsin_drill tocsin_overlay_network)

add_library(tocsin-slow-disk MODULE slow_disk.c)
set_target_properties(tocsin-slow-disk PROPERTIES PREFIX ""
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_dependencies(tocsin-drill tocsin-hostile tocsin-slow-disk freightd freightd-patched)
