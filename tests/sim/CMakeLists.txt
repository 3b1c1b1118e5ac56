tocsin_add_tests(sim DEPENDS tocsin_sim)
