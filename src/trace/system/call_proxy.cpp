#include "trace/system/call_proxy.h"

#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "platform/linux/io/borrowed_descriptor.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxReceiveBytes = 65536;
// A writable socket takes this much in one segment, so that the transfer is complete.
constexpr std::size_t kMaxSendBytes = 2048;
constexpr std::size_t kMaxRandomBytes = 256;
constexpr int kMaxEventCount = 32;

bool is_epoll_wait(const SystemCall& call) {
  return (call.number == SYS_epoll_wait ||
          (call.number == SYS_epoll_pwait && call.arguments[4] == 0)) &&
         static_cast<int>(call.arguments[2]) > 0;
}

bool is_plain_receive(const SystemCall& call) {
  return (call.number == SYS_read || (call.number == SYS_recvfrom && call.arguments[3] == 0)) &&
         call.arguments[2] > 0;
}

bool is_plain_send(const SystemCall& call) {
  return call.number == SYS_write ||
         (call.number == SYS_sendto && (call.arguments[3] & ~std::uint64_t{MSG_NOSIGNAL}) == 0);
}

std::optional<std::int64_t> generate_random(const Task& task, const SystemCall& call) {
  const std::uint64_t size = call.arguments[1];
  if (size > kMaxRandomBytes || (call.arguments[2] & ~std::uint64_t{GRND_NONBLOCK}) != 0 ||
      !task.get_memory().is_privately_writable(call.arguments[0], size)) {
    return std::nullopt;
  }
  task.get_memory().store_bytes(call.arguments[0], generate_random_bytes(size));
  return size;
}

}  // namespace

int CallProxy::find_client_socket(const Task& task, const SystemCall& call) {
  const DescriptorTable::Entry& entry = descriptors_.get_entry(task.id, call.arguments[0]);
  return entry.peer == DescriptorTable::Peer::Client ? entry.duplicate.get() : -1;
}

int CallProxy::find_epoll_instance(const Task& task, const SystemCall& call) {
  // A signalfd is readable if the process that polls it has a signal.
  if (replica_.has_signal_descriptor()) return -1;
  return descriptors_.get_entry(task.id, call.arguments[0]).duplicate.get();
}

std::optional<BlockingCall> CallProxy::find_blocking_call(const Task& task,
                                                          const SystemCall& call) {
  BlockingCall blocking{.task_id = task.id};
  const auto timeout_ms = static_cast<int>(call.arguments[3]);
  if (is_epoll_wait(call) && timeout_ms != 0) {
    blocking.descriptor = find_epoll_instance(task, call);
    if (timeout_ms > 0) {
      blocking.wait = {{task.id, task.registers.get_word(kRspOffset)},
                       std::chrono::milliseconds(timeout_ms)};
    }
  } else if (is_plain_receive(call) || call.number == SYS_accept || call.number == SYS_accept4) {
    blocking.descriptor = find_client_socket(task, call);
  }
  if (blocking.descriptor < 0 || wait_until_readable(blocking.descriptor, {}) ||
      (!is_epoll_wait(call) && !is_blocking_descriptor(blocking.descriptor))) {
    return std::nullopt;
  }
  return blocking;
}

std::optional<std::int64_t> CallProxy::run_call(TraceState& state, const Task& task,
                                                const SystemCall& call) {
  if (is_epoll_wait(call)) return take_events(task, call);
  if (call.number == SYS_getrandom) return generate_random(task, call);
  const bool has_socket_address = call.arguments[4] != 0;
  if (is_plain_receive(call) && !has_socket_address) return receive_data(task, call);
  if (is_plain_send(call) && !has_socket_address) return send_data(state, task, call);
  return std::nullopt;
}

std::optional<std::int64_t> CallProxy::receive_data(const Task& task, const SystemCall& call) {
  const int socket = find_client_socket(task, call);
  const std::size_t size = std::min(call.arguments[2], transfers_.get_max_read_bytes() + 1);
  if (socket < 0 || size > kMaxReceiveBytes ||
      !task.get_memory().is_privately_writable(call.arguments[1], size)) {
    return std::nullopt;
  }
  const std::optional<Bytes> data = receive_once(socket, size);
  if (!data) return std::nullopt;
  task.get_memory().store_bytes(call.arguments[1], *data);
  return data->size();
}

std::optional<std::int64_t> CallProxy::send_data(TraceState& state, const Task& task,
                                                 const SystemCall& call) {
  const std::size_t size = call.arguments[2];
  pollfd socket{find_client_socket(task, call), POLLOUT, 0};
  if (socket.fd < 0 || size > kMaxSendBytes || replica_.get_spec().protocol != Protocol::Tcp) {
    return std::nullopt;
  }
  const Bytes data = task.get_memory().load_bytes(call.arguments[1], size);
  poll_descriptors({&socket, 1}, {});
  if (data.size() != size || socket.revents != POLLOUT) return std::nullopt;
  const std::size_t sent_bytes = send_available(socket.fd, data).value_or(0);
  if (sent_bytes == 0) return std::nullopt;
  if (sent_bytes < size && is_blocking_descriptor(socket.fd)) {
    state.end_trace(
        TraceEnd::Unsupported,
        fmt::format("a writable socket took sent_bytes={} of size={}", sent_bytes, size));
  }
  return sent_bytes;
}

std::optional<std::int64_t> CallProxy::take_events(const Task& task, const SystemCall& call) {
  const int descriptor = find_epoll_instance(task, call);
  const int max_count = std::min(static_cast<int>(call.arguments[2]), kMaxEventCount);
  if (descriptor < 0 || !task.get_memory().is_privately_writable(call.arguments[1],
                                                                 max_count * sizeof(epoll_event))) {
    return std::nullopt;
  }
  const Bytes events = take_epoll_events(descriptor, max_count);
  if (events.empty()) return std::nullopt;
  task.get_memory().store_bytes(call.arguments[1], events);
  return events.size() / sizeof(epoll_event);
}

}  // namespace tocsin
