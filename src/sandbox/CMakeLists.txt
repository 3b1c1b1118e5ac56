find_package(SQLite3 REQUIRED)
tocsin_add_library(sandbox DEPENDS tocsin_binding tocsin_platform tocsin_tls dw elf Zydis
  nlohmann_json::nlohmann_json SQLite::SQLite3)
