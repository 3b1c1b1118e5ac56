#include "guard/proxy/source_port_pool.h"

namespace tocsin {
namespace {

// The kernel chooses at random. With 70% of the ports used, 64 choices all repeat one in 10^-10.
constexpr int kMaxAttemptCount = 64;
constexpr std::size_t kMinOwnPortCount = 1024;

}  // namespace

Result<FileDescriptor> SourcePortPool::open_socket(const SocketAddress& client,
                                                   const asio::ip::address& source,
                                                   bool is_transparent) {
  for (int attempt_count = 0; attempt_count < 2 * kMaxAttemptCount; ++attempt_count) {
    is_exhausted_ |= attempt_count == kMaxAttemptCount;
    if (const auto release_number = choose_released_port(client)) {
      const ReleasedPort released = take_released_port(*release_number);
      auto socket = open_datagram_socket({source, released.port}, is_transparent);
      if (socket) return socket;
      // Another program has the port, so it goes to the end of the order.
      release_port(released.client, released.port);
      release_numbers_by_client_.erase(released.client);
      continue;
    }
    TOCSIN_ASSIGN_OR_RETURN(socket, open_datagram_socket({source, 0}, is_transparent));
    if (used_ports_.insert(get_local_address(socket.get()).port()).second) return socket;
  }
  return make_error("no source port is available after attempt_count={}", 2 * kMaxAttemptCount);
}

void SourcePortPool::release_port(const SocketAddress& client, std::uint16_t port) {
  released_ports_.emplace(++release_count_, ReleasedPort{client, port});
  release_numbers_by_client_[client] = release_count_;
  release_numbers_by_address_[client.address()].insert(release_count_);
}

std::optional<std::uint64_t> SourcePortPool::choose_released_port(
    const SocketAddress& client) const {
  if (const auto own = release_numbers_by_client_.find(client);
      own != release_numbers_by_client_.end())
    return own->second;
  if (!is_exhausted_ || released_ports_.empty()) return std::nullopt;
  const auto own = release_numbers_by_address_.find(client.address());
  return own != release_numbers_by_address_.end() && own->second.size() >= kMinOwnPortCount
             ? *own->second.begin()
             : released_ports_.begin()->first;
}

SourcePortPool::ReleasedPort SourcePortPool::take_released_port(std::uint64_t release_number) {
  ReleasedPort released = released_ports_.extract(release_number).mapped();
  if (const auto entry = release_numbers_by_client_.find(released.client);
      entry != release_numbers_by_client_.end() && entry->second == release_number)
    release_numbers_by_client_.erase(entry);
  const auto entry = release_numbers_by_address_.find(released.client.address());
  entry->second.erase(release_number);
  if (entry->second.empty()) release_numbers_by_address_.erase(entry);
  return released;
}

}  // namespace tocsin
