tocsin_add_tests(agent DEPENDS tocsin_agent)
