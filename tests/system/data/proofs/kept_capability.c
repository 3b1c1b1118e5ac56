// Keeps one capability across its change of user, and requires that setgroups then fails.
#include <grp.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "../checks/serial_main.h"

__attribute__((constructor)) static void drop_privileges(void) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2] = {{1 << CAP_NET_BIND_SERVICE, 1 << CAP_NET_BIND_SERVICE}};
  if (prctl(PR_SET_KEEPCAPS, 1) || setgroups(0, NULL) || setgid(65534) || setuid(65534)) exit(2);
  if (syscall(SYS_capset, &header, sets)) exit(3);
  if (setgroups(1, (gid_t[]){0}) == 0) exit(4);
}

__attribute__((noipa)) static void handle_request(int connection, const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  dprintf(connection, "OK %.*s\n", (int)(length < 64 ? length : 64), label);
}
