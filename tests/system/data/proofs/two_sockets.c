// Serves two addresses of one port. Arguments: tcp|udp FIRST_VULNERABLE_INDEX ADDRESS ADDRESS PORT
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

__attribute__((noipa)) static void copy_label(const char* text) {
  char label[32];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

static int answer_request(int connection, int is_vulnerable) {
  char request[512] = "";
  struct sockaddr peer;
  socklen_t peer_length = sizeof peer;
  if (recvfrom(connection, request, sizeof request - 1, 0, &peer, &peer_length) <= 0) return 0;
  if (is_vulnerable) copy_label(request);
  return sendto(connection, "OK\n", 3, MSG_NOSIGNAL, &peer, peer_length) > 0;
}

int main(int argument_count, char** arguments) {
  const int is_tcp = strcmp(arguments[1], "tcp") == 0;
  struct pollfd servers[2];
  for (int index = 0; index < 2; ++index) {
    struct sockaddr_in address = {
        AF_INET, htons(atoi(arguments[5])), {inet_addr(arguments[3 + index])}};
    servers[index] = (struct pollfd){socket(AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM, 0), POLLIN};
    bind(servers[index].fd, (struct sockaddr*)&address, sizeof address);
    if (is_tcp) listen(servers[index].fd, 16);
  }
  for (;;) {
    if (poll(servers, 2, -1) <= 0) continue;
    const int index = servers[0].revents == 0;
    const int connection = is_tcp ? accept(servers[index].fd, NULL, NULL) : servers[index].fd;
    while (answer_request(connection, index >= atoi(arguments[2])) && is_tcp) continue;
    if (is_tcp) close(connection);
  }
}
