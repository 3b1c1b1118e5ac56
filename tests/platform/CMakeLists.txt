tocsin_add_tests(platform)
