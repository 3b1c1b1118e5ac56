#include "sandbox/windows/replay/stub_server.h"

#include <mswsock.h>

#include <algorithm>

#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/windows/network/winsock.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxConnectionCount = 4096;

// No library exports ConnectEx, but every process finds it at the same offset of the same one.
// Returns 0 unless `module` is that library.
std::uint64_t find_connect_ex(const LoadedModule& module) {
  static const auto [library, offset] = []() -> std::pair<HMODULE, std::uint64_t> {
    const FileDescriptor socket = open_socket(Protocol::Tcp, {asio::ip::address_v4::any(), 0});
    GUID identifier = WSAID_CONNECTEX;
    const char* function = nullptr;
    DWORD length = 0;
    HMODULE base = nullptr;
    if (WSAIoctl(socket.get(), SIO_GET_EXTENSION_FUNCTION_POINTER, &identifier, sizeof(identifier),
                 &function, sizeof(function), &length, nullptr, nullptr) != 0 ||
        !GetModuleHandleExA(GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS, function, &base))
      return {};
    return {base, function - reinterpret_cast<const char*>(base)};
  }();
  const bool is_same_library =
      library != nullptr && GetModuleHandleA(module.name.c_str()) == library;
  return is_same_library ? module.base + offset : 0;
}

}  // namespace

StubServer::~StubServer() {
  stop_socket_.reset();
  if (thread_.joinable()) thread_.join();
}

Result<> StubServer::start_serving(Confinement& confinement) {
  if (stubs_.empty()) return {};
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < stubs_.size(); ++index) {
    TOCSIN_ASSIGN_OR_RETURN(
        listener, confinement.open_tcp_listener({asio::ip::address_v4::loopback(), ports_[index]}));
    sockets_.add_listener(std::move(listener), stubs_[index]);
  }
  TOCSIN_ASSIGN_OR_RETURN(stop_sockets, create_socket_pair());
  stop_socket_ = std::move(stop_sockets.first);
  thread_ = std::thread(&StubServer::serve_until_readable, this, std::move(stop_sockets.second));
  return {};
}

Result<> StubServer::add_hooks(const LoadedModule& module, TargetProcess& process,
                               Breakpoints& breakpoints) {
  if (!module.is_system_library) return {};
  // The second parameter of all three functions is the destination.
  const auto handler = std::bind_front(&StubServer::redirect_connection, this, std::ref(process));
  if (const std::uint64_t address = find_connect_ex(module))
    TOCSIN_RETURN_IF_ERROR(breakpoints.add_breakpoint(address, this, handler));
  if (module.name != "ws2_32.dll") return {};
  for (const char* name : {"connect", "WSAConnect"})
    TOCSIN_RETURN_IF_ERROR(breakpoints.add_export_breakpoint(module, name, this, handler));
  return {};
}

void StubServer::redirect_connection(TargetProcess& process, StoppedThread& thread) {
  SocketAddress address;
  process.read_memory(thread.registers.Rdx, address.capacity())
      .copy(reinterpret_cast<char*>(address.data()), address.capacity());
  if (address.data()->sa_family != AF_INET && address.data()->sa_family != AF_INET6) return;
  const Endpoint endpoint = to_endpoint(unmap_address(address));
  const auto stub = std::ranges::find(stubs_, endpoint, &BackendStub::endpoint);
  if (stub == stubs_.end()) {
    const std::lock_guard lock(mutex_);
    if (unreachable_endpoint_.empty()) unreachable_endpoint_ = to_string(endpoint);
    return;
  }
  address = {asio::ip::make_address(address.address().is_v4() ? "127.0.0.1" : "::ffff:127.0.0.1"),
             ports_[stub - stubs_.begin()]};
  thread.registers.Rdx =
      process.add_constant({reinterpret_cast<const char*>(address.data()), address.size()});
}

bool StubServer::is_active(Duration period) {
  if (stubs_.empty()) return false;
  const std::lock_guard lock(mutex_);
  std::vector<pollfd> entries = list_poll_entries();
  return get_current_time() - activity_time_ < period ||
         WSAPoll(entries.data(), entries.size(), 0) > 0;
}

std::string StubServer::get_unreachable_endpoint() {
  const std::lock_guard lock(mutex_);
  return unreachable_endpoint_;
}

std::string StubServer::restart_recording(bool is_failing) {
  const std::lock_guard lock(mutex_);
  unreachable_endpoint_.clear();
  return sockets_.restart_recording(is_failing);
}

std::vector<pollfd> StubServer::list_poll_entries() const {
  std::vector<pollfd> entries;
  for (const auto& [socket, is_output] : sockets_.list_poll_interests())
    entries.push_back(
        {static_cast<SOCKET>(socket), static_cast<short>(is_output ? POLLOUT : POLLIN)});
  return entries;
}

void StubServer::serve_until_readable(const FileDescriptor& socket) {
  std::unique_lock lock(mutex_);
  while (true) {
    std::vector<pollfd> entries = list_poll_entries();
    entries.push_back({static_cast<SOCKET>(socket.get()), POLLIN});
    lock.unlock();
    if (WSAPoll(entries.data(), entries.size(), -1) < 0 || entries.back().revents != 0) return;
    lock.lock();
    sockets_.serve_sockets();
    if (sockets_.count_connections() > kMaxConnectionCount) sockets_.close_connections();
    activity_time_ = get_current_time();
  }
}

}  // namespace tocsin
