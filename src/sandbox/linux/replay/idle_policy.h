#pragma once

#include <map>
#include <set>
#include <vector>

#include "sandbox/linux/replay/blocked_tasks.h"

namespace tocsin {

// What the service has done with the input that was sent last.
enum class InputProgress : std::uint8_t {
  Unread,
  Unanswered,  // Read without a reply, or no input follows.
  Answered,    // Read and replied to, and more input follows.
};

// Decides whether a service whose tasks are all blocked has finished with its input, or may go on
// when a timeout expires. No I/O.
// A wait is periodic if it was pending before any input or has outlasted its timeout. The replay
// waits for:
// - a sleep that is not periodic, because the service is in the middle of a request;
// - one expiry of each timeout of up to kMaxPollingInterval while input is unread;
// - one expiry of each timeout of up to kMaxDeferral while input is unanswered, because a timer or
//   a polling thread may hold the request. Periodic waits that an event also ends are exempt.
// A timeout has expired only once its task has run again: a timer is late by any amount if the
// hypervisor deschedules its CPU, or if the task has raised its timer slack.
class IdlePolicy {
 public:
  static constexpr Duration kMaxPollingInterval = std::chrono::seconds(2);
  static constexpr Duration kMaxDeferral = std::chrono::milliseconds(250);
  // A loop of short sleeps counts as periodic after this time.
  static constexpr Duration kMaxSleepLoopTime = std::chrono::seconds(1);

  explicit IdlePolicy(const std::vector<TimedWait>& initial_waits);

  // Call whenever input is sent or consumed.
  void restart_waits() { expiries_.clear(); }
  [[nodiscard]] bool is_idle(const std::vector<TimedWait>& waits, InputProgress progress,
                             TimePoint scan_time);
  [[nodiscard]] bool is_new_sleep(const TimedWait& wait) const {
    return wait.is_sleep && !periodic_keys_.contains(wait.key);
  }
  // If is_idle has returned false: the first deadline among the waits that it awaits.
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct Expiry {
    TimePoint deadline;
    std::optional<int> initial_switch_count;
  };

  [[nodiscard]] std::optional<Duration> get_required_wait(const TimedWait& wait,
                                                          InputProgress progress) const;

  std::set<TimedWait::Key> periodic_keys_;
  std::map<TimedWait::Key, Expiry> expiries_;
  TimePoint next_deadline_;
};

}  // namespace tocsin
