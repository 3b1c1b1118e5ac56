tocsin_add_tests(config DEPENDS tocsin_config)
