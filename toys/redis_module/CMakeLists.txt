foreach(name redis-parcel redis-parcel-patched)
  add_library(${name} MODULE parcel.c)
  target_compile_options(${name} PRIVATE -std=gnu17 -Wall -Wextra -O2 ${TOY_UNPROTECTED_FLAGS})
  target_link_options(${name} PRIVATE -s)
  set_target_properties(${name} PROPERTIES PREFIX ""
    LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin/toys)
  add_dependencies(toys ${name})
endforeach()
target_compile_definitions(redis-parcel-patched PRIVATE TOY_PATCHED=1)
