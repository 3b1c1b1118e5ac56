# The fixtures are never built with the project's options.
foreach(name residue resource)
  add_executable(${name}-service ${name}_service.c)
  target_compile_options(${name}-service PRIVATE -O2 -Wall -Wextra -Werror -D_GNU_SOURCE)
  set_target_properties(${name}-service PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
endforeach()
target_link_options(resource-service PRIVATE -rdynamic)

tocsin_add_tests(limits DEPENDS tocsin_binding tocsin_execution_filter_linux
  tocsin_guard_test_support tocsin_store tocsin_trace tocsin_transport)
add_dependencies(limits_tests residue-service resource-service tocsin-guard)
