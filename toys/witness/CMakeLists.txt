tocsin_add_toy(witnessd SOURCES main.c FLAGS -O2 -fno-pie -no-pie ${TOY_UNPROTECTED_FLAGS})
