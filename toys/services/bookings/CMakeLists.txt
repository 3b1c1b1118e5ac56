tocsin_add_toy_builds(bookingsd SOURCES main.cpp LIBRARIES PkgConfig::HTTPLIB)
