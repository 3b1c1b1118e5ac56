#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>

#include "common/effect.h"
#include "detector/session_search.h"

namespace tocsin {

// Returns the replays that may repeat a live effect, most likely first. It searches `sessions` in
// their order, for at most max_searched_bytes. The effect's class decides which input is
// related. With asks_other_classes, those do, because injected code can have any effect.
[[nodiscard]] std::vector<Candidate> list_effect_candidates(const SessionList& sessions,
                                                            const Effect& effect,
                                                            std::size_t max_searched_bytes,
                                                            bool asks_other_classes = false);
// For rank_sessions.
[[nodiscard]] std::vector<Bytes> list_effect_hints(const Effect& effect);

// Has the sessions analysed that may have chosen an effect of the live service. Not thread-safe.
// - An effect that no session names costs one copy of the session log, and no replay.
// - Searches take at most a twentieth of the time, and analyses without a finding a fifth.
class EffectMonitor {
 public:
  static constexpr std::size_t kMaxPendingEffectCount = 32;
  static constexpr std::size_t kMaxQueuedAnalysisCount = 16;
  static constexpr std::size_t kMaxEarlierSubjectCount = 64;

  using SessionsHandler = std::function<void(std::vector<ObservedSession>)>;

  // Each must call its handler once, and not after the monitor's destruction.
  struct Handlers {
    std::function<void(SessionsHandler)> get_recent_sessions;
    std::function<void(std::vector<Candidate>, std::function<void(bool has_finding)>)> analyse;
  };

  EffectMonitor(asio::io_context& io_context, Handlers handlers)
      : handlers_(std::move(handlers)), search_timer_(io_context), analysis_timer_(io_context) {}

  void report_effect(Effect effect);
  // The first subjects of this type that no session has named.
  [[nodiscard]] std::vector<Bytes> list_earlier_subjects(ViolationType type) const;

 private:
  void start_search();
  void search_sessions(const std::vector<Effect>& effects, std::vector<ObservedSession> sessions);
  void start_analysis();
  void call_at(asio::steady_timer& timer, TimePoint time, void (EffectMonitor::*function)());

  Handlers handlers_;
  asio::steady_timer search_timer_;
  asio::steady_timer analysis_timer_;
  std::vector<Effect> pending_effects_;
  std::deque<std::vector<Candidate>> queued_analyses_;  // The newest is the next.
  ExaminedSessions queued_sessions_;
  std::set<std::pair<ViolationType, Bytes>> earlier_subjects_;
  bool is_searching_ = false;
  bool is_analysis_running_ = false;
  // Each is the time at which the budget is full again.
  TimePoint search_time_;
  TimePoint analysis_time_;
  const std::shared_ptr<char> lifetime_token_ = std::make_shared<char>();
};

}  // namespace tocsin
