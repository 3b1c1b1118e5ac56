tocsin_add_toy_builds(portald SOURCES main.cpp LIBRARIES PkgConfig::HTTPLIB OpenSSL::Crypto)
