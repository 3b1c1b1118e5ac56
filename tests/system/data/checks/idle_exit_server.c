// A socket-activated echo server for TCP or UDP that exits as soon as no client waits.
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
  struct pollfd server = {3, POLLIN, 0};
  while (poll(&server, 1, 0) == 1) {
    const int connection = accept(server.fd, NULL, NULL);
    const int client = connection >= 0 ? connection : server.fd;
    char request[64];
    struct sockaddr_storage address;
    socklen_t address_length = sizeof address;
    const ssize_t length =
        recvfrom(client, request, sizeof request, 0, (struct sockaddr*)&address, &address_length);
    if (length > 0) sendto(client, request, length, 0, (struct sockaddr*)&address, address_length);
    if (connection >= 0) close(connection);
  }
  return 0;
}
