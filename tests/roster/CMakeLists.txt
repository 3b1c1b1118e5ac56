tocsin_add_tests(roster DEPENDS tocsin_roster)
