# GCC 12's strlen pass rewrites __strcat_chk to a __stpcpy_chk that is given the whole buffer's size
# at an offset, so the fortify check misses the planted overflow unless that pass is off.
set(flags -O2 -fno-optimize-strlen ${TOY_HARDENED_FLAGS})

tocsin_add_toy(dispatchd SOURCES main.c FLAGS ${flags})
tocsin_add_toy(dispatchd-patched SOURCES main.c FLAGS ${flags} -DTOY_PATCHED=1)
