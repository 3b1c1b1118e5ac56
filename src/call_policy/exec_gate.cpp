#include "call_policy/exec_gate.h"

#include <algorithm>
#include <span>

#include "call_policy/call_policy.h"
#include "common/hash.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxRetainedQueryCount = 64;

bool has_redirection(const ExecCall& call) {
  return std::ranges::any_of(
      find_call_elements(call.path, call.arguments), [](const SourceText& element) {
        return is_shell_marker(element) && element.text == kRedirectionMarker;
      });
}

}  // namespace

void ExecGate::set_agent_connected(bool is_connected, TimePoint current_time) {
  is_agent_connected_ = is_connected;
  if (is_connected) {
    disconnection_time_.reset();
  } else if (!disconnection_time_) {
    disconnection_time_ = current_time;
  }
}

void ExecGate::clear_allowlist() {
  allowlist_ = {};
  open_queries_.clear();
}

bool ExecGate::has_only_allowed_programs(const ExecCall& call) const {
  const std::vector<SourceText> names = find_program_names(call.path, call.arguments);
  const auto is_listed = [this](const SourceText& name) {
    return std::ranges::count(allowed_programs_, name.text) > 0;
  };
  const bool has_interpreter = names.size() > 1 && is_system_interpreter(call.path);
  return std::ranges::all_of(std::span(names).subspan(has_interpreter ? 1 : 0), is_listed);
}

bool ExecGate::can_pause_call(CallRisk risk, ExecAction action) const {
  std::size_t count = 0;
  std::size_t total_bytes = 0;
  for (const PausedCall& paused : paused_calls_) {
    if (paused.risk != risk) continue;
    ++count;
    total_bytes += paused.call.path.size();
    for (const std::string& argument : paused.call.arguments)
      total_bytes += sizeof(std::string) + argument.size();
  }
  return count < kMaxPausedCallCount ||
         (action == ExecAction::Fail && count < kMaxFailingCallCount &&
          total_bytes < kMaxFailingCallBytes);
}

ExecAction ExecGate::admit_call(int task_id, const ExecCall& call, CallRisk risk,
                                TimePoint current_time) {
  const auto released = std::ranges::find(paused_calls_, task_id, &PausedCall::task_id);
  // Another thread can change the arguments of a paused call.
  const bool is_decided = released != paused_calls_.end() && released->call == call;
  const ExecAction decided_action = is_decided ? released->action : ExecAction::Pause;
  remove_task(task_id);
  if (is_decided) return decided_action;
  if (!is_effect_type(call.type)) {
    if (allowlist_.has_call(call, risk)) return ExecAction::Run;
    if (has_only_allowed_programs(call)) {
      if (!has_redirection(call)) return ExecAction::Run;
      // It runs unless a client has chosen the redirection.
      risk = std::min(risk, CallRisk::Familiar);
      if (allowlist_.has_call(call, risk)) return ExecAction::Run;
    }
  }
  const ExecAction action =
      risk == CallRisk::High || risk == CallRisk::Suspect ? ExecAction::Fail : ExecAction::Run;
  if (!can_pause_call(risk, action)) return action;
  if (action == ExecAction::Run && disconnection_time_ &&
      current_time >= *disconnection_time_ + kRunTimeout)
    return action;
  const Duration timeout = action == ExecAction::Fail ? kFailTimeout : kRunTimeout;
  const std::uint64_t signature_hash =
      is_effect_type(call.type) ? hash_bytes(call.path) : hash_exec_signature(call);
  paused_calls_.push_back(
      {task_id, call, risk, signature_hash, current_time, current_time + timeout, action});
  send_queries(current_time);
  return ExecAction::Pause;
}

