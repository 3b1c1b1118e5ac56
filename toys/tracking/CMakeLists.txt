set(flags -O3 ${TOY_UNPROTECTED_FLAGS} -fPIE -pie)

tocsin_add_toy(trackingd SOURCES main.c FLAGS ${flags})
tocsin_add_toy(trackingd-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
tocsin_add_toy(trackingd-hardened SOURCES main.c FLAGS -O2 ${TOY_HARDENED_FLAGS})
