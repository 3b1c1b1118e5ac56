// A UDP service that continues each transfer on a new port, as TFTP does. Each kind of port has a
// planted stack overflow.
// Usage: transferd PORT
// On PORT:
//   OPEN        replies "READY" from a new port
//   CREATE id   the same, but only once for each one-byte id
//   NAME text   copies the text
//   STATUS      returns the status text
// On the new port, until it has been silent for IDLE_SECONDS:
//   LABEL text  copies the text
// Both answer any other datagram with "OK".

#include <netinet/in.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum { DATAGRAM_BYTES = 1024, TEXT_BYTES = 64, IDLE_SECONDS = 30 };

static volatile uint32_t last_checksum;

TOY_OWN_FRAME static void copy_name(const char* text, size_t length) {
  char name[TEXT_BYTES];
  memcpy(name, text, length);
  last_checksum = toy_compute_checksum(name, length);
}

TOY_OWN_FRAME static void copy_label(const char* text, size_t length) {
  char label[TEXT_BYTES];
  memcpy(label, text, length);
  last_checksum = ~toy_compute_checksum(label, length);
}

static void* serve_transfer(void* argument) {
  const int transfer = *(int*)argument;
  free(argument);
  char datagram[DATAGRAM_BYTES];
  send(transfer, "READY", 5, 0);
  for (ssize_t length = 0; (length = recv(transfer, datagram, sizeof datagram, 0)) >= 0;) {
    if (length >= 6 && memcmp(datagram, "LABEL ", 6) == 0) copy_label(datagram + 6, length - 6);
    send(transfer, "OK", 2, 0);
  }
  close(transfer);
  return NULL;
}

static void start_transfer(const struct sockaddr_in* client) {
  int* transfer = malloc(sizeof *transfer);
  if (transfer == NULL) toy_exit_with_errno("malloc");
  *transfer = socket(AF_INET, SOCK_DGRAM, 0);
  const struct timeval timeout = {.tv_sec = IDLE_SECONDS};
  setsockopt(*transfer, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  pthread_t thread = 0;
  if (connect(*transfer, (const struct sockaddr*)client, sizeof *client) != 0 ||
      pthread_create(&thread, NULL, serve_transfer, transfer) != 0) {
    toy_exit_with_errno("start_transfer");
  }
  pthread_detach(thread);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "transferd PORT");
  const int listener = toy_open_socket(arguments[1], SOCK_DGRAM);
  unsigned create_counts[256] = {0};
  for (;;) {
    char datagram[DATAGRAM_BYTES];
    struct sockaddr_in client = {0};
    socklen_t client_bytes = sizeof client;
    const ssize_t length =
        recvfrom(listener, datagram, sizeof datagram, 0, (struct sockaddr*)&client, &client_bytes);
    if ((length == 4 && memcmp(datagram, "OPEN", 4) == 0) ||
        (length == 8 && memcmp(datagram, "CREATE ", 7) == 0 &&
         create_counts[(unsigned char)datagram[7]]++ == 0)) {
      start_transfer(&client);
    } else if (length >= 0) {
      char reply[TOY_STATUS_BYTES] = "OK";
      if (length == 6 && memcmp(datagram, "STATUS", 6) == 0) toy_format_status(reply, sizeof reply);
      if (length >= 5 && memcmp(datagram, "NAME ", 5) == 0) copy_name(datagram + 5, length - 5);
      sendto(listener, reply, strlen(reply), 0, (struct sockaddr*)&client, client_bytes);
    }
  }
}
