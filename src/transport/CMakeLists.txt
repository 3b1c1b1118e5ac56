tocsin_add_library(transport DEPENDS tocsin_roster tocsin_tls OpenSSL::SSL PkgConfig::SODIUM)
