add_executable(decoding-service decoding_service.c)
target_compile_options(decoding-service PRIVATE -O2 -U_FORTIFY_SOURCE)
set_target_properties(decoding-service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)

foreach(linkage dynamic static)
  add_executable(overflowing-${linkage} overflowing_service.cpp)
  target_compile_options(overflowing-${linkage} PRIVATE -O2 -fno-stack-protector -U_FORTIFY_SOURCE)
  target_link_libraries(overflowing-${linkage} PRIVATE z)
  set_target_properties(overflowing-${linkage} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
endforeach()
target_link_options(overflowing-static PRIVATE -static)

# What pool_fixture.h needs.
add_library(tocsin_pool_fixture INTERFACE)
target_link_libraries(tocsin_pool_fixture INTERFACE tocsin_worker)
add_dependencies(tocsin_pool_fixture decoding-service tocsin-worker toys)

tocsin_add_tests(verifier DEPENDS tocsin_pool_fixture tocsin_replica_backend tocsin_verifier z)
add_dependencies(verifier_tests overflowing-dynamic overflowing-static)
tocsin_add_executable(verifier-benchmark
  SOURCES ${PROJECT_SOURCE_DIR}/benchmarks/verifier_benchmark.cpp
  DEPENDS tocsin_pool_fixture GTest::gmock)
tocsin_add_executable(check-cost-benchmark
  SOURCES ${PROJECT_SOURCE_DIR}/benchmarks/check_cost_benchmark.cpp
  DEPENDS tocsin_drill tocsin_pool_fixture GTest::gmock)
