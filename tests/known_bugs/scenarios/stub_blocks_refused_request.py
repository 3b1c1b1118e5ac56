"""Screening must not block a request that a correct function refuses (P6, P8).

The service copies a label only if its back end lists it, and all listed labels fit. After an alert
for an unrelated bug, screening accepts the stub's answer and blocks the lookup of a long, unlisted
label as an exploit. With --control there is no alert.
"""

import socketserver
import threading
import time

import engine_common as common

SOURCE = r"""
NOINLINE static int is_listed(const char *label) {
  struct sockaddr_in address = {AF_INET, htons(7100), {htonl(INADDR_LOOPBACK)}};
  char reply[8] = "";
  int backend = socket(AF_INET, SOCK_STREAM, 0);
  connect(backend, (struct sockaddr *)&address, sizeof address);
  dprintf(backend, "FIND %s\n", label);
  read(backend, reply, 3);
  close(backend);
  return strcmp(reply, "OK\n") == 0;
}
#define DEFINE_COPY(name, capacity)                         \
  NOINLINE static void name(const char *text, int length) { \
    char buffer[capacity];                                  \
    memcpy(buffer, text, length);                           \
    __asm__ volatile("" : : "r"(buffer) : "memory");        \
  }
DEFINE_COPY(format_address, 48)
DEFINE_COPY(format_label, 64)
NOINLINE static void handle_request(int connection, const char *line, int length) {
  if (line[0] == 'A') format_address(line, length); /* Planted bug: no length check. */
  else if (is_listed(line)) format_label(line, length);
  else return (void)dprintf(connection, "NOT FOUND\n");
  dprintf(connection, "OK\n");
}
"""


class BackEndHandler(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"OK\n" if self.rfile.readline() == b"FIND box\n" else b"NO\n")


def main(directory):
    back_end = socketserver.TCPServer(("127.0.0.1", 7100), BackEndHandler)
    threading.Thread(target=back_end.serve_forever, daemon=True).start()
    program_path = common.compile_source(directory / "labeld", SOURCE + common.SERIAL_MAIN, "-O1")
    replica = {"backend_stubs": [{"endpoint": "127.0.0.1:7100", "reply": "OK\n"}]}
    with common.start_cluster(directory, program_path, replica=replica) as (host,):
        if not common.IS_CONTROL:
            common.send_trigger(host, b"A" * 120)
            common.wait_for_coverage(host)
        time.sleep(2)
        replies = common.run_session(host.port, b"box", b"0123456789abcdef" * 8)
        time.sleep(2)
        print(common.describe_host(host))
        return common.report_result(["OK", "NOT FOUND"], replies)


common.run_script(main)
