tocsin_add_tests(drill DEPENDS tocsin_drill)
