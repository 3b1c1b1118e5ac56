add_executable(fixture-service fixture_service.c)
target_compile_options(fixture-service PRIVATE -O2 -Wall -Wextra -fstack-protector-explicit)
target_link_options(fixture-service PRIVATE -s -fstack-protector)
target_link_libraries(fixture-service PRIVATE ws2_32)
set_target_properties(fixture-service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/bin/fixtures/dépôt 東")
