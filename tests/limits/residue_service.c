// Usage: residue-service PORT
// A UDP service. "inspect" replies with the kernel state that each other request leaves behind.
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

static struct sockaddr_in make_address(int port) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

static int open_socket(int port) {
  const struct sockaddr_in address = make_address(port);
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_IP, IP_RECVERR, &is_enabled, sizeof(is_enabled));
  if (bind(descriptor, &address, sizeof(address)) != 0) exit(1);
  return descriptor;
}

static void send_marker(int descriptor, int port) {
  const struct sockaddr_in address = make_address(port);
  sendto(descriptor, "marker", 6, 0, &address, sizeof(address));
}

static int poll_once(int descriptor) {
  struct pollfd entry = {descriptor, POLLIN, 0};
  return poll(&entry, 1, 0);
}

int main(int argument_count, char** arguments) {
  const int port = atoi(arguments[argument_count - 1]);
  const int server = open_socket(port);
  const int resolver = open_socket(port + 1);
  const int epoll = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN | EPOLLET};
  epoll_ctl(epoll, EPOLL_CTL_ADD, eventfd(1, 0), &event);
  for (;;) {
    char request[16] = "";
    char reply[64] = "ok";
    struct sockaddr_in client;
    socklen_t client_bytes = sizeof(client);
    if (recvfrom(server, request, sizeof(request) - 1, 0, &client, &client_bytes) < 0) continue;
    if (!strcmp(request, "inspect")) {
      snprintf(reply, sizeof(reply), "datagram=%d error=%d edge=%d", poll_once(resolver),
               poll_once(server), epoll_wait(epoll, &event, 1, 0));
    }
    sendto(server, reply, strlen(reply), 0, &client, client_bytes);
    if (!strcmp(request, "datagram")) send_marker(server, port + 1);
    if (!strcmp(request, "error")) send_marker(server, port + 2);
    if (!strcmp(request, "edge")) epoll_wait(epoll, &event, 1, 0);
  }
}
