#include "effects/linux/live_checks.h"

#include <algorithm>

namespace tocsin {

void LiveChecks::set_filters(EffectFilters filters) {
  filters_ = std::move(filters);
  update_checks();
}

void LiveChecks::set_build(const ReplicaSpec& build) {
  build_ = {.program = build.program,
            .arguments = build.arguments,
            .environment = build.environment,
            .working_directory = build.working_directory,
            .user_id = build.user_id,
            .group_id = build.group_id,
            .symlinks = build.symlinks,
            .settings = build.settings};
  for (const auto& [path, file] : build.files) {
    if (file.role == FileRole::Configuration && !file.descriptor) build_->files[path] = file;
  }
  update_checks();
}

void LiveChecks::update_checks() {
  if (!build_) return;
  for (const EffectHooks* const hooks : list_effect_hooks()) {
    EffectFilters filters = filters_;
    std::erase_if(filters,
                  [&](const auto& entry) { return entry.second.type != hooks->get_type(); });
    if (filters.empty() && !checks_.contains(hooks->get_type())) continue;
    std::unique_ptr<LiveCheck>& check = checks_[hooks->get_type()];
    if (!check) check = hooks->make_check(handlers_);
    check->set_filters(filters, *build_);
  }
}

bool LiveChecks::has_filter(ViolationType type) const {
  return std::ranges::any_of(filters_,
                             [&](const auto& entry) { return entry.second.type == type; });
}

CallJudgement LiveChecks::judge_call(int task_id) const {
  const std::optional<Registers> registers =
      checks_.empty() ? std::nullopt : read_registers(task_id);
  if (!registers) return {};
  for (const auto& [type, check] : checks_) {
    CallJudgement judgement = check->judge_call(task_id, *registers);
    if (judgement.action != ExecAction::Run) return judgement;
  }
  return {};
}

void LiveChecks::clear_effect(const Effect& effect) const {
  if (checks_.contains(effect.type)) checks_.at(effect.type)->clear_effect(effect);
}

bool LiveChecks::handle_event(const TaskEvent& event) const {
  return std::ranges::any_of(checks_,
                             [&](const auto& entry) { return entry.second->handle_event(event); });
}

bool LiveChecks::needs_system_call_stops(int task_id) const {
  return std::ranges::any_of(
      checks_, [&](const auto& entry) { return entry.second->needs_system_call_stops(task_id); });
}

void LiveChecks::advance_state(const std::set<int>& task_ids) {
  for (const auto& [type, check] : checks_) check->advance_state(task_ids);
  std::erase_if(checks_, [this](const auto& entry) {
    return !has_filter(entry.first) && !entry.second->is_pending();
  });
}

Duration LiveChecks::get_poll_timeout() const {
  Duration timeout = Duration::max();
  for (const auto& [type, check] : checks_) timeout = std::min(timeout, check->get_poll_timeout());
  return timeout;
}

bool LiveChecks::is_pending() const {
  return std::ranges::any_of(checks_, [](const auto& entry) { return entry.second->is_pending(); });
}

std::map<BugId, std::string> LiveChecks::list_failures() const {
  std::map<BugId, std::string> failures;
  for (const auto& [type, check] : checks_) failures.merge(check->list_failures());
  return failures;
}

}  // namespace tocsin
