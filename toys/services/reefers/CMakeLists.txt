tocsin_add_toy_builds(reefersd SOURCES main.cpp LIBRARIES civetweb PkgConfig::TOY_JSONCPP)
