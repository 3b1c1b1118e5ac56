// Shared by the toys of test_check_accuracy.py.
#pragma once

#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
#define NOINLINE __attribute__((noinline))
__attribute__((unused)) static int open_listener(const char* port) {
  struct sockaddr_in address;
  memset(&address, 0, sizeof address);
  address.sin_family = AF_INET;
  address.sin_port = htons(atoi(port));
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 128)) exit(1);
  signal(SIGPIPE, SIG_IGN);
  return listener;
}
/* Returns the length of the line without its newline, or -1 at the end of the stream. */
__attribute__((unused)) NOINLINE static int read_line(int connection, char* line, int capacity) {
  int length = 0;
  while (length < capacity - 1) {
    ssize_t count = read(connection, line + length, capacity - 1 - length);
    if (count <= 0) return -1;
    length += (int)count;
    if (line[length - 1] == '\n') break;
  }
  line[--length] = 0;
  return length;
}
