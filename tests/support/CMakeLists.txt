tocsin_add_library(test_support SOURCES ${TOCSIN_OS}/operating_system.cpp
  DEPENDS tocsin_platform GTest::gmock)
