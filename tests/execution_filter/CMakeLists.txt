# The fixture is never sanitized. It exports the functions that the tests check, and nothing else.
set(unprotected -fno-stack-protector -U_FORTIFY_SOURCE)
set(flags_o0 -O0 ${unprotected} -fPIE -pie)
set(flags_os -Os ${unprotected} -fPIE -pie -fno-plt)
set(flags_o2 -O2 ${unprotected} -fno-pie -no-pie)
set(flags_o3 -O3 ${unprotected} -fPIE -pie -fcf-protection=full)
set(flags_v4 -O3 -march=x86-64-v4 ${unprotected} -fPIE -pie)
set(flags_hardened -O2 -fstack-protector-strong -D_FORTIFY_SOURCE=2 -fPIE -pie)

tocsin_add_library(checked_process SOURCES checked_process.cpp DEPENDS tocsin_supervisor GTest::gmock)
add_library(overflow_library MODULE overflow_library.c)
target_compile_options(overflow_library PRIVATE -O2 ${unprotected})
set_target_properties(overflow_library PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/sandbox-fixtures)
add_dependencies(tocsin_checked_process overflow_library)
foreach(build IN ITEMS o0 os o2 o3 v4 hardened)
  set(target overflow_service_${build})
  add_executable(${target} overflow_service.cpp)
  target_link_options(${target} PRIVATE -s -rdynamic ${flags_${build}})
  list(REMOVE_ITEM flags_${build} -pie -no-pie)
  target_compile_options(${target} PRIVATE -Wall -Wextra -fvisibility=hidden ${flags_${build}})
  target_link_libraries(${target} PRIVATE z)
  set_target_properties(${target} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/sandbox-fixtures)
  add_dependencies(tocsin_checked_process ${target})
endforeach()

tocsin_add_tests(execution_filter DEPENDS tocsin_checked_process)
add_dependencies(execution_filter_tests tocsin-supervisor)
tocsin_add_executable(execution_filter_benchmark DEPENDS tocsin_checked_process
  SOURCES ${PROJECT_SOURCE_DIR}/benchmarks/execution_filter_benchmark.cpp)
