"""Windows: an overflow behind an IPv4 socket gives no alert if the port's first is IPv6 (W7).

The service has a local status socket on ::1 and its request socket on 127.0.0.3, on a further port.
With --control the status socket is on 127.0.0.1.
"""

import contextlib
import socket

import windows_common as common

SOURCE = r"""
#include <stdlib.h>
#include <string.h>
#include <ws2tcpip.h>
static SOCKET request_listener;
__attribute__((noipa)) static void use_buffer(char* buffer) { (void)buffer; }
// The planted bug: 40 bytes reach the return address.
__attribute__((noipa)) static void copy_label(const char* data, size_t length) {
  char buffer[32];
  memcpy(buffer, data, length);
  use_buffer(buffer);
}
static SOCKET open_listener(const char* host, const char* port) {
  struct addrinfo *address, hints = {.ai_flags = AI_NUMERICHOST};
  getaddrinfo(host, port, &hints, &address);
  const SOCKET listener = socket(address->ai_family, SOCK_STREAM, 0);
  if (bind(listener, address->ai_addr, address->ai_addrlen) || listen(listener, 8)) exit(1);
  return listener;
}
static DWORD WINAPI accept_clients(void* listener) {
  for (;;) {
    const SOCKET client = accept((SOCKET)listener, NULL, NULL);
    char request[256];
    const int length = recv(client, request, sizeof request, 0);
    const BOOL is_request = length >= 2 && (SOCKET)listener == request_listener;
    if (is_request) copy_label(request + 1, length - 2);
    send(client, is_request ? "OK\n" : "UP\n", 3, 0);
    closesocket(client);
  }
}
int main(int argument_count, char** arguments) {
  WSADATA winsock;
  WSAStartup(MAKEWORD(2, 2), &winsock);
  const SOCKET first_listener = open_listener("0.0.0.0", arguments[1]);
  const SOCKET status_listener = open_listener(arguments[3], arguments[2]);
  request_listener = open_listener("127.0.0.3", arguments[2]);
  CreateThread(NULL, 0, accept_clients, (void*)status_listener, 0, NULL);
  CreateThread(NULL, 0, accept_clients, (void*)request_listener, 0, NULL);
  accept_clients((void*)first_listener);
}
"""
PUBLIC_PORT, BACKEND_PORT = 7301, 7302


def fetch_reply(request):
    with socket.create_connection(("127.0.0.3", PUBLIC_PORT), 10) as connection:
        connection.sendall(request)
        with contextlib.suppress(OSError):
            return connection.recv(64)


def check_promise():
    with common.Fleet(1) as fleet:
        (host,) = fleet.hosts
        program = fleet.compile_program("service.exe", SOURCE)
        status_address = "127.0.0.1" if common.IS_CONTROL else "::1"
        fleet.add_service([program, "{port}", str(BACKEND_PORT), status_address])
        host.append_config(
            f'[[service.listener]]\nlisten = "127.0.0.3:{PUBLIC_PORT}"\n'
            f"backend_port = {BACKEND_PORT}\n"
        )
        fleet.cluster.start()
        assert fetch_reply(b"Rhull\n") == b"OK\n"
        fetch_reply(common.make_overflow())
        has_filter = common.is_true_within(lambda: host.get_status()["filter_count"], 20)
        print(host.get_status()["warnings"])
        return {"has_filter": True}, {"has_filter": has_filter}


common.run_check(check_promise)
