// The exports of the hook library. A tracer calls tocsin_install_hooks in a live process. A replica
// preloads the library, whose other exports then precede the C library's.

#include <netdb.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "effects/class_loading/linux/library/class_stub.h"
#include "effects/class_loading/linux/library/jvm_hooks.h"
#include "effects/runtime_hooks/linux/library/symbols.h"
#include "effects/runtime_hooks/linux/library/tracer_link.h"
#include "effects/script_injection/linux/library/node_hooks.h"
#include "effects/script_injection/linux/library/python_hooks.h"

namespace tocsin::hooks {
namespace {

struct Installation {
  std::atomic<bool> is_complete = false;
  std::atomic<int> installing_process_id = 0;  // A child that is forked meanwhile starts again.
};
Installation class_hooks;
Installation script_hooks;

InstallResult install_hooks(HookType type, bool is_replica) {
  Installation& installation = type == HookType::ClassLoading ? class_hooks : script_hooks;
  TracerLink::get_instance(type).open_link(is_replica);
  if (installation.installing_process_id.exchange(getpid()) == getpid())
    return InstallResult::NotReady;
  const int saved_errno = errno;
  const HookScope scope;
  InstallResult result = InstallResult::Installed;
  if (!installation.is_complete)
    result = type == HookType::ClassLoading ? install_jvm_hooks() : install_python_hooks();
  if (type == HookType::ScriptInjection && result == InstallResult::Unsupported)
    result = install_node_hooks();
  installation.is_complete = result == InstallResult::Installed;
  installation.installing_process_id = 0;
  errno = saved_errno;
  return result;
}

template <auto& function>
auto find_next_definition(const char* name) {
  static const auto next = reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, name));
  return next;
}

// A server makes one of these calls before its first input, and its runtime has started by then.
template <auto& function, typename... Arguments>
auto call_with_hooks(const char* name, Arguments... arguments) {
  static std::atomic<bool> is_finished = false;
  if (!is_finished) {
    const bool is_jvm_ready =
        install_hooks(HookType::ClassLoading, true) != InstallResult::NotReady;
    is_finished =
        install_hooks(HookType::ScriptInjection, true) != InstallResult::NotReady && is_jvm_ready;
  }
  return find_next_definition<function>(name)(arguments...);
}

// An instance of a socket unit with Accept=yes has its connection from the start, at one of these
// descriptors, and may do nothing but read it.
template <auto& function, typename... Arguments>
auto read_with_hooks(const char* name, int descriptor, Arguments... arguments) {
  constexpr int kActivatedDescriptor = 3;
  struct stat status {};
  if ((descriptor == STDIN_FILENO || descriptor == kActivatedDescriptor) &&
      !class_hooks.is_complete && !script_hooks.is_complete && fstat(descriptor, &status) == 0 &&
      S_ISSOCK(status.st_mode))
    return call_with_hooks<function>(name, descriptor, arguments...);
  return find_next_definition<function>(name)(descriptor, arguments...);
}

}  // namespace
}  // namespace tocsin::hooks

using namespace tocsin::hooks;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

int tocsin_install_hooks(std::uint64_t type) {
  return static_cast<int>(install_hooks(static_cast<HookType>(type), false));
}

int bind(int socket, const sockaddr* address, socklen_t length) noexcept {
  return call_with_hooks<bind>("bind", socket, address, length);
}

int listen(int socket, int backlog) noexcept {
  return call_with_hooks<listen>("listen", socket, backlog);
}

int accept(int socket, sockaddr* address, socklen_t* length) {
  return call_with_hooks<accept>("accept", socket, address, length);
}

int accept4(int socket, sockaddr* address, socklen_t* length, int flags) {
  return call_with_hooks<accept4>("accept4", socket, address, length, flags);
}

// A worker of Node's `cluster` receives its connections from its parent.
ssize_t recvmsg(int socket, msghdr* message, int flags) {
  return call_with_hooks<recvmsg>("recvmsg", socket, message, flags);
}

ssize_t read(int descriptor, void* buffer, size_t length) {
  return read_with_hooks<read>("read", descriptor, buffer, length);
}

ssize_t recv(int socket, void* buffer, size_t length, int flags) {
  return read_with_hooks<recv>("recv", socket, buffer, length, flags);
}

int connect(int socket, const sockaddr* address, socklen_t length) {
  sockaddr_storage stub_address{};
  if (class_hooks.is_complete) record_connection(address, length);
  if (class_hooks.is_complete && start_class_stub(socket, stub_address, length))
    address = reinterpret_cast<const sockaddr*>(&stub_address);
  return find_next_definition<connect>("connect")(socket, address, length);
}

int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  if (class_hooks.is_complete) record_host_name(host);
  if (class_hooks.is_complete && is_fetching_class()) host = "127.0.0.1";
  return find_next_definition<getaddrinfo>("getaddrinfo")(host, service, hints, result);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
