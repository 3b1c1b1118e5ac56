tocsin_add_toy_builds(sealsd SOURCES main.c ${LINE_SERVER} LIBRARIES OpenSSL::SSL)
