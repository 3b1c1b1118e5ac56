set(flags -O2 ${TOY_UNPROTECTED_FLAGS} -fPIE -pie)

tocsin_add_toy(customsd SOURCES main.cpp FLAGS ${flags})
tocsin_add_toy(customsd-patched SOURCES main.cpp FLAGS ${flags} -DTOY_PATCHED=1)
