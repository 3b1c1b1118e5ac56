#include "sandbox/linux/checkpoint/descriptor_snapshot.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "platform/files.h"
#include "platform/linux/io/borrowed_descriptor.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxDescriptorCount = 256;
constexpr std::size_t kMaxWaitingConnectionCount = 8;

// The lines of /proc/self/fdinfo have each entry's descriptor, events, data and file.
Bytes describe_epoll_entries(int epoll_descriptor) {
  return read_file(fmt::format("/proc/self/fdinfo/{}", epoll_descriptor)).value_or("");
}

bool is_hung_up(int socket) {
  pollfd entry{socket};
  poll_descriptors({&entry, 1}, Duration::zero());
  return (entry.revents & POLLHUP) != 0 && count_pipe_bytes(socket) == 0;
}

}  // namespace

std::optional<DescriptorSnapshot> DescriptorSnapshot::create(int process_id) {
  DescriptorSnapshot snapshot(process_id);
  const std::vector<int> descriptors = list_task_descriptors(process_id);
  if (descriptors.size() > kMaxDescriptorCount ||
      !std::ranges::all_of(descriptors,
                           [&](int descriptor) { return snapshot.add_descriptor(descriptor); }) ||
      !snapshot.restore_files()) {
    return std::nullopt;
  }
  return snapshot;
}

bool DescriptorSnapshot::add_descriptor(int descriptor) {
  Entry& entry = entries_[descriptor];
  entry.duplicate = duplicate_task_descriptor(process_id_, process_id_, descriptor);
  const int duplicate = entry.duplicate.get();
  const FileMetadata file = read_file_metadata(duplicate);
  const std::string path = read_descriptor_path(duplicate);
  if (S_ISCHR(file.mode)) {
    entry.kind = Kind::Device;
  } else if (S_ISSOCK(file.mode)) {
    entry.kind = get_bound_endpoint(duplicate) ? Kind::NetworkSocket : Kind::Queue;
    if (entry.kind == Kind::Queue && is_hung_up(duplicate)) entry.kind = Kind::ClosedSocket;
    // A connection inherits SO_LINGER, and then its close could block.
    if (is_lingering_socket(duplicate)) return false;
  } else if (S_ISFIFO(file.mode) && count_pipe_bytes(duplicate) == 1) {
    entry.kind = Kind::LockPipe;
  } else if (S_ISFIFO(file.mode)) {
    entry.kind = Kind::Queue;
  } else if (path.ends_with("anon_inode:[eventfd]")) {
    // Asio never reads its eventfd, and wakes a thread by renewing the edge-triggered epoll entry.
    entry.kind = wait_until_readable(duplicate, {}) ? Kind::Other : Kind::Queue;
  } else if (path.ends_with("anon_inode:[timerfd]")) {
    // Setting the timer back would lose an unread expiration.
    if (timerfd_gettime(duplicate, &entry.timer) == 0 && !wait_until_readable(duplicate, {}))
      entry.kind = Kind::Timer;
  } else if (path.ends_with("anon_inode:[eventpoll]")) {
    entry.kind = Kind::Epoll;
    entry.epoll_entries = describe_epoll_entries(duplicate);
    if (wait_until_readable(duplicate, {})) return false;
    const auto interests = list_epoll_entries(duplicate);
    const auto is_one_shot = [](const EpollEntry& interest) {
      return (interest.events & EPOLLONESHOT) != 0;
    };
    if (!interests || std::ranges::any_of(*interests, is_one_shot)) return false;
  } else if (const auto offset = read_append_offset(duplicate); offset && S_ISREG(file.mode)) {
    entry = {Kind::Log, std::move(entry.duplicate), file.size_bytes, *offset};
  }
  return entry.duplicate.is_valid();
}

bool DescriptorSnapshot::record_transfer(const SystemCall& call) {
  Entry& entry = entries_.at(static_cast<int>(call.arguments[0]));
  entry.is_written = true;
  switch (call.number) {
    case SYS_sendto:  // A corked datagram is not visible in any queue.
      return (call.arguments[3] & MSG_MORE) == 0;
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return entry.kind == Kind::NetworkSocket &&
             (call.arguments[call.number == SYS_sendmsg ? 2 : 3] & MSG_MORE) == 0;
    default:
      return entry.kind != Kind::Other;
  }
}

bool DescriptorSnapshot::record_control_call(const SystemCall& call) {
  const auto entry = entries_.find(static_cast<int>(call.arguments[0]));
  if (entry == entries_.end()) return false;
  entry->second.is_written = true;
  return entry->second.kind == (call.number == SYS_epoll_ctl ? Kind::Epoll : Kind::Timer);
}

bool DescriptorSnapshot::is_closed_socket(int descriptor) const {
  return contains(descriptor) && entries_.at(descriptor).kind == Kind::ClosedSocket;
}

std::vector<SystemCall> DescriptorSnapshot::plan_closing() const {
  std::vector<SystemCall> calls;
  // Since Linux 6.2 the size of this directory is the number of descriptors. Before that it is 0.
  if (read_file_metadata(Path(fmt::format("/proc/{}/fd", process_id_))).size_bytes ==
      entries_.size())
    return calls;
  for (const int descriptor : list_task_descriptors(process_id_)) {
    if (!contains(descriptor))
      calls.push_back({SYS_close, {static_cast<std::uint64_t>(descriptor)}});
  }
  return calls;
}

bool DescriptorSnapshot::restore_file(Entry& entry) {
  const int duplicate = entry.duplicate.get();
  const bool is_written = std::exchange(entry.is_written, false);
  switch (entry.kind) {
    case Kind::LockPipe:
      return count_pipe_bytes(duplicate) == 1;
    case Kind::Log:
      return !is_written || truncate_appended_data(duplicate, entry.log_size, entry.log_offset);
    case Kind::Timer:
      return timerfd_settime(duplicate, 0, &entry.timer, nullptr) == 0;
    case Kind::Epoll:
      if (!is_written) return true;
      std::ignore = take_epoll_events(duplicate, kMaxDescriptorCount);
      return describe_epoll_entries(duplicate) == entry.epoll_entries;
    default:
      return true;
  }
}

bool DescriptorSnapshot::restore_files() {
  std::vector<pollfd> queues;
  for (auto& [descriptor, entry] : entries_) {
    if (entry.kind >= Kind::Queue) queues.push_back({entry.duplicate.get(), POLLIN, 0});
    if (!restore_file(entry)) return false;
  }
  const auto is_occupied = [](const pollfd& queue) {
    return (queue.revents & (POLLIN | POLLERR)) != 0;
  };
  for (std::size_t count = 0; count <= kMaxWaitingConnectionCount; ++count) {
    poll_descriptors(queues, Duration::zero());
    if (std::ranges::none_of(queues, is_occupied)) return true;
    const auto discard_connection = [&](const pollfd& queue) {
      return (queue.revents & POLLIN) != 0 && accept_pending_connection(queue.fd).is_valid();
    };
    if (std::ranges::none_of(queues, discard_connection)) break;
  }
  return false;
}

void discard_waiting_connections(const std::vector<int>& process_ids) {
  for (const int process_id : process_ids) {
    for (const int descriptor : list_task_descriptors(process_id)) {
      const FileDescriptor duplicate =
          duplicate_task_descriptor(process_id, process_id, descriptor);
      while (wait_until_readable(duplicate.get(), {}) &&
             accept_pending_connection(duplicate.get()).is_valid()) {
      }
    }
  }
}

}  // namespace tocsin
