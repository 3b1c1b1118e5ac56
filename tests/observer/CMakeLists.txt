if(TARGET tocsin_observer)
  tocsin_add_library(filter_environment SOURCES linux/filter_environment.cpp
    DEPENDS tocsin_checked_process tocsin_observer tocsin_test_support)
  tocsin_add_tests(observer DEPENDS tocsin_filter_environment)
  add_dependencies(observer_tests tocsin-observer fixture_service fixture_service_static)
endif()
