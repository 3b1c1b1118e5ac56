tocsin_add_tests(store DEPENDS tocsin_store)
