// The C library behind the Node and JVM barcode services.
#pragma once

#include <string.h>

#include "common/toy.h"

enum { SYMBOL_BYTES = 80 };

// Planted bug: the callers pass the length of the client's text.
TOY_OWN_FRAME static uint32_t encode_barcode(const void* text, size_t length) {
  char symbols[SYMBOL_BYTES];
  if (TOY_PATCHED && length > sizeof symbols) return 0;
  memmove(symbols, text, length);
  return toy_compute_checksum(symbols, length);
}
