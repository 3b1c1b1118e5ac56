tocsin_add_tests(binding DEPENDS tocsin_binding)
if(WIN32)
  return()
endif()

# For tests/system/test_bindings.py. It is never sanitized.
add_executable(handle_service fixtures/handle_service.c)
target_compile_options(handle_service PRIVATE -O2 -Wall -Wextra -Werror -fstack-protector-strong)
set_target_properties(handle_service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/binding-fixtures)
