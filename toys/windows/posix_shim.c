static fd_set watched_sockets;
static struct epoll_event watched_events[FD_SETSIZE];

__attribute__((constructor)) static void start_winsock(void) {
  WSADATA data;
  WSAStartup(MAKEWORD(2, 2), &data);
}

int epoll_ctl(int instance, int operation, int descriptor, struct epoll_event* event) {
  watched_events[watched_sockets.fd_count] = *event;
  watched_sockets.fd_array[watched_sockets.fd_count++] = (SOCKET)descriptor;
  return 0;
}

int epoll_wait(int instance, struct epoll_event* events, int max_count, int timeout_ms) {
  fd_set ready_sockets = watched_sockets;
  // The listener is the first socket.
  if (ready_sockets.fd_count == FD_SETSIZE) FD_CLR(watched_sockets.fd_array[0], &ready_sockets);
  if (select(0, &ready_sockets, NULL, NULL, NULL) < 0) return -1;
  int count = 0;
  for (unsigned index = 0; index < watched_sockets.fd_count && count < max_count; ++index) {
    if (FD_ISSET(watched_sockets.fd_array[index], &ready_sockets))
      events[count++] = watched_events[index];
  }
  return count;
}

int close_descriptor(int descriptor) {
  for (unsigned index = 0; index < watched_sockets.fd_count; ++index) {
    if (watched_sockets.fd_array[index] != (SOCKET)descriptor) continue;
    watched_sockets.fd_array[index] = watched_sockets.fd_array[--watched_sockets.fd_count];
    watched_events[index] = watched_events[watched_sockets.fd_count];
  }
  return closesocket((SOCKET)descriptor) == 0 ? 0 : _close(descriptor);
}
