// overflow_service.cpp loads this library for one request at a time. The overflow is planted.
#include <string.h>

long sum_bytes(const char* bytes, size_t length);

long copy_in_library(const char* text, size_t length) {
  char buffer[200];
  memcpy(buffer, text, length);
  return sum_bytes(buffer, length);
}
