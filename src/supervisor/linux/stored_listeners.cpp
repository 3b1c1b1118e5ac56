#include "supervisor/linux/stored_listeners.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "platform/linux/network/local_addresses.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/socket_option.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "supervisor/linux/orphaned_connections.h"
#include "supervisor/linux/service_manager.h"

namespace tocsin {
namespace {

// A placeholder can outlive an upgrade. Another layout of Description needs another name.
constexpr const char* kPlaceholderName = "tocsin-listener-1";
constexpr int kFirstInheritedDescriptor = 3;  // See sd_listen_fds(3).
constexpr std::size_t kMaxEntryCount = 256;

// clang-format off
constexpr auto kCopiedOptions = std::to_array<std::pair<int, int>>({
    {SOL_SOCKET, SO_REUSEADDR}, {SOL_SOCKET, SO_REUSEPORT}, {SOL_SOCKET, SO_KEEPALIVE},
    {SOL_SOCKET, SO_OOBINLINE}, {SOL_SOCKET, SO_BROADCAST}, {SOL_SOCKET, SO_LINGER},
    {SOL_SOCKET, SO_RCVTIMEO}, {SOL_SOCKET, SO_SNDTIMEO}, {SOL_SOCKET, SO_RCVLOWAT},
    {SOL_SOCKET, SO_RCVBUF}, {SOL_SOCKET, SO_SNDBUF}, {SOL_SOCKET, SO_TIMESTAMP},
    {SOL_SOCKET, SO_TIMESTAMPNS}, {SOL_SOCKET, SO_RXQ_OVFL},
    {IPPROTO_IP, IP_TOS}, {IPPROTO_IP, IP_PKTINFO}, {IPPROTO_IP, IP_RECVTOS},
    {IPPROTO_IP, IP_RECVTTL}, {IPPROTO_IP, IP_RECVERR}, {IPPROTO_IP, IP_RECVORIGDSTADDR},
    {IPPROTO_IPV6, IPV6_TCLASS}, {IPPROTO_IPV6, IPV6_RECVPKTINFO}, {IPPROTO_IPV6, IPV6_RECVTCLASS},
    {IPPROTO_IPV6, IPV6_RECVHOPLIMIT}, {IPPROTO_IPV6, IPV6_RECVERR},
    {IPPROTO_TCP, TCP_NODELAY}, {IPPROTO_TCP, TCP_DEFER_ACCEPT}, {IPPROTO_TCP, TCP_KEEPIDLE},
    {IPPROTO_TCP, TCP_KEEPINTVL}, {IPPROTO_TCP, TCP_KEEPCNT}, {IPPROTO_TCP, TCP_USER_TIMEOUT},
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT}});
// clang-format on

struct OptionValue {
  socklen_t length = 0;  // 0 if the socket lacks the option.
  std::array<int, 4> words{};

  bool operator==(const OptionValue&) const = default;
};

// As the service has requested it.
struct SocketName {
  int family = 0;
  int type = 0;
  int port = 0;  // 0 for the first listener, whose port can differ in each run.
  std::array<std::uint8_t, 16> address{};  // An IPv4 address is in mapped form.

  bool operator==(const SocketName&) const = default;
};

struct Description {
  SocketName name;
  int is_ipv6_only = 0;
  int status_flags = 0;
  int backlog = 0;
  std::array<OptionValue, kCopiedOptions.size()> options{};
};

OptionValue read_option(int socket, std::pair<int, int> option) {
  OptionValue value{sizeof(value.words)};
  if (getsockopt(socket, option.first, option.second, value.words.data(), &value.length) != 0)
    return {};
  return value;
}

std::optional<Description> describe_listener(int socket, PrivatePort& port) {
  const std::vector<PrivatePort::SocketRoute> routes = port.find_routes(socket);
  const bool is_tcp = get_socket_protocol(socket) == Protocol::Tcp;
  if (routes.empty() || (is_tcp && !is_listening_socket(socket))) return std::nullopt;
  const BackendRoute& route = routes.front().route;
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
  Description description{
      .name = {is_ipv6_socket(socket) ? AF_INET6 : AF_INET, is_tcp ? SOCK_STREAM : SOCK_DGRAM,
               route.listener_port == port.get_endpoint().port ? 0 : port.find_service_port(socket),
               std::bit_cast<decltype(SocketName::address)>(
                   to_mapped_address(route.public_address))},
      .is_ipv6_only = route.public_address == "::" && !route.is_dual_stack,
      .status_flags = fcntl(socket, F_GETFL) & O_NONBLOCK,
      .backlog = static_cast<int>(info.tcpi_sacked)};  // For a listener, this field is the backlog.
  std::ranges::transform(kCopiedOptions, description.options.begin(),
                         [&](const auto& option) { return read_option(socket, option); });
  return description;
}

std::optional<Description> read_description(int placeholder) {
  Description description;
  if (pread(placeholder, &description, sizeof(description), 0) != sizeof(description))
    return std::nullopt;
  return description;
}

int count_inherited_descriptors() {
  const char* const count_text = std::getenv("LISTEN_FDS");
  return count_text != nullptr ? std::atoi(count_text) : 0;
}

std::vector<int> list_inherited_placeholders() {
  const int count = count_inherited_descriptors();
  std::vector<int> descriptors;
  for (int index = 0; index < count && fcntl(kFirstInheritedDescriptor + index, F_GETFD) >= 0;
       ++index) {
    if (is_listener_placeholder(kFirstInheritedDescriptor + index))
      descriptors.push_back(kFirstInheritedDescriptor + index);
  }
  return descriptors;
}

// A value that equals the default is not set, because that would end the tuning of buffer sizes.
void apply_options(int socket, const Description& description) {
  for (std::size_t index = 0; index < kCopiedOptions.size(); ++index) {
    const auto [level, option] = kCopiedOptions[index];
    OptionValue value = description.options[index];
    if (value.length == 0 || value == read_option(socket, {level, option})) continue;
    // The kernel reports twice the size that was set (socket(7)).
    if (level == SOL_SOCKET && (option == SO_RCVBUF || option == SO_SNDBUF)) value.words[0] /= 2;
    setsockopt(socket, level, option, value.words.data(), value.length);
  }
  if (description.name.family == AF_INET6)
    set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, description.is_ipv6_only);
  fcntl(socket, F_SETFL, description.status_flags);
}

