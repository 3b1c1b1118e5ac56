# The fixture is never built with the project's options.
add_executable(resource-service resource_service.c)
target_compile_options(resource-service PRIVATE -O2 -Wall -Wextra -Werror -D_GNU_SOURCE)
set_target_properties(resource-service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)

tocsin_add_tests(limits DEPENDS tocsin_guard_test_support tocsin_store tocsin_trace tocsin_transport)
add_dependencies(limits_tests resource-service tocsin-guard)
