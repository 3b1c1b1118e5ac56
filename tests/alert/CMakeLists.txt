tocsin_add_tests(alert DEPENDS tocsin_alert)
