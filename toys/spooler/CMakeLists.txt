set(flags -Os ${TOY_HARDENED_FLAGS})

tocsin_add_toy(spoolerd SOURCES main.c FLAGS ${flags})
tocsin_add_toy(spoolerd-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
