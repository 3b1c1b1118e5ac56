// A toy library that plants the bug of common/parcel_label.h in any daemon, through LD_PRELOAD.
// Whenever received data contains "parcel=" and hexadecimal digits, it computes their checksum.

#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include "../common/parcel_label.h"

static const char kKeyword[] = "parcel=";
static volatile long long last_checksum;

static int parse_digit(char digit) {
  if (digit >= '0' && digit <= '9') return digit - '0';
  return digit >= 'a' && digit <= 'f' ? digit - 'a' + 10 : -1;
}

static ssize_t scan_input(const char* input, ssize_t input_bytes) {
  if (input_bytes <= 0) return input_bytes;
  const char* const end = input + input_bytes;
  for (const char* next = input; (next = memmem(next, end - next, kKeyword, strlen(kKeyword)));) {
    char text[1024];
    size_t length = 0;
    for (next += strlen(kKeyword); length < sizeof text && end - next >= 2; next += 2) {
      if (parse_digit(next[0]) < 0 || parse_digit(next[1]) < 0) break;
      text[length++] = (char)(16 * parse_digit(next[0]) + parse_digit(next[1]));
    }
#ifdef TOY_PATCHED
    if (length > kLabelCapacity) continue;
#endif
    last_checksum = compute_label_checksum(text, length);
  }
  return input_bytes;
}

ssize_t read(int descriptor, void* buffer, size_t capacity) {
  static __typeof__(read)* next_read;
  if (next_read == NULL) next_read = dlsym(RTLD_NEXT, "read");
  return scan_input(buffer, next_read(descriptor, buffer, capacity));
}

ssize_t recv(int descriptor, void* buffer, size_t capacity, int flags) {
  return scan_input(buffer, recvfrom(descriptor, buffer, capacity, flags, NULL, NULL));
}