bool bind_name(int socket, const SocketName& name, std::uint16_t service_port) {
  const std::uint16_t port = htons(name.port != 0 ? name.port : service_port);
  const sockaddr_in6 ipv6{AF_INET6, port, 0, std::bit_cast<in6_addr>(name.address)};
  const sockaddr_in ipv4{AF_INET, port, {ipv6.sin6_addr.s6_addr32[3]}};
  return name.family == AF_INET6
             ? bind(socket, reinterpret_cast<const sockaddr*>(&ipv6), sizeof(ipv6)) == 0
             : bind(socket, reinterpret_cast<const sockaddr*>(&ipv4), sizeof(ipv4)) == 0;
}

FileDescriptor duplicate_placeholder(int placeholder) {
  return FileDescriptor(fcntl(placeholder, F_DUPFD_CLOEXEC, 0));
}

}  // namespace

StoredListeners::StoredListeners() {
  for (const int placeholder : list_inherited_placeholders())
    entries_.push_back({duplicate_placeholder(placeholder)});
}

FileDescriptor StoredListeners::get_placeholder(int socket, PrivatePort& port) {
  const std::optional<Description> description = describe_listener(socket, port);
  struct stat status {};
  if (!description || fstat(socket, &status) != 0) return {};
  auto entry = std::ranges::find(entries_, status.st_ino, &Entry::socket_inode);
  if (entry == entries_.end()) {
    entry = std::ranges::find_if(entries_, [&](const Entry& other) {
      return other.socket_inode == 0 &&
             read_description(other.placeholder.get()).value_or(Description{}).name ==
                 description->name;
    });
  }
  if (entry == entries_.end()) {
    static const bool can_create_file = is_syscall_allowed(SYS_memfd_create);
    if (!can_create_file) return {};
    if (entries_.size() >= kMaxEntryCount) entries_.erase(entries_.begin());
    entry = entries_.insert(entries_.end(),
                            {FileDescriptor(memfd_create(kPlaceholderName, MFD_CLOEXEC))});
  }
  entry->socket_inode = status.st_ino;
  if (pwrite(entry->placeholder.get(), &*description, sizeof(Description), 0) !=
      sizeof(Description)) {
    return {};
  }
  return duplicate_placeholder(entry->placeholder.get());
}

void StoredListeners::forget_sockets() {
  for (Entry& entry : entries_) entry.socket_inode = 0;
}

bool is_listener_placeholder(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error) ==
         fmt::format("/memfd:{} (deleted)", kPlaceholderName);
}

Result<> restore_stored_listeners(std::uint16_t service_port,
                                  std::vector<std::string>& environment) {
  const std::vector<int> placeholders = list_inherited_placeholders();
  if (!placeholders.empty() && std::ssize(placeholders) == count_inherited_descriptors()) {
    std::ranges::for_each(placeholders, close);
    remove_descriptor_variables(environment);
    return {};
  }
  for (const int placeholder : placeholders) {
    const Description description = read_description(placeholder).value_or(Description{});
    const FileDescriptor listener(socket(description.name.family, description.name.type, 0));
    if (listener.is_valid()) apply_options(listener.get(), description);
    if (!listener.is_valid() || !bind_name(listener.get(), description.name, service_port) ||
        (description.name.type == SOCK_STREAM &&
         listen(listener.get(), description.backlog) != 0) ||
        dup2(listener.get(), placeholder) < 0) {
      return make_system_error("cannot restore the stored listener of descriptor={}", placeholder);
    }
  }
  return {};
}

}  // namespace tocsin
