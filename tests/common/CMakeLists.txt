tocsin_add_tests(common)
