tocsin_add_toy(preload-parcel MODULE SOURCES parcel.c FLAGS -O2 ${TOY_UNPROTECTED_FLAGS})
tocsin_add_toy(preload-parcel-patched MODULE SOURCES parcel.c
  FLAGS -O2 ${TOY_UNPROTECTED_FLAGS} -DTOY_PATCHED=1)
