#include "sandbox/linux/confinement/socket_activation.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <numeric>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {
namespace {

constexpr int kFirstDescriptor = 3;
constexpr int kMaxSocketCount = 64;
constexpr std::string_view kCountPrefix = "LISTEN_FDS=";

int read_option(int socket, int name) {
  int value = 0;
  socklen_t length = sizeof(value);
  getsockopt(socket, SOL_SOCKET, name, &value, &length);
  return value;
}

// Omits the descriptors that do not listen.
std::vector<ActivatedSocket> describe_listeners(int task_id, int process_id,
                                                const std::vector<int>& descriptors) {
  std::vector<ActivatedSocket> sockets;
  for (const int descriptor : descriptors) {
    const FileDescriptor socket = duplicate_task_descriptor(task_id, process_id, descriptor);
    const int type = read_option(socket.get(), SO_TYPE);
    if (type != SOCK_DGRAM && read_option(socket.get(), SO_ACCEPTCONN) == 0) continue;
    sockets.push_back({type, read_socket_name(socket.get()),
                       is_ipv6_socket(socket.get()) && is_ipv6_only_socket(socket.get())});
  }
  return sockets;
}

// A server may move its sockets to other descriptors, as Gunicorn does, and the manager keeps them
// too. Returns one descriptor for each, in the order of their creation.
std::vector<int> list_managed_descriptors(int task_id) {
  constexpr int kManagerId = 1;
  const auto list_sockets = [](int owner_id) {
    std::map<std::uint64_t, int> descriptors_by_inode;
    for (const int descriptor : list_task_descriptors(owner_id)) {
      const std::string link = read_task_link(owner_id, fmt::format("fd/{}", descriptor));
      if (constexpr std::string_view kPrefix = "socket:["; link.starts_with(kPrefix))
        descriptors_by_inode.emplace(std::strtoull(&link[kPrefix.size()], nullptr, 10), descriptor);
    }
    return descriptors_by_inode;
  };
  const std::map<std::uint64_t, int> managed = list_sockets(kManagerId);
  std::vector<int> descriptors;
  for (const auto& [inode, descriptor] : list_sockets(task_id)) {
    if (managed.contains(inode)) descriptors.push_back(descriptor);
  }
  return descriptors;
}

Result<> open_socket(const ActivatedSocket& description, int descriptor) {
  sa_family_t family = AF_UNSPEC;
  description.address.copy(reinterpret_cast<char*>(&family), sizeof(family));
  const int opened = socket(family, description.type, 0);
  const int enabled = 1;
  const int is_ipv6_only = description.is_ipv6_only ? 1 : 0;
  setsockopt(opened, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  if (family == AF_INET6)
    setsockopt(opened, IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, sizeof(is_ipv6_only));
  if (opened < 0 || (errno = bind_socket_address(opened, description.address)) != 0 ||
      (description.type != SOCK_DGRAM && listen(opened, SOMAXCONN) != 0) ||
      dup2(opened, descriptor) < 0)
    return make_system_error("cannot create the activated socket of descriptor={}", descriptor);
  if (opened != descriptor) close(opened);
  return {};
}

Error exec_activated_program(ProgramInvocation invocation,
                             std::span<const ActivatedSocket> sockets) {
  int descriptor = kFirstDescriptor;
  for (const ActivatedSocket& socket : sockets) {
    if (const Result<> opened = open_socket(socket, descriptor++); !opened) return opened.error();
  }
  set_variable(invocation.environment, fmt::format("{}{}", kCountPrefix, sockets.size()));
  set_variable(invocation.environment, fmt::format("LISTEN_PID={}", getpid()));
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  return exec_program(invocation);
}

}  // namespace

std::vector<ActivatedSocket> read_activated_sockets(int task_id, int process_id,
                                                    const std::vector<std::string>& environment) {
  int count = 0;
  for (const std::string& variable : environment) {
    if (variable.starts_with(kCountPrefix)) count = std::atoi(&variable[kCountPrefix.size()]);
    if (variable.starts_with("LISTEN_FDNAMES=") && variable.find("stored") != std::string::npos)
      return {};
  }
  if (count <= 0 || count > kMaxSocketCount) return {};
  std::vector<int> descriptors(count);
  std::iota(descriptors.begin(), descriptors.end(), kFirstDescriptor);
  std::vector<ActivatedSocket> sockets = describe_listeners(task_id, process_id, descriptors);
  if (std::ssize(sockets) != count)
    sockets = describe_listeners(task_id, process_id, list_managed_descriptors(task_id));
  return std::ssize(sockets) == count ? sockets : std::vector<ActivatedSocket>();
}

Result<int> spawn_activated_program(ProgramInvocation invocation,
                                    std::span<const ActivatedSocket> sockets) {
  if (sockets.empty()) return spawn_program(invocation);
  const int process_id = fork();
  if (process_id < 0) return make_system_error("cannot create a process");
  if (process_id > 0) return process_id;
  std::ignore =
      write_all(STDERR_FILENO, exec_activated_program(std::move(invocation), sockets).message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tocsin
