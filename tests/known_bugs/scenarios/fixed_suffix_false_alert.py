"""A correct service that runs WORD-report gets a filter from one benign request (B2, P6).

WORD has only letters and digits, so the suffix confines it to the service's own programs, as the
prefix "report-" does. With --control the service uses that prefix.
"""

import engine_common as common

SOURCE = r"""
#include <ctype.h>
NOINLINE static void handle_request(int connection, const char *line, int length) {
  char name[64];
  int is_valid = length > 0 && length <= 32, status;
  for (int index = 0; index < length; ++index) is_valid &= isalnum((unsigned char)line[index]) != 0;
  if (!is_valid) return (void)dprintf(connection, "ERROR\n");
  sprintf(name, NAME_FORMAT, line);
  if (fork() == 0) _exit(execlp(name, name, NULL));
  wait(&status);
  dprintf(connection, "OK %d\n", WEXITSTATUS(status));
}
"""
NAME_FORMAT = "report-%s" if common.IS_CONTROL else "%s-report"


def main(directory):
    flags = f'-O2 -DNAME_FORMAT="{NAME_FORMAT}"'
    program_path = common.compile_source(directory / "reportd", SOURCE + common.SERIAL_MAIN, flags)
    tool_directory = directory / "tools"
    tool_directory.mkdir()
    common.compile_source(tool_directory / (NAME_FORMAT % "inventory"), "int main() { return 7; }")
    environment = [f"PATH={tool_directory}:/usr/bin"]
    with common.start_cluster(directory, program_path, 2, environment=environment) as hosts:
        origin, peer = hosts
        assert common.run_session(origin.port, b"inventory") == ["OK 7"]
        common.try_wait_until(lambda: peer.get_service_status()["covered_filter_count"], 10)
        actual = (peer.get_status()["filter_count"], common.run_session(peer.port, b"inventory"))
        return common.report_result((0, ["OK 7"]), actual)


common.run_script(main)
