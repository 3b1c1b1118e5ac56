#include "platform/borrowed_descriptor.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <vector>

namespace tocsin {

bool is_blocking_descriptor(int descriptor) {
  return (fcntl(descriptor, F_GETFL) & O_NONBLOCK) == 0;
}

std::optional<Bytes> receive_once(int socket, std::size_t max_bytes) {
  Bytes data(max_bytes, '\0');
  const ssize_t length = recv(socket, data.data(), data.size(), MSG_DONTWAIT);
  if (length < 0) return std::nullopt;
  data.resize(length);
  return data;
}

Bytes take_epoll_events(int epoll_descriptor, int max_event_count) {
  std::vector<epoll_event> events(max_event_count);
  const std::size_t count =
      std::max(0, epoll_wait(epoll_descriptor, events.data(), max_event_count, 0));
  return {reinterpret_cast<const char*>(events.data()), count * sizeof(epoll_event)};
}

}  // namespace tocsin
