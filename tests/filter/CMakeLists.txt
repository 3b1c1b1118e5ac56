tocsin_add_tests(filter DEPENDS tocsin_filter)
