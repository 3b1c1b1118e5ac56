tocsin_add_tests(report DEPENDS tocsin_report)
