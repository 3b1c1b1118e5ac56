tocsin_add_toy(echod SOURCES main.c FLAGS -O2 ${TOY_UNPROTECTED_FLAGS})
