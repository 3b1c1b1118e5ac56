// The planted bug of the toy modules for real daemons: `text` is copied to a stack buffer without a
// length check. Bytes 72 to 79 are the return address.
#pragma once

#include <stddef.h>
#include <string.h>

enum { kLabelCapacity = 64 };

__attribute__((noipa)) static long long sum_bytes(const unsigned char* bytes, size_t length) {
  long long sum = 0;
  for (size_t index = 0; index < length; ++index) sum += bytes[index];
  return sum;
}

__attribute__((noipa)) static long long compute_label_checksum(const char* text, size_t length) {
  unsigned char label[kLabelCapacity];
  memcpy(label, text, length);
  return sum_bytes(label, length);
}
