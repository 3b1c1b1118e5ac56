cmake_minimum_required(VERSION 3.25)
project(tocsin VERSION 0.7.0 LANGUAGES C CXX)

include(cmake/compiler.cmake)
if(WIN32)
  include(cmake/windows.cmake)
else()
  include(cmake/dependencies.cmake)
endif()
include(cmake/targets.cmake)

tocsin_add_subdirectories(src/* toys scenario sim drill benchmarks packaging)

add_custom_target(check_modules ALL ${CMAKE_COMMAND} -P ${PROJECT_SOURCE_DIR}/cmake/modules.cmake)
add_dependencies(programs check_modules)

option(TOCSIN_BUILD_TESTS "Build the unit tests" ON)
if(TOCSIN_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  tocsin_add_subdirectories(tests/*)
endif()
