set(flags -O2 ${TOY_HARDENED_FLAGS})

tocsin_add_toy(documentsd SOURCES main.c ${LINE_SERVER} FLAGS ${flags})
tocsin_add_toy(documentsd-patched SOURCES main.c ${LINE_SERVER} FLAGS ${flags} -DTOY_PATCHED=1)
