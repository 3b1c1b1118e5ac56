tocsin_add_tests(supervisor DEPENDS tocsin_supervisor)
add_dependencies(supervisor_tests tocsin-supervisor fixture_service fixture_service_static)
foreach(version 1 2)
  add_executable(lifecycle_service_${version} lifecycle_service.c)
  target_compile_options(lifecycle_service_${version} PRIVATE -O2 -Wall -Wextra -Werror
    -D_GNU_SOURCE -DVERSION=${version})
  set_target_properties(lifecycle_service_${version} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/sandbox-fixtures)
  add_dependencies(supervisor_tests lifecycle_service_${version})
endforeach()
tocsin_add_unprivileged_run(supervisor $<TARGET_FILE:tocsin-supervisor>)
