#include "platform/borrowed_descriptor.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "platform/files.h"

namespace tocsin {

bool is_blocking_descriptor(int descriptor) {
  return (fcntl(descriptor, F_GETFL) & O_NONBLOCK) == 0;
}

bool is_lingering_socket(int socket) {
  linger option{};
  socklen_t size = sizeof(option);
  return getsockopt(socket, SOL_SOCKET, SO_LINGER, &option, &size) == 0 && option.l_onoff != 0;
}

std::optional<std::uint64_t> read_append_offset(int descriptor) {
  if ((fcntl(descriptor, F_GETFL) & (O_APPEND | O_ACCMODE)) != (O_APPEND | O_WRONLY))
    return std::nullopt;
  return lseek(descriptor, 0, SEEK_CUR);
}

bool has_one_shot_entry(int epoll_descriptor) {
  constexpr ByteView kLabel = " events:";
  const Result<Bytes> text = read_file(fmt::format("/proc/self/fdinfo/{}", epoll_descriptor));
  if (!text) return true;
  for (std::size_t offset = 0; (offset = text->find(kLabel, offset)) != Bytes::npos;) {
    offset += kLabel.size();
    if ((std::strtoul(text->c_str() + offset, nullptr, 16) & EPOLLONESHOT) != 0) return true;
  }
  return false;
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
