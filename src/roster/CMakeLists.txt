pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tocsin_add_library(roster DEPENDS tocsin_platform csv utf8proc nlohmann_json::nlohmann_json
  PkgConfig::SODIUM)
