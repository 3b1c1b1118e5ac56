find_package(SQLite3 REQUIRED)
tocsin_add_library(store DEPENDS tocsin_common SQLite::SQLite3)
