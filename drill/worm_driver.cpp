#include "drill/worm_driver.h"

namespace tocsin::drill {

WormDriver::WormDriver(DrillContext& context)
    : context_(context),
      schedule_(context.plan.options.scenario, context.plan.layout),
      random_(context.make_random("worm")),
      resume_time_(context.record.get_interruption_time() ? get_unix_time() : UnixTime{}) {
  for (const HostHistory& host : context.record.get_history().hosts)
    is_infected_.push_back(host.infection_time != kNever);
  context.loop.schedule_at(context.release_time, [this] { release_worm(); });
  schedule_triggers();
}

void WormDriver::release_worm() {
  context_.record.add_event("worm_released");
  context_.fleet.activate_hostile_peers();
  for (const std::size_t host : context_.plan.layout.initially_infected)
    infect_host(host, /*sent_time=*/{});
  schedule_next_probe();
}

void WormDriver::schedule_triggers() {
  const scenario::ScenarioOptions& options = context_.plan.options.scenario;
  const std::vector<scenario::PlannedTrigger> triggers =
      plan_triggers(options, context_.plan.layout);
  for (std::size_t index = 0; index < triggers.size(); ++index) {
    const scenario::PlannedTrigger planned = triggers[index];
    const UnixTime time = context_.release_time + planned.time;
    if (!context_.plan.is_local(planned.target) || time < resume_time_) continue;
    const Exchanges trigger = context_.plan.toy->get_numbered_variant(index, planned.bug_index);
    context_.loop.schedule_at(time, [this, planned, trigger, time] {
      send_trigger(planned.target, trigger,
                   {{"bug_index", planned.bug_index},
                    {"causes_crash", true},
                    {"delay_ms", to_milliseconds(get_unix_time() - time)}},
                   std::nullopt);
    });
  }
}

void WormDriver::schedule_next_probe() {
  const scenario::Probe probe = schedule_.draw_next_probe();
  context_.loop.schedule_at(context_.release_time + probe.time, [this, probe] {
    if (is_stopped_) return;
    handle_probe(probe);
    schedule_next_probe();
  });
}

void WormDriver::handle_probe(const scenario::Probe& probe) {
  const scenario::PlannedHost& target = context_.plan.layout.hosts[probe.target];
  if (!is_infected_[probe.source] || target.role != scenario::Role::Vulnerable) return;
  if (!target.is_detecting && !context_.plan.toy->get_settings().can_run_marker) return;
  if (!context_.plan.is_local(probe.target)) {
    if (!target.is_detecting) is_infected_[probe.target] = true;
  } else if (context_.release_time + probe.time >= resume_time_) {
    const TriggerEffect effect =
        target.is_detecting ? TriggerEffect::Crash : TriggerEffect::RunMarker;
    send_trigger(
        probe.target, context_.plan.toy->draw_variant(random_, 0, effect),
        {{"bug_index", 0}, {"causes_crash", target.is_detecting}, {"source", probe.source}},
        probe.source);
  }
}

void WormDriver::send_trigger(std::size_t target, const Exchanges& trigger, Json fields,
                              std::optional<std::size_t> source) {
  if (is_stopped_ || is_infected_[target]) return;
  context_.record.add_host_event(target, "trigger_sent", std::move(fields));
  const auto handle_result = [this, target,
                              sent_time = get_unix_time()](const SessionResult& result) {
    if (has_marker_reply(result.replies) || context_.fleet.has_marker_run(target))
      infect_host(target, sent_time);
  };
  context_.send_trigger(target, trigger, handle_result, source);
}

void WormDriver::infect_host(std::size_t host, UnixTime sent_time) {
  if (is_infected_[host]) return;
  is_infected_[host] = true;
  if (!context_.plan.is_local(host)) return;
  context_.record.add_host_event(host, "host_infected", {{"sent_unix_ns", sent_time.count()}});
  context_.fleet.turn_hostile(host);
}

}  // namespace tocsin::drill
