tocsin_add_toy_builds(docksd SOURCES main.c LIBRARIES PkgConfig::LIBEVENT)
