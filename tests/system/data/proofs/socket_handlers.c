// Serves 127.0.0.1 and 127.0.0.3 on one port. Arguments: VULNERABLE_SOCKET_MASK PORT
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void send_receipt(int connection) { send(connection, "OK\n", 3, MSG_NOSIGNAL); }
void send_marker(int connection) { send(connection, "MARKER\n", 7, MSG_NOSIGNAL); }
void (*volatile marker_address)(int) = send_marker;

static struct {
  char label[32];
  void (*volatile handler)(int);
  char spare[512];
} order;

__attribute__((noipa)) static void answer_request(int connection, const char* text, size_t length) {
  order.handler = send_receipt;
  memcpy(order.label, text, length); /* Planted bug: no length check. */
  order.handler(connection);
  __asm__ volatile("" : : : "memory");
}

int main(int argument_count, char** arguments) {
  struct pollfd servers[2];
  for (int index = 0; index < 2; ++index) {
    struct sockaddr_in address = {
        AF_INET, htons(atoi(arguments[2])), {inet_addr(index == 0 ? "127.0.0.1" : "127.0.0.3")}};
    servers[index] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN};
    setsockopt(servers[index].fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    bind(servers[index].fd, (struct sockaddr*)&address, sizeof address);
    listen(servers[index].fd, 16);
  }
  for (char text[512];;) {
    if (poll(servers, 2, -1) <= 0) continue;
    const int index = servers[0].revents == 0;
    const int is_vulnerable = atoi(arguments[1]) >> index & 1;
    const int connection = accept(servers[index].fd, NULL, NULL);
    for (ssize_t length; (length = recv(connection, text, sizeof text, 0)) > 0;)
      answer_request(connection, text, is_vulnerable ? length : 1);
    close(connection);
  }
}
