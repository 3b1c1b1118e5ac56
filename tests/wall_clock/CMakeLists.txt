add_library(wall_clock_offset MODULE wall_clock_offset.c)
target_compile_options(wall_clock_offset PRIVATE -Wall -Wextra -Werror)
set_target_properties(wall_clock_offset PROPERTIES PREFIX ""
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
