tocsin_add_library(roster DEPENDS tocsin_common csv)
