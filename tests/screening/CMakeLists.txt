if(WIN32)
  return()
endif()

tocsin_add_tests(screening DEPENDS tocsin_screener)
target_compile_definitions(screening_tests PRIVATE
  EXACT_ALLOCATOR_PATH="${PROJECT_BINARY_DIR}/src/screening/exact_allocator.so")
