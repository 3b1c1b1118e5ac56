// A toy library for Python's ctypes. The planted bug is in common/parcel_label.h.

#include "../common/parcel_label.h"

long long parcel_label(const char* text) { return compute_label_checksum(text, strlen(text)); }
