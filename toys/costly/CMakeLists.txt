tocsin_add_toy(costlyd SOURCES main.c FLAGS -O2 ${TOY_UNPROTECTED_FLAGS})
