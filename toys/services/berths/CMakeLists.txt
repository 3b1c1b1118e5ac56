pkg_check_modules(TOY_TIRPC REQUIRED IMPORTED_TARGET libtirpc)
tocsin_add_toy_builds(berthsd SOURCES main.c LIBRARIES PkgConfig::TOY_TIRPC)
