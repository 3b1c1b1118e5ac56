// Serves several addresses of one TCP port. It waits for DELAY_MS of its environment between two.
#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
__attribute__((noipa)) static void copy_label(const char* text, long length) {
  char label[32];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}
/* Arguments: PORT, then addresses with the prefix "v" (vulnerable), "s" (safe) or "d" (vulnerable
   after the reply and a timeout). */
int main(int argc, char** argv) {
  struct pollfd servers[8];
  int count = argc - 2, enabled = 1;
  for (int index = 0; index < count; ++index) {
    struct addrinfo hints = {AI_NUMERICHOST}, *address;
    getaddrinfo(argv[2 + index] + 1, argv[1], &hints, &address);
    servers[index] = (struct pollfd){socket(address->ai_family, SOCK_STREAM, 0), POLLIN};
    setsockopt(servers[index].fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(servers[index].fd, IPPROTO_IPV6, IPV6_V6ONLY, &enabled, sizeof enabled);
    bind(servers[index].fd, address->ai_addr, address->ai_addrlen);
    listen(servers[index].fd, 16);
    if (index + 1 < count && getenv("DELAY_MS")) poll(NULL, 0, atoi(getenv("DELAY_MS")));
  }
  for (;;) {
    if (poll(servers, count, -1) <= 0) continue;
    int index = 0;
    while (!servers[index].revents) ++index;
    int connection = accept(servers[index].fd, NULL, NULL);
    char request[512];
    for (long length; (length = read(connection, request, sizeof request)) > 0;) {
      if (argv[2 + index][0] == 'v') copy_label(request, length);
      send(connection, "OK", 2, MSG_NOSIGNAL);
      if (argv[2 + index][0] != 'd') continue;
      poll(&(struct pollfd){connection, 0}, 1, 50);
      copy_label(request, length);
    }
    close(connection);
  }
}
