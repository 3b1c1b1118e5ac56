tocsin_add_toy(deferredd SOURCES main.c FLAGS -O2 ${TOY_UNPROTECTED_FLAGS})
