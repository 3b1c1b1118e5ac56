#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "detector/detector_settings.h"
#include "guard/inspection/observed_session.h"
#include "worker/worker_pool.h"

namespace tocsin {

enum class DetectionSource : std::uint8_t {
  CrashMonitor,
  ExecMonitor,
  ShadowReplay,
  Screening,
  EffectMonitor
};

[[nodiscard]] std::string_view to_string(DetectionSource source);

struct Detection {
  Finding finding;
  // The input reached the live service unless this is Screening.
  DetectionSource source = DetectionSource::CrashMonitor;
  Endpoint client;
  // False if only a part of the client's session is known to commit the violation.
  bool is_attributed = true;
  bool is_stopped_live = false;  // A live check has stopped the effect that shadow replay shows.
};

struct DetectorCounters {
  std::uint64_t crash_count = 0;
  std::uint64_t exec_count = 0;
  std::uint64_t search_count = 0;  // Each covers one or more events.
  std::uint64_t shadow_replay_count = 0;
  std::uint64_t shadow_skipped_count = 0;
  std::uint64_t detection_count = 0;
  std::uint64_t unexplained_crash_count = 0;  // Crashes that led to no alert and to no known bug.
};

// Signs that an exploit of this service would give no alert.
struct DetectorHealth {
  static constexpr std::size_t kFidelityWindowCount = 64;

  // Of the latest shadow replays: how many there were, and how many got as far as the live session.
  std::size_t sample_count = 0;
  std::size_t faithful_count = 0;

  [[nodiscard]] bool has_low_fidelity() const {
    return sample_count >= 5 && 2 * faithful_count < sample_count;
  }
};

// Turns the suspicious events of one live service into verified alerts, one for each new bug.
// Not thread-safe. The pool must outlive it. No handler runs after destruction.
class Detector {
 public:
  using SessionsHandler = std::function<void(std::vector<ObservedSession>)>;

  struct Handlers {
    // Requests the guard's session log. Must call its argument once, with no sessions on failure.
    std::function<void(SessionsHandler)> get_recent_sessions;
    std::function<void(Detection)> on_detection;
    // Optional. A session that the guard forwarded commits the violation of a known bug.
    std::function<void(const Bug&, const ObservedSession&)> on_known_bug_reached;
    // Optional. is_analysing has become false. It runs from the event loop, after any
    // on_detection, and may destroy the detector.
    std::function<void()> on_analysis_finished;
    // Optional. A session commits the violation of a known bug.
    std::function<void(const Bug&, const ReplayScript&, bool was_forwarded)> on_variant;
    std::function<void(const std::string& reason)> on_unexplained_crash;  // Optional.
    std::function<void(Filter)> on_filter;  // Optional. It follows each on_detection.
    // Optional. No replay explains a new exec call, and one whose input names its program had a
    // gap.
    std::function<void(const ReplicaGap&)> on_unverifiable_exec{};
    // Optional. Like get_recent_sessions, for the few most likely ones; see select_suspects.
    std::function<void(const std::vector<Bytes>& hints, SessionsHandler)> get_suspect_sessions{};
    // Optional. Whether a live check holds an effect of the type, or has failed one since the time.
    std::function<bool(ViolationType, TimePoint)> has_stopped_effect{};
  };

  Detector(asio::io_context& io_context, WorkerPool& pool, DetectorSettings settings,
           Handlers handlers);
  Detector(const Detector&) = delete;
  Detector& operator=(const Detector&) = delete;
  ~Detector();

  // target_address is that of the faulting control transfer, if the crash was one.
  void report_crash(std::optional<std::uint64_t> target_address);
  // Searches for the session that an execution filter has stopped. Finding none is not reported.
  void report_filter_hit();
  void report_exec(const std::string& path, const std::vector<std::string>& arguments);
  // A call that the service's filter has paused. If refused it causes no other event, although it
  // may be of another bug. From now on list_earlier_signatures gains no entry, so clients cannot
  // add one.
  void report_paused_exec(const ExecCall& call);
  void report_effect(const Effect& effect);
  void submit_shadow_sample(ObservedSession session);
  // Runs a service test within the budget of shadow replay. Returns false if that is spent.
  [[nodiscard]] bool try_test_replicas(const std::vector<ReplayScript>& samples,
                                       std::function<void(const SelfTestResult&)> handler);

  // Calls the handler once. Verified: block. Refuted: pass.
  // Inconclusive: do not pass. The proof of a new bug also leads to on_detection.
  void screen_session(ObservedSession session, WorkerPool::SessionHandler handler);

  [[nodiscard]] std::vector<std::uint64_t> list_earlier_signatures() const;  // See CallHistory.
  [[nodiscard]] std::vector<Bytes> list_earlier_subjects(ViolationType type) const;
  [[nodiscard]] DetectorCounters get_counters() const;
  [[nodiscard]] DetectorHealth get_health() const;
  // True while a reported event may still lead to on_detection.
  [[nodiscard]] bool is_analysing() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tocsin
