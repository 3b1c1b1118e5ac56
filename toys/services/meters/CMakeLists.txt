tocsin_add_toy_builds(metersd SOURCES main.c LIBRARIES lzma)
