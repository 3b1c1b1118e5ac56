"""Windows: a further port serves no IPv4 client if the service has probed it first (F2, T36).

The service checks that the port is free with an IPv4 socket, closes that, and listens on a
dual-stack socket. With --control it omits the check.
"""

import socket

import windows_common as common

SOURCE = r"""
#include <stdlib.h>
#include <ws2tcpip.h>
static SOCKET open_listener(const char* host, const char* port) {
  struct addrinfo *address, hints = {.ai_flags = AI_NUMERICHOST};
  getaddrinfo(host, port, &hints, &address);
  const SOCKET listener = socket(address->ai_family, SOCK_STREAM, 0);
  if (address->ai_family == AF_INET6)
    setsockopt(listener, IPPROTO_IPV6, IPV6_V6ONLY, (char*)&(int){0}, sizeof(int));
  if (bind(listener, address->ai_addr, address->ai_addrlen) || listen(listener, 8)) exit(1);
  return listener;
}
static DWORD WINAPI accept_clients(void* listener) {
  for (;;) {
    const SOCKET client = accept((SOCKET)listener, NULL, NULL);
    char request[64];
    if (recv(client, request, sizeof request, 0) > 0) send(client, "OK\n", 3, 0);
    closesocket(client);
  }
}
int main(int argument_count, char** arguments) {
  WSADATA winsock;
  WSAStartup(MAKEWORD(2, 2), &winsock);
  if (PROBES_PORT) closesocket(open_listener("0.0.0.0", arguments[2]));
  const SOCKET first_listener = open_listener("::", arguments[1]);
  CreateThread(NULL, 0, accept_clients, (void*)open_listener("::", arguments[2]), 0, NULL);
  accept_clients((void*)first_listener);
}
"""
PUBLIC_PORT, BACKEND_PORT = 7301, 7302


def check_promise():
    with common.Fleet(1) as fleet:
        (host,) = fleet.hosts
        option = f"-DPROBES_PORT={int(not common.IS_CONTROL)}"
        program = fleet.compile_program("service.exe", SOURCE, option)
        fleet.add_service([program, "{port}", str(BACKEND_PORT)])
        host.append_config(
            f'[[service.listener]]\nlisten = "127.0.0.1:{PUBLIC_PORT}"\n'
            f"backend_port = {BACKEND_PORT}\n"
        )
        fleet.cluster.start()
        assert common.exchange(host, b"hull\n") == b"OK\n"
        try:
            with socket.create_connection(("127.0.0.1", PUBLIC_PORT), 10) as connection:
                connection.sendall(b"hull\n")
                reply = connection.recv(64)
        except OSError as error:
            reply = repr(error)
        status = host.get_status()
        print(f"serving={status['serving']} warnings={status['warnings']}")
        return {"reply": b"OK\n"}, {"reply": reply}


common.run_check(check_promise)
