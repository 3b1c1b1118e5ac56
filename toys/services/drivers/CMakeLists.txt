pkg_check_modules(JSONCPP REQUIRED IMPORTED_TARGET jsoncpp)
tocsin_add_toy_builds(driversd SOURCES main.cpp
  LIBRARIES PkgConfig::LIBEVENT PkgConfig::JSONCPP OpenSSL::Crypto)
