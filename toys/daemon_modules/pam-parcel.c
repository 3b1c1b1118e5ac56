// A toy PAM module that takes the checksum of the user's name, and decides nothing. The planted bug
// is in common/parcel_label.h.

#include "../common/parcel_label.h"

enum { kUserUnknown = 10, kIgnore = 25 };

int pam_get_user(void* handle, const char** user, const char* prompt);

int pam_sm_authenticate(void* handle) {
  const char* user = NULL;
  if (pam_get_user(handle, &user, NULL) != 0) return kUserUnknown;
  return compute_label_checksum(user, strlen(user)) == 0 ? kUserUnknown : kIgnore;
}

int pam_sm_setcred(void) { return kIgnore; }
