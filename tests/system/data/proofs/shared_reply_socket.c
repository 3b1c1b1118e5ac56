// Sends all UDP replies, including a token, through its first socket.
// Arguments: PORT ADDRESS ADDRESS
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
__attribute__((noipa)) static void copy_label(const char* text) {
  char label[32];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}
int main(int argc, char** argv) {
  struct pollfd servers[2];
  for (int index = 0; index < 2; ++index) {
    struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {inet_addr(argv[2 + index])}};
    servers[index] = (struct pollfd){socket(AF_INET, SOCK_DGRAM, 0), POLLIN};
    bind(servers[index].fd, (void*)&address, sizeof address);
  }
  for (char token[17] = "none";;) {
    if (poll(servers, 2, -1) <= 0) continue;
    char request[512] = "";
    const char* reply = "DENIED";
    struct sockaddr peer;
    socklen_t length = sizeof peer;
    recvfrom(servers[servers[0].revents == 0].fd, request, 511, 0, &peer, &length);
    if (strcmp(request, "HELLO") == 0) {
      unsigned long value;
      getrandom(&value, sizeof value, 0);
      sprintf(token, "%016lx", value);
      reply = token;
    } else if (memcmp(request, token, 16) == 0) {
      copy_label(request + 17);
      reply = "OK";
    }
    sendto(servers[0].fd, reply, strlen(reply), 0, &peer, length);
  }
}
