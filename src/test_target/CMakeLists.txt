# It runs as a replica, so the project's options, sanitizers among them, do not apply.
add_executable(tocsin-test-target ${TOCSIN_OS}/main.c)
target_compile_options(tocsin-test-target PRIVATE -O1 -Wall -Wextra -Werror)
target_link_libraries(tocsin-test-target PRIVATE $<$<PLATFORM_ID:Windows>:ws2_32>)
set_target_properties(tocsin-test-target
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(programs tocsin-test-target)
