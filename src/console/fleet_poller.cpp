#include "console/fleet_poller.h"

#include <thread>

#include "platform/clock.h"

namespace tocsin::console {
namespace {

Result<std::shared_ptr<const FleetSnapshot>> query_snapshot(const Path& socket_path,
                                                            Duration timeout,
                                                            const FleetSnapshot* previous) {
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  TOCSIN_ASSIGN_OR_RETURN(
      answers, fetch_fleet_answers(socket_path, overlay::ReportDetail::Summary, timeout));
  return std::make_shared<const FleetSnapshot>(answers, unix_time / std::chrono::microseconds(1),
                                               previous);
}

}  // namespace

FleetPoller::FleetPoller(Path socket_path, Duration interval, Duration timeout)
    : socket_path_(std::move(socket_path)), interval_(interval), timeout_(timeout) {}

FleetPoller::State FleetPoller::poll_state() {
  const std::lock_guard lock(shared_->mutex);
  if (get_current_time() < shared_->next_query_time) return shared_->state;
  shared_->next_query_time = TimePoint::max();
  std::thread([poller = *this, previous = shared_->state.snapshot] {
    auto snapshot = query_snapshot(poller.socket_path_, poller.timeout_, previous.get());
    SharedState& shared = *poller.shared_;
    const std::lock_guard result_lock(shared.mutex);
    shared.next_query_time = get_current_time() + poller.interval_;
    shared.state.error = snapshot ? "" : snapshot.error().message;
    if (snapshot) shared.state.snapshot.swap(*snapshot);
  }).detach();
  return shared_->state;
}

}  // namespace tocsin::console
