#include <string.h>
int measure_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return length;
}
