#include "platform/linux/network/listener_watch.h"

#include <sys/epoll.h>

#include <algorithm>
#include <vector>

#include "common/text.h"
#include "platform/files.h"

namespace tocsin {

ListenerWatch::ListenerWatch() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {}

void ListenerWatch::add_socket(int socket) {
  epoll_event event{};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) != 0 && errno != EEXIST)
    has_failed_ = true;
}

std::optional<std::size_t> ListenerWatch::count_open_sockets() const {
  const Result<Bytes> description = read_file(fmt::format("/proc/self/fdinfo/{}", epoll_.get()));
  if (has_failed_ || !description) return std::nullopt;
  const auto is_entry = [](const std::string& line) { return line.starts_with("tfd:"); };
  return std::ranges::count_if(split_words(*description, "\n"), is_entry);
}

bool ListenerWatch::is_listening() const {
  const std::optional<std::size_t> socket_count = count_open_sockets();
  if (!socket_count) return true;
  std::vector<epoll_event> events(*socket_count);
  if (events.empty()) return false;
  // A TCP socket that is open but does not listen, as after shutdown, reports EPOLLHUP.
  epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), 0);
  return std::ranges::any_of(
      events, [](const epoll_event& event) { return (event.events & EPOLLHUP) == 0; });
}

}  // namespace tocsin
