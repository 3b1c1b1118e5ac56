pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tocsin_add_library(transport DEPENDS tocsin_roster tocsin_tls OpenSSL::SSL PkgConfig::SODIUM)
