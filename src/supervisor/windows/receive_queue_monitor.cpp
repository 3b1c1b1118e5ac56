#include "supervisor/windows/receive_queue_monitor.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"
#include "platform/receive_queue_table.h"
#include "platform/windows/io/socket_driver.h"

namespace tocsin {
namespace {

constexpr Duration kActivePollInterval = std::chrono::milliseconds(1);
constexpr Duration kIdlePollInterval = std::chrono::milliseconds(25);
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
// CREATE_WAITABLE_TIMER_HIGH_RESOLUTION. Other timers expire at the system's tick of 15.6 ms.
constexpr DWORD kHighResolutionFlag = 2;

void sleep_on_timer(const FileDescriptor& timer, Duration duration) {
  LARGE_INTEGER due_time;
  due_time.QuadPart = -(duration / std::chrono::nanoseconds(100));
  if (SetWaitableTimer(to_handle(timer), &due_time, 0, nullptr, nullptr, FALSE)) {
    WaitForSingleObject(to_handle(timer), INFINITE);
  } else {
    Sleep(to_timeout_ms(duration));
  }
}

// FIONREAD misses an empty datagram, and Wine's poll misses all while a receive is completing.
bool has_queued_datagram(const FileDescriptor& driver, const FileDescriptor& socket) {
  u_long byte_count = 0;
  return (poll_socket(driver, socket) & kReceiveEvent) != 0 ||
         (ioctlsocket(socket.get(), FIONREAD, &byte_count) == 0 && byte_count > 0);
}

}  // namespace

std::shared_ptr<const SharedFlag> ReceiveQueueMonitor::watch_sockets(int process_id,
                                                                     DatagramPorts ports) {
  if (!flag_) {
    if (ports.empty()) return nullptr;
    Result<std::shared_ptr<SharedFlag>> flag = SharedFlag::create();
    if (!flag) {
      spdlog::error("held datagrams are not paced: {}", flag.error().message);
      return nullptr;
    }
    flag_ = std::move(*flag);
    thread_ = std::jthread(std::bind_front(&ReceiveQueueMonitor::run_thread, this));
  }
  const std::lock_guard lock(mutex_);
  process_ = adopt_handle(OpenProcess(PROCESS_DUP_HANDLE, FALSE, process_id));
  ports_ = process_.is_valid() ? std::move(ports) : DatagramPorts();
  ReceiveQueueTable& table = *flag_->get_queue_table();
  for (ReceiveQueueTable::Entry& entry : table.entries) {
    if (std::ranges::count(ports_, entry.port.load(), &DatagramPorts::value_type::second) == 0)
      entry.port = 0;
  }
  for (const auto& [handle, port] : ports_) {
    if (auto* entry = table.find_entry(0); entry != nullptr && table.find_entry(port) == nullptr)
      entry->port = port;
  }
  return flag_;
}

void ReceiveQueueMonitor::run_thread(const std::stop_token& stop_token) {
  const FileDescriptor driver = open_socket_driver(/*flags=*/0);
  const FileDescriptor timer =
      adopt_handle(CreateWaitableTimerExW(nullptr, nullptr, kHighResolutionFlag, TIMER_ALL_ACCESS));
  for (TimePoint idle_time; !stop_token.stop_requested();) {
    if (update_table(driver)) idle_time = get_current_time() + kIdleTimeout;
    sleep_on_timer(timer, get_current_time() < idle_time ? kActivePollInterval : kIdlePollInterval);
  }
}

bool ReceiveQueueMonitor::update_table(const FileDescriptor& driver) {
  const std::lock_guard lock(mutex_);
  bool is_active = false;
  for (ReceiveQueueTable::Entry& entry : flag_->get_queue_table()->entries) {
    const std::uint64_t sent_bytes = entry.sent_bytes;
    if (sent_bytes == entry.read_bytes) continue;
    is_active = true;
    const auto has_datagram = [&](const DatagramPorts::value_type& socket) {
      return socket.second == entry.port &&
             has_queued_datagram(driver,
                                 duplicate_remote_handle(to_handle(process_), socket.first));
    };
    if (std::ranges::none_of(ports_, has_datagram)) entry.read_bytes = sent_bytes;
  }
  return is_active;
}

}  // namespace tocsin
