#pragma once

#include "effects/linux/effect_hooks.h"

namespace tocsin {

// The live checks of all classes that have a filter in one service. The functions that LiveCheck
// has too combine its results.
class LiveChecks {
 public:
  explicit LiveChecks(LiveCheck::Handlers handlers) : handlers_(std::move(handlers)) {}

  // No check exists before both have been called.
  void set_filters(EffectFilters filters);
  void set_build(const ReplicaSpec& build);

  [[nodiscard]] bool needs_tracer() const { return !filters_.empty(); }
  [[nodiscard]] bool has_filter(ViolationType type) const;
  [[nodiscard]] CallJudgement judge_call(int task_id) const;
  void clear_effect(const Effect& effect) const;
  [[nodiscard]] bool handle_event(const TaskEvent& event) const;
  [[nodiscard]] bool needs_system_call_stops(int task_id) const;
  void advance_state(const std::set<int>& task_ids);
  [[nodiscard]] Duration get_poll_timeout() const;
  [[nodiscard]] bool is_pending() const;
  [[nodiscard]] std::map<BugId, std::string> list_failures() const;

 private:
  void update_checks();

  LiveCheck::Handlers handlers_;
  EffectFilters filters_;
  std::optional<ReplicaSpec> build_;  // Without its files.
  std::map<ViolationType, std::unique_ptr<LiveCheck>> checks_;
};

}  // namespace tocsin
