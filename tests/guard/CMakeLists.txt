tocsin_add_library(guard_test_support SOURCES fake_screener.cpp guard_fixture.cpp DEPENDS tocsin_guard GTest::gmock)
tocsin_add_tests(guard DEPENDS tocsin_guard_test_support)
add_dependencies(guard_tests tocsin-guard)
