"""A daemon that uses version 1 of capget to change its groups gets no replica (B9, F2).

Like setpriv, it changes its user before its groups. With --control it uses version 3.
With --check-empty it drops root plainly and requires an empty permitted set. Run it as root.
"""

import sys

import engine_common as common
from guard_common import create_cluster

SOURCE = r"""
#include <grp.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
__attribute__((constructor)) static void drop_privileges(void) {
  struct __user_cap_header_struct header = {VERSION};
  struct __user_cap_data_struct sets[2] = {};
  if (CHECKS_EMPTY) {
    if (setgid(65534) || setuid(65534) || syscall(SYS_capget, &header, sets)) exit(2);
    if (sets[0].permitted != 0) exit(4);
    return;
  }
  if (prctl(PR_SET_KEEPCAPS, 1) || setuid(65534) || syscall(SYS_capget, &header, sets)) exit(2);
  sets[0].effective = sets[0].permitted;
  if (syscall(SYS_capset, &header, sets) || setgroups(0, NULL) || setgid(65534)) exit(3);
}
__attribute__((noipa)) static void handle_request(int connection, const char *text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  dprintf(connection, "OK %.*s\n", (int)(length < 64 ? length : 64), label);
}
"""


def main(directory):
    checks_empty = "--check-empty" in sys.argv
    suffix = "_3" if common.IS_CONTROL or checks_empty else ""
    flags = f"-O2 -DVERSION=_LINUX_CAPABILITY_VERSION{suffix} -DCHECKS_EMPTY={int(checks_empty)}"
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, flags)
    with create_cluster(1) as cluster:
        (host,) = cluster
        host.add_service(name="toy", listen=host.listen, command=[program_path, "{port}"])
        cluster.start()
        assert common.run_session(host.port, b"Hull") == ["OK Hull"]
        common.send_trigger(host, b"A" * 120)
        filter_count = common.try_wait_until(lambda: host.get_service_status()["filter_count"], 12)
        print(common.describe_host(host))
        return common.report_result({"filter_count": 1}, {"filter_count": filter_count or 0})


common.run_script(main)
