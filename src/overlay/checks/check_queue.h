#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "alert/alert.h"
#include "common/time.h"
#include "overlay/flood/record.h"

namespace tocsin::overlay {

// In order of priority. A chosen peer is one that this host asked for alerts, and that reports
// running the claimed build. Any host can connect to any other, but it cannot make itself chosen.
// An unchecked alert is one that a chosen peer is still checking, so nobody vouches for it.
enum class AlertSource : std::uint8_t { ChosenPeer, OtherPeer, Relay, Unchecked };

struct QueuedAlert {
  Record record;  // Its origin is the host that is charged and penalised.
  Alert alert;
  AlertSource source = AlertSource::Relay;
  bool is_relayed_onward = false;
  std::uint64_t claim_key = 0;
  std::uint64_t random_rank = 0;
  TimePoint arrival_time;
  std::optional<HostId> unchecked_sender_id;  // Only for AlertSource::Unchecked.
  bool is_running = false;
  bool repeats_claim =
      false;  // Its peer sent another alert with this claim, as honest ones rarely do.
  bool was_deferred = false;
  bool was_inconclusive = false;
  TimePoint retry_time;
  TimePoint min_retry_time;  // Without the delay that other forgeries add.
  Coverage coverage = Coverage::None;
  std::uint64_t filter_generation = 0;  // The set of filters that `coverage` was computed with.
};

// Alerts that wait for a check, with a quota for each origin.
//
// An origin holds at most 128 alerts and 2 MiB, counted separately for relayed alerts so that
// replaying an origin's signed records cannot displace its own. The whole queue holds 1,024 alerts
// and 8 MiB; beyond that, each chosen peer may still hold one alert, and 1,024 other origins
// one of at most 8 KiB.
class CheckQueue {
 public:
  using Iterator = std::list<QueuedAlert>::iterator;

  // Returns false, without a change, if a limit would be exceeded.
  [[nodiscard]] bool add_alert(QueuedAlert&& entry);
  QueuedAlert remove_alert(Iterator entry);

  // Both kinds of peer count as one source.
  [[nodiscard]] std::size_t count_alerts(HostId origin_id, AlertSource source) const;
  [[nodiscard]] std::size_t count_origins(const AlertId& alert_id) const {
    const auto entry = copy_counts_.find(alert_id);
    return entry == copy_counts_.end() ? 0 : entry->second.size();
  }
  [[nodiscard]] bool has_copy(const AlertId& alert_id, HostId origin_id) const {
    const auto entry = copy_counts_.find(alert_id);
    return entry != copy_counts_.end() && entry->second.contains(origin_id);
  }

  [[nodiscard]] Iterator begin() { return entries_.begin(); }
  [[nodiscard]] Iterator end() { return entries_.end(); }
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  struct Usage {
    std::size_t alert_count = 0;
    std::size_t byte_count = 0;
  };
  using UsageByOrigin = std::unordered_map<HostId, Usage>;

  UsageByOrigin& get_usage(AlertSource source) {
    return source == AlertSource::Relay ? usage_.relayed : usage_.verified;
  }

  std::list<QueuedAlert> entries_;
  std::size_t byte_count_ = 0;
  PerLog<UsageByOrigin> usage_;  // Only origins that have alerts in the queue.
  std::unordered_map<AlertId, std::map<HostId, std::size_t>> copy_counts_;  // By origin.
};

}  // namespace tocsin::overlay
