find_package(SQLite3 REQUIRED)
tocsin_add_library(store DEPENDS tocsin_platform SQLite::SQLite3)
