#include "effects/linux/call_probe.h"

#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {

bool CallProbe::observe_event(const TaskEvent& event) {
  const auto registers = event.kind == TaskEventKind::Seccomp && effects_.size() < kMaxEffectCount
                             ? read_registers(event.task_id)
                             : std::nullopt;
  if (auto effect = registers ? read_effect(event.task_id, *registers) : std::nullopt) {
    std::string& site = sites_[{registers->rip, registers->rsp}];
    if (site.empty()) {
      ObservedExec call;
      locate_call(sandbox_->get_context().unwinder, event.task_id, *registers, call);
      site = std::move(call.code_location);
    }
    effect->site = site;
    effects_.push_back(std::move(*effect));
  }
  return has_reached_canary_ = !effects_.empty() && has_reached_canary(event, effects_.back());
}

void CallProbe::finish_replay(ReplayOutcome& outcome) {
  if (has_reached_canary_) outcome.canary_effect = effects_.back();
  std::ranges::move(effects_, std::back_inserter(outcome.effects));
}

}  // namespace tocsin
