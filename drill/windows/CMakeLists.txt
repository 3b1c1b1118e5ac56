add_subdirectory(selftest)

# Wine confines nothing, so the shipped worker and screener refuse to start replicas under it.
# bin/wine/ holds the shipped programs with replacements for those two, which run the same code in
# Linux namespaces. Nothing in it is installed.
tocsin_add_executable(wine-launcher SOURCES launcher_main.cpp DEPENDS tocsin_screening)
tocsin_add_executable(wine-helper SOURCES helper_main.cpp DEPENDS tocsin_run_worker tocsin_screener)
tocsin_add_executable(wine-host SOURCES host_main.cpp
  DEPENDS tocsin_config tocsin_control tocsin_supervisor)

set(directory ${PROJECT_BINARY_DIR}/bin/wine)
set_target_properties(wine-launcher wine-helper wine-host
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${directory})
file(MAKE_DIRECTORY ${directory}/prefix)
file(CREATE_LINK ../toys ${directory}/toys SYMBOLIC)
configure_file(run-wine.sh ${directory}/run-wine.sh COPYONLY)
foreach(name IN ITEMS tocsin tocsin-console tocsin-guard tocsin-probe tocsin-screener tocsin-selftest
    tocsin-service-host tocsin-test-target tocsin-worker)
  string(REGEX REPLACE "tocsin-(screener|worker)" wine-launcher source ${name})
  add_custom_command(OUTPUT ${directory}/${name}.exe DEPENDS ${source}
    COMMAND ln -f $<TARGET_FILE:${source}> ${directory}/${name}.exe)
  list(APPEND wine_programs ${directory}/${name}.exe)
endforeach()
add_custom_target(wine_programs ALL DEPENDS ${wine_programs})
add_dependencies(programs wine_programs)
