set(flags -O3 -funroll-loops ${TOY_UNPROTECTED_FLAGS} -fno-pie -no-pie)

tocsin_add_toy(sorterd SOURCES main.c FLAGS ${flags})
tocsin_add_toy(sorterd-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
tocsin_add_toy(sorterd-avx512 SOURCES main.c FLAGS ${flags} -march=x86-64-v4)