// One answer usually clears all paused calls of its programs, so they share one query at a time.
void ExecGate::send_queries(TimePoint current_time) {
  for (const PausedCall& paused : paused_calls_) {
    if (paused.state != PausedCall::State::Waiting || paused.release_time <= current_time) continue;
    std::size_t open_count = 0;
    bool has_same_programs = false;
    for (const OpenQuery& open : open_queries_) {
      if (open.deadline <= current_time || open.query.risk != paused.risk) continue;
      ++open_count;
      has_same_programs |= open.signature_hash == paused.signature_hash;
    }
    if (has_same_programs || open_count == kMaxOpenQueryCount) continue;
    if (open_queries_.size() == kMaxRetainedQueryCount) open_queries_.pop_front();
    open_queries_.push_back({{next_query_id_++, paused.call, paused.risk},
                             paused.signature_hash,
                             paused.pause_time,
                             paused.release_time});
    send_query_(open_queries_.back().query);
  }
}

// The other calls of the query's risk wait for its answer, or for its slot. A familiar execve waits
// too, because a proven bug can produce it.
void ExecGate::extend_deadlines(OpenQuery& open, TimePoint current_time) {
  const CallRisk risk = open.query.risk;
  const auto can_wait = [&](const ExecCall& call) {
    return risk == CallRisk::Familiar ? !is_effect_type(call.type) : risk != CallRisk::Low;
  };
  if (!can_wait(open.query.call)) return;
  const auto get_deadline = [&](TimePoint pause_time) {
    return std::min(current_time + kFailTimeout, pause_time + kMaxPauseDuration);
  };
  open.deadline = get_deadline(open.pause_time);
  for (PausedCall& paused : paused_calls_) {
    if (paused.state == PausedCall::State::Waiting && paused.risk == risk && can_wait(paused.call))
      paused.release_time = get_deadline(paused.pause_time);
  }
}

void ExecGate::apply_decision(const ExecDecision& decision, TimePoint current_time) {
  const auto open = std::ranges::find(open_queries_, decision.query_id,
                                      [](const OpenQuery& entry) { return entry.query.query_id; });
  if (open == open_queries_.end()) return send_queries(current_time);
  if (decision.verdict == ExecVerdict::Pending) return extend_deadlines(*open, current_time);
  const ExecQuery query = std::move(open->query);
  open_queries_.erase(open);
  const bool is_refused = decision.verdict == ExecVerdict::Refuse;
  const bool is_effect = is_effect_type(query.call.type);
  if (!is_refused && is_effect) clear_effect(to_effect(query.call));
  if (!is_refused && !is_effect) allowlist_.add_call(query.call, query.risk, decision.verdict);
  for (PausedCall& paused : paused_calls_) {
    if (paused.state != PausedCall::State::Waiting) continue;
    if (is_refused || is_effect_type(paused.call.type)
            ? paused.call != query.call || paused.risk != query.risk
            : !allowlist_.has_call(paused.call, paused.risk)) {
      continue;
    }
    paused.state = PausedCall::State::Decided;
    paused.action = is_refused ? ExecAction::Fail : ExecAction::Run;
    paused.release_time = current_time;
  }
  send_queries(current_time);
}

std::optional<int> ExecGate::take_released_task(TimePoint current_time) {
  for (PausedCall& paused : paused_calls_) {
    if (paused.state == PausedCall::State::Released || paused.release_time > current_time) continue;
    const TimePoint final_time = paused.pause_time + kMaxPauseDuration;
    if (is_agent_connected_ && paused.state == PausedCall::State::Waiting &&
        paused.action == ExecAction::Fail && current_time < final_time) {
      paused.release_time = std::min(current_time + kFailTimeout, final_time);
      send_queries(current_time);
      continue;
    }
    if (std::exchange(paused.state, PausedCall::State::Released) == PausedCall::State::Waiting)
      send_queries(current_time);
    return paused.task_id;
  }
  return std::nullopt;
}

TimePoint ExecGate::get_next_release_time() const {
  TimePoint release_time = TimePoint::max();
  for (const PausedCall& paused : paused_calls_) {
    if (paused.state != PausedCall::State::Released)
      release_time = std::min(release_time, paused.release_time);
  }
  return release_time;
}

void ExecGate::remove_effect(int task_id) {
  paused_calls_.remove_if([&](const PausedCall& paused) {
    return paused.task_id == task_id && is_effect_type(paused.call.type);
  });
}

void ExecGate::remove_task(int task_id) {
  paused_calls_.remove_if([&](const PausedCall& paused) { return paused.task_id == task_id; });
}

}  // namespace tocsin
