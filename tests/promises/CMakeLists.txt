add_library(synced_copy MODULE synced_copy.c)
target_compile_options(synced_copy PRIVATE -Wall -Wextra -Werror)
set_target_properties(synced_copy PROPERTIES PREFIX ""
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
