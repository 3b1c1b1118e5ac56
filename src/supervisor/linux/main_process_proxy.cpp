#include "supervisor/linux/main_process_proxy.h"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"
#include "supervisor/linux/signal_relay.h"

namespace tocsin {
namespace {

// The first byte of a request. The proxy sends a signalfd_siginfo for each signal, and
// kAcknowledgement for each request.
constexpr char kFlushRequest = 'F';
constexpr char kSendRequest = 'S';  // The text follows. The last descriptor is the socket.
constexpr char kExitRequest = 'E';  // The exit status and the signal number follow.
constexpr ByteView kAcknowledgement = "+";
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr Duration kAcknowledgementTimeout = std::chrono::seconds(2);

[[noreturn]] void exit_process(int exit_status, int signal_number) {
  if (signal_number != 0) raise_fatal_signal(signal_number);
  std::_Exit(exit_status);
}

void execute_request(const DescriptorMessage& request) {
  const ByteView body = ByteView(request.payload).substr(1);
  if (request.payload[0] == kExitRequest)
    exit_process(static_cast<std::uint8_t>(body.at(0)), static_cast<std::uint8_t>(body.at(1)));
  if (request.payload[0] != kSendRequest || request.descriptors.empty()) return;
  std::vector<int> numbers;
  std::ranges::transform(request.descriptors, std::back_inserter(numbers), &FileDescriptor::get);
  numbers.pop_back();
  std::ignore = send_with_descriptors(request.descriptors.back().get(), body, numbers);
}

[[noreturn]] void run_proxy(int socket, int signal_descriptor, int supervisor_id) {
  close_other_descriptors({socket, signal_descriptor});
  while (true) {
    std::array<pollfd, 2> entries = {{{socket, POLLIN, 0}, {signal_descriptor, POLLIN, 0}}};
    poll_descriptors(entries, Duration::max());
    if (entries[0].revents != 0) {
      const auto request = receive_with_descriptors(socket, kMaxRequestBytes);
      if (!request && (entries[0].revents & POLLHUP) != 0) break;
      if (request) execute_request(*request);
    }
    for (signalfd_siginfo info{}; read(signal_descriptor, &info, sizeof(info)) > 0;)
      std::ignore = send_all(socket, {reinterpret_cast<const char*>(&info), sizeof(info)});
    if (entries[0].revents != 0) std::ignore = send_all(socket, kAcknowledgement);
  }
  int status = 0;
  if (waitpid(supervisor_id, &status, 0) != supervisor_id) std::_Exit(1);
  exit_process(WEXITSTATUS(status), WIFSIGNALED(status) ? WTERMSIG(status) : 0);
}

// The build flag holds the supervisor's ID, and a guard of version 0.4.0 reads only its low byte.
int fork_with_nonzero_low_byte() {
  while (true) {
    const int child_id = fork();
    if (child_id < 0 || (child_id == 0 ? getpid() : child_id) % 256 != 0) return child_id;
    if (child_id == 0) std::_Exit(0);
    waitpid(child_id, nullptr, 0);
  }
}

bool poll_socket(int socket, Duration timeout) {
  pollfd entry{socket, POLLIN, 0};
  return socket >= 0 && poll_descriptors({&entry, 1}, timeout);
}

}  // namespace

Result<> MainProcessProxy::fork_supervisor(int signal_descriptor) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_system_error("cannot create the socket pair of the main process proxy");
  const FileDescriptor proxy_socket(sockets[0]);
  FileDescriptor supervisor_socket(sockets[1]);
  set_dumpable(false);  // The service must not be able to use the proxy, which is not traced.
  const int child_id = fork_with_nonzero_low_byte();
  if (child_id < 0) return make_system_error("cannot fork the supervisor");
  if (child_id > 0) {
    supervisor_socket.reset();
    run_proxy(proxy_socket.get(), signal_descriptor, child_id);
  }
  socket_ = std::move(supervisor_socket);
  is_started_ = true;
  return {};
}

void MainProcessProxy::receive_messages() {
  while (poll_socket(socket_.get(), Duration::zero())) {
    signalfd_siginfo info{};
    const ssize_t length = read(socket_.get(), &info, sizeof(info));
    if (length <= 0) {
      socket_.reset();
    } else if (length == sizeof(info)) {
      signals_.push_back(info);
    } else {
      --unacknowledged_count_;
    }
  }
}

// A proxy that has had SIGSTOP costs one timeout, and not one for each request.
void MainProcessProxy::send_request(ByteView request, const std::vector<int>& descriptors) {
  if (!socket_.is_valid() || !send_with_descriptors(socket_.get(), request, descriptors) ||
      ++unacknowledged_count_ > 1) {
    return;
  }
  while (unacknowledged_count_ > 0 && poll_socket(socket_.get(), kAcknowledgementTimeout))
    receive_messages();
}

void MainProcessProxy::flush_signals() { send_request(Bytes{kFlushRequest}, {}); }

std::optional<signalfd_siginfo> MainProcessProxy::take_signal() {
  if (signals_.empty()) return std::nullopt;
  const signalfd_siginfo info = signals_.front();
  signals_.pop_front();
  return info;
}

void MainProcessProxy::send_datagram(int socket, ByteView text, std::vector<int> descriptors) {
  if (!socket_.is_valid()) {
    std::ignore = send_with_descriptors(socket, text, descriptors);
    return;
  }
  descriptors.push_back(socket);
  send_request(kSendRequest + Bytes(text), descriptors);
}

void MainProcessProxy::request_exit(int exit_status, int signal_number) {
  send_request(
      Bytes{kExitRequest, static_cast<char>(exit_status), static_cast<char>(signal_number)}, {});
}

}  // namespace tocsin
