set(flags -O1 ${TOY_UNPROTECTED_FLAGS} -fno-omit-frame-pointer -fPIE -pie)

tocsin_add_toy(telemetryd SOURCES main.c FLAGS ${flags})
tocsin_add_toy(telemetryd-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
