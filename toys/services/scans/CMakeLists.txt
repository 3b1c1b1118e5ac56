find_package(ZLIB REQUIRED)
tocsin_add_toy_builds(scansd SOURCES main.c LIBRARIES ZLIB::ZLIB)
