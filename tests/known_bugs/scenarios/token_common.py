"""A toy with a login and a planted stack overflow. Triggers return to an unmapped address."""

import contextlib
import socket
import time

from guard_common import compile_service, create_cluster

OVERFLOW = b"A" * 72 + b"BBBBBB\0\0"
SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>
/* Planted bug: no length check. */
__attribute__((noinline)) int log_text(const char* text, size_t length) {
  char entry[64];
  memcpy(entry, text, length);
  __asm__ volatile("" ::"r"(entry) : "memory");
  return 0;
}
HANDLER
static void* serve_client(void* argument) {
  int client = (long)argument, length;
  for (char request[512]; (length = read(client, request, sizeof(request))) > 0;) {
    if (request[0] == 'X') log_text(request + 1, length - 1);
    handle_request(client, request, length);
  }
  close(client);
  return NULL;
}
int main(int argc, char** argv) {
  signal(SIGPIPE, SIG_IGN);
  int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (void*)&address, sizeof(address)) || listen(listener, 64)) return 1;
  for (pthread_t thread;;) {
    pthread_create(&thread, NULL, serve_client, (void*)(long)accept(listener, NULL, NULL));
    pthread_detach(thread);
  }
}
"""


def open_connection(host, source_address="127.0.0.1"):
    return socket.create_connection(("127.0.0.1", host.port), 15, (source_address, 0))


def send_request(connection, request):
    """Return the reply, which is empty if the connection has ended."""
    with contextlib.suppress(ConnectionError):
        connection.sendall(request)
        return connection.recv(512)
    return b""


@contextlib.contextmanager
def start_hosts(handler_source):
    with create_cluster(2) as cluster:
        source = SOURCE.replace("HANDLER", handler_source)
        command = [compile_service(cluster.directory, source, "-fno-builtin"), "{port}"]
        for host in cluster:
            host.add_service(name="orders", listen=host.listen, command=command)
        cluster.start()
        yield cluster.hosts


def raise_alert(origin, receiver):
    with open_connection(origin) as connection:
        send_request(connection, b"X" + OVERFLOW)
    receiver.wait_for_filter_count(1)
    time.sleep(3)
