tocsin_add_toy(transferd SOURCES main.c FLAGS -O2 ${TOY_UNPROTECTED_FLAGS})
