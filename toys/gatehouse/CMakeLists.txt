set(flags -O0 ${TOY_UNPROTECTED_FLAGS} -fno-pie -no-pie -static)

tocsin_add_toy(gatehoused SOURCES main.c FLAGS ${flags})
tocsin_add_toy(gatehoused-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
