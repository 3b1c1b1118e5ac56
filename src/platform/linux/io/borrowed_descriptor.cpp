#include "platform/linux/io/borrowed_descriptor.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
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

int count_pipe_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, FIONREAD, &byte_count);
  return byte_count;
}

bool truncate_appended_data(int descriptor, std::uint64_t size, std::uint64_t offset) {
  return ftruncate(descriptor, static_cast<off_t>(size)) == 0 &&
         lseek(descriptor, static_cast<off_t>(offset), SEEK_SET) >= 0;
}

Result<std::vector<EpollEntry>> list_epoll_entries(int epoll_descriptor) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(fmt::format("/proc/self/fdinfo/{}", epoll_descriptor)));
  std::vector<EpollEntry> entries;
  std::istringstream words(text);
  for (std::string label; words >> label;) {
    if (label != "tfd:") continue;
    EpollEntry& entry = entries.emplace_back();
    words >> std::dec >> entry.descriptor >> label >> std::hex >> entry.events;
  }
  return entries;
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
