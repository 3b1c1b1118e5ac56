"""After an edit of the service's configuration, `systemctl restart` loses confirmed writes.

ExecStop= sends SIGINT, whose handler blocks SIGTERM and saves. The supervisor takes SIGINT for a
reload, and delays it because a file of the build has changed. systemd's SIGTERM overtakes it.

--control leaves the configuration unchanged.
"""

import time

from operator_common import IS_CONTROL, run_reproduction, start_systemd_host, wait_until

SERVER = r"""
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void save_and_exit(int signal_number) { exit(0); }
int main(int argument_count, char** arguments) {
  fclose(fopen(arguments[1], "r"));
  FILE* records = fopen("/var/lib/store/records", "a");
  struct sigaction action = {.sa_handler = save_and_exit};
  sigfillset(&action.sa_mask);
  sigaction(SIGINT, &action, NULL);
  struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (void*)&address, sizeof(address)) || listen(listener, 8)) return 1;
  for (;;) {
    char request;
    int client = accept(listener, NULL, NULL);
    if (read(client, &request, 1) == 1 && request != 'p') fputc(request, records);
    write(client, "ok", 2);
    close(client);
  }
}
"""
UNIT = """[Unit]
StartLimitIntervalSec=0
[Service]
User=www-data
StateDirectory=store
ExecStart=/opt/server /etc/store.conf
ExecStop=/bin/kill -INT $MAINPID
"""


def send_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 3 bash -c '{script}'", check=False).stdout


def check_restarts(directory, exit_stack):
    host = start_systemd_host(directory, exit_stack)
    host.write_file("/opt/server.c", SERVER)
    host.run_shell("cc -w -o /opt/server /opt/server.c; echo level=0 >/etc/store.conf")
    host.write_file("/etc/systemd/system/store.service", UNIT)
    host.start_unit("store")
    wait_until(lambda: send_request(host, "p"))
    host.run("service", "adopt", "store", "--apply")
    for record in "12345":
        assert send_request(host, record) == "ok"
        if not IS_CONTROL:
            host.write_file("/etc/store.conf", f"level={record}\n")
        time.sleep(1)
        host.run_shell("systemctl restart store")
    return "12345", host.run_shell("cat /var/lib/store/records").stdout


run_reproduction(check_restarts)
