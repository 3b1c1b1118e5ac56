tocsin_add_toy_builds(invoicesd SOURCES main.cpp LIBRARIES gnutls sodium z PkgConfig::TOY_JSONCPP)
