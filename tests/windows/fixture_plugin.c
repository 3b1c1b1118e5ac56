// A DLL with a planted bug: 40 bytes reach the return address.
#include <string.h>

__attribute__((noipa)) static void use_buffer(char* buffer) { (void)buffer; }

__declspec(dllexport) void parse_label(const char* data, size_t length) {
  char buffer[32];
  memcpy(buffer, data, length);
  use_buffer(buffer);
}
