tocsin_add_library(alert DEPENDS tocsin_common)
