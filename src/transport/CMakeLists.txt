tocsin_add_library(transport DEPENDS tocsin_roster OpenSSL::SSL)
