// The seed of the elf_module target. It is never loaded. It has imports, exports, relocations,
// literals, a tail call, an indirect call and a realigned frame.
#include <stdio.h>
#include <string.h>

void copy_text(char* output, const char* text) { strcpy(output, text); }

void (*text_handler)(char*, const char*) = copy_text;

int format_text(const char* text, size_t length) {
  _Alignas(64) char prefix[64];
  char buffer[length];
  for (size_t index = 0; index < length; ++index) buffer[index] = text[index] ^ 1;
  snprintf(prefix, sizeof(prefix), "name=%s count=%zu", buffer, length);
  text_handler(buffer, prefix);
  return buffer[0];
}
