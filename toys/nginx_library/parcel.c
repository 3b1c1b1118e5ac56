// A library for LD_PRELOAD that gives nginx the planted bug: it replaces the password hash of
// auth_basic with the label checksum.
#include <stdio.h>

#include "../common/parcel_label.h"

char* crypt_r(const char* password, const char* salt, void* data) {
  (void)salt;
  snprintf(data, 32, "%lld", compute_label_checksum(password, strlen(password)));
  return data;
}
