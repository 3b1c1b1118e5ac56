set(sources main.c requests.c)
# Position-dependent, so that the marker function has the same address in every process.
set(flags -O2 ${TOY_UNPROTECTED_FLAGS} -fno-pie -no-pie -Wl,--section-start=.marker=0x10000000)

tocsin_add_toy(freightd SOURCES ${sources} FLAGS ${flags})
tocsin_add_toy(freightd-patched SOURCES ${sources} FLAGS ${flags} -DTOY_PATCHED=1)
tocsin_add_toy(freightd-large SOURCES ${sources} FLAGS ${flags} -DFREIGHT_BUFFER_SCALE=4)
tocsin_add_toy(freightd-hardened SOURCES ${sources} FLAGS -O2 ${TOY_HARDENED_FLAGS})
