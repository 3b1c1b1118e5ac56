"""Windows: a service that listens on two addresses of its port never starts (F2, W6).

It binds 127.0.0.1 and 192.0.2.1, and exits if a bind fails. The agent moves both sockets to the
same private endpoint. With --control the second socket has another port.
"""

import subprocess

import windows_common as common

SOURCE = r"""
#include <winsock2.h>
static SOCKET open_listener(const char* text, int port) {
  const SOCKET listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
  address.sin_addr.s_addr = inet_addr(text);
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 16))
    exit(WSAGetLastError());
  return listener;
}
int main(void) {
  WSADATA winsock;
  WSAStartup(MAKEWORD(2, 2), &winsock);
  const SOCKET local = open_listener("127.0.0.1", 8000);
  const SOCKET public = open_listener("192.0.2.1", SECOND_PORT);
  for (char request[64];;) {
    fd_set listeners = {2, {local, public}};
    select(0, &listeners, NULL, NULL, NULL);
    const SOCKET client = accept(listeners.fd_array[0], NULL, NULL);
    recv(client, request, sizeof request, 0);
    send(client, "OK\n", 3, 0);
    closesocket(client);
  }
}
"""


def check_promise():
    subprocess.run(["ip", "address", "add", "192.0.2.1/24", "dev", "lo"], check=True)
    with common.Fleet() as fleet:
        (host,) = fleet.hosts
        option = f"-DSECOND_PORT={8001 if common.IS_CONTROL else 8000}"
        fleet.add_service([fleet.compile_program("service.exe", SOURCE, option)], service_port=8000)
        for member in fleet.cluster:
            member.start()
        common.is_true_within(lambda: host.get_status().get("serving"), 20)
        print([event["reason"] for event in host.read_events("service_stopped")][:3])
        return b"OK\n", common.exchange(host, b"GET\n", 10)


common.run_check(check_promise)
