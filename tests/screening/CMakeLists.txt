if(WIN32)
  return()
endif()

tocsin_add_tests(screening DEPENDS tocsin_screener)
target_compile_definitions(screening_tests PRIVATE
  EXACT_ALLOCATOR_PATH="${PROJECT_BINARY_DIR}/src/screening/exact_allocator.so")

# It is never sanitized.
add_executable(pooled_service linux/fixtures/pooled_service.c)
target_compile_options(pooled_service PRIVATE -O2 -Wall -Wextra -Werror)
target_link_options(pooled_service PRIVATE -pthread)
set_target_properties(pooled_service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
add_dependencies(screening_tests pooled_service)
