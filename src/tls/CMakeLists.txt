tocsin_add_library(tls DEPENDS tocsin_common OpenSSL::SSL)
