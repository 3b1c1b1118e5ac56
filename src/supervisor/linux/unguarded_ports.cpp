#include "supervisor/linux/unguarded_ports.h"

#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"

namespace tocsin {
namespace {

constexpr Duration kMinLifetime = std::chrono::seconds(2);
constexpr std::size_t kMaxEntryCount = 32;

}  // namespace

void UnguardedPorts::add_socket(int socket, const Endpoint& requested, bool is_starting) {
  const std::optional<Protocol> protocol = get_socket_protocol(socket);
  if (!protocol || requested.port == 0 || is_loopback(requested)) return;
  std::erase_if(entries_, [](const auto& entry) { return !entry.second.watch.has_open_socket(); });
  if (entries_.size() == kMaxEntryCount) return;
  const auto [entry, is_new] = entries_.try_emplace({*protocol, requested.port});
  if (is_new && !is_starting) entry->second.report_time = get_current_time() + kMinLifetime;
  entry->second.watch.add_socket(socket);
}

std::vector<std::string> UnguardedPorts::describe_ports() const {
  std::vector<std::string> descriptions;
  for (const auto& [port, entry] : entries_) {
    if (get_current_time() < entry.report_time || !entry.watch.is_listening()) continue;
    descriptions.push_back(
        fmt::format("listens unguarded on {} port={}; add a [[service.listener]] for it",
                    to_string(port.first), port.second));
  }
  return descriptions;
}

}  // namespace tocsin
