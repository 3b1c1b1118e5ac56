tocsin_add_tests(tls DEPENDS tocsin_tls)
