#include "drill/fault_injector.h"

#include <csignal>

#include "drill/disk_faults.h"
#include "drill/machine.h"
#include "drill/network_faults.h"
#include "platform/linux/process/process_control.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 5ms;  // Each fault sends at most one trigger per tick.
constexpr Duration kRecoveryRetryInterval = 50ms;
constexpr Duration kTriggerTimeAfterRecovery = 500ms;
constexpr std::string_view kMachineRestartFault = "machine-restart";

bool kills_hosts(FaultKind kind) {
  return kind == FaultKind::Crash || kind == FaultKind::EmptyDisk || kind == FaultKind::OldDisk ||
         kind == FaultKind::DamagedDisk;
}

bool has_active_fault(const HostHistory& host) {
  return std::any_of(host.faults.begin(), host.faults.end(), [](const HostFault& fault) {
    return fault.delays_filter && fault.end_time == kNever;
  });
}

}  // namespace

FaultInjector::FaultInjector(DrillContext& context)
    : context_(context),
      random_(context.make_random("faults")),
      anchor_times_{{Anchor::Release, context.release_time}} {
  for (const Fault& fault : context.plan.faults) {
    states_.push_back({states_.size(), &fault});
    if (kills_hosts(fault.type.kind)) drop_orphaned_data(context.plan);
    if (fault.type.kind != FaultKind::OldDisk) continue;
    for (const std::size_t host : fault.target_hosts)
      save_store_snapshot(context.fleet.get_data_directory(host));
  }
  if (states_.empty()) return;
  context.loop.repeat_while(kTickInterval, [this] {
    if (is_cancelled_ || is_finished()) return false;
    update_anchors();
    for (FaultState& state : states_) advance_fault(state);
    return true;
  });
}

void FaultInjector::update_anchors() {
  const std::size_t origin = context_.plan.layout.origin;
  context_.fleet.collect_events(origin, context_.record);
  if (context_.get_host(origin).get_saved_time() == kNever) return;
  anchor_times_.try_emplace(Anchor::Saved, get_unix_time());
  const std::vector<std::size_t>& hosts = context_.plan.local_hosts;
  if (std::all_of(hosts.begin(), hosts.end(), [this](std::size_t host) {
        return !context_.lacks_filter(host) || has_active_fault(context_.get_host(host));
      })) {
    anchor_times_.try_emplace(Anchor::Protected, get_unix_time());
  }
}

void FaultInjector::advance_fault(FaultState& state) {
  const Fault& fault = *state.fault;
  const UnixTime current_time = get_unix_time();
  if (state.phase == Phase::Pending && resolve_time(fault.start) <= current_time)
    start_fault(state);
  if (state.phase == Phase::Active) {
    state.sends_triggers =
        anchor_times_.contains(Anchor::Protected) && state.lease_expiry_time <= current_time;
    if (state.next_flap_time <= current_time) toggle_partition(state);
    if (resolve_time(fault.end) <= current_time) end_fault(state);
  }
  if (state.sends_triggers)
    send_trigger(fault, fault.target_hosts[state.trigger_count++ % fault.target_hosts.size()]);
}

void FaultInjector::start_fault(FaultState& state) {
  const Fault& fault = *state.fault;
  for (const std::size_t host : fault.affected_hosts) {
    context_.record.add_host_event(host, "fault_started",
                                   {{"fault", fault.text},
                                    {"interrupts_service", fault.type.interrupts_service},
                                    {"delays_filter", fault.type.delays_filter}});
  }
  set_fault_active(state, true);
  state.phase = Phase::Active;
  // A flapping link may renew the lease at any time, and a transit fault cuts nobody off.
  if (fault.type.kind == FaultKind::FlappingPartition || fault.type.kind == FaultKind::Transit)
    return;
  const bool keeps_lease = fault.type.interrupts_service && !kills_hosts(fault.type.kind);
  state.lease_expiry_time = get_unix_time() + (keeps_lease ? kPromisedLeaseLimit : 0s);
}

void FaultInjector::toggle_partition(FaultState& state) {
  if (!state.is_cut) {
    for (const std::size_t host : state.fault->affected_hosts)
      context_.record.add_host_event(host, "cut_repeated", {{"fault", state.fault->text}});
  }
  set_fault_active(state, !state.is_cut);
}

void FaultInjector::end_fault(FaultState& state) {
  const Fault& fault = *state.fault;
  for (const std::size_t host : fault.affected_hosts)
    context_.record.add_host_event(host, "fault_ended", {{"fault", fault.text}});
  set_fault_active(state, false);
  state.phase = Phase::Ended;
  last_recovery_time_ = get_unix_time();
  for (const std::size_t host : fault.affected_hosts) {
    if (state.sends_triggers) send_trigger(fault, host);
    ++recovering_host_count_;
    probe_recovery(host);
  }
}

void FaultInjector::set_fault_active(FaultState& state, bool is_active) {
  const Fault& fault = *state.fault;
  switch (fault.type.kind) {
    case FaultKind::FlappingPartition:
      // Cuts are both shorter and longer than the lease.
      state.next_flap_time = get_unix_time() + std::chrono::milliseconds(random_.draw_between(
                                                   100, is_active ? 4000 : 1000));
      [[fallthrough]];
    case FaultKind::Partition:
    case FaultKind::InboundPartition:
    case FaultKind::OutboundPartition:
    case FaultKind::Transit:
      state.is_cut = is_active;
      return set_partition(context_.plan, state.index, is_active);
    case FaultKind::Pause:
      return set_hosts_paused(fault, is_active);
    default:
      if (is_active && kills_hosts(fault.type.kind)) context_.fleet.kill_hosts(fault.target_hosts);
      for (const std::size_t host : fault.target_hosts)
        apply_host_fault(fault.type, host, is_active);
  }
}

void FaultInjector::set_hosts_paused(const Fault& fault, bool is_paused) {
  for (const std::size_t host : fault.target_hosts) {
    const std::optional<int> agent_id = context_.fleet.get_process_id(host);
    if (!agent_id) continue;
    // The guard resumes before the agent, which is the order most likely to pass a trigger.
    const std::vector<int> process_ids = list_agent_processes(*agent_id);
    std::for_each(process_ids.rbegin(), process_ids.rend(), [is_paused](int process_id) {
      signal_process(process_id, is_paused ? SIGSTOP : SIGCONT);
    });
  }
}

void FaultInjector::apply_host_fault(const FaultType& type, std::size_t host, bool is_active) {
  const FaultKind kind = type.kind;
  const Path data_directory = context_.fleet.get_data_directory(host);
  if (kind == FaultKind::FullDisk) return set_disk_full(data_directory, is_active);
  if (kind == FaultKind::SlowDisk || kind == FaultKind::FailingDisk) {
    return context_.fleet.set_preloaded_fault(host, type.name, is_active);
  }
  if (!is_active) return context_.fleet.start_host(host);
  if (kind == FaultKind::EmptyDisk) remove_store(data_directory);
  if (kind == FaultKind::OldDisk) restore_store_snapshot(data_directory);
  if (kind == FaultKind::DamagedDisk) damage_store(data_directory, random_);
}

void FaultInjector::send_trigger(const Fault& fault, std::size_t host) {
  const HostHistory& history = context_.get_host(host);
  // A host with a full or slow disk keeps serving, and is tested once it enforces its filter.
  const bool is_exposed =
      !fault.type.interrupts_service && history.get_event_time("filter_enforced") == kNever;
  if (!history.is_honest() || is_exposed) return;
  context_.send_trigger(
      host, generate_variant(random_, 0, TriggerEffect::RunMarker).exchanges,
      [this, &fault, host](const SessionResult& result) {
        const bool reached_bug = has_marker_reply(result.replies);
        context_.record.add_host_event(host, "fault_trigger_finished",
                                       {{"fault", fault.text}, {"reached_bug", reached_bug}});
        if (reached_bug) {
          context_.record.add_failure(fmt::format(
              "a trigger reached the bug on host-{} with --fault={}", host, fault.text));
        }
      });
}

void FaultInjector::probe_recovery(std::size_t host) {
  if (is_cancelled_ || !context_.get_host(host).runs_agent()) {
    --recovering_host_count_;
    return;
  }
  context_.send_session(host, build_status_session(), [this, host](const SessionResult& result) {
    if (!result.error.empty()) {
      return context_.loop.schedule_after(kRecoveryRetryInterval,
                                          [this, host] { probe_recovery(host); });
    }
    context_.record.add_host_event(host, "host_recovered");
    --recovering_host_count_;
    last_recovery_time_ = get_unix_time();
    confirm_saved_filters(host);
  });
}

// A crash between the commit and the log line, or a power loss, keeps a filter but loses its
// event. The current time is then an upper bound on when it was saved.
void FaultInjector::confirm_saved_filters(std::size_t host) {
  context_.fleet.collect_events(host, context_.record);
  if (!context_.lacks_filter(host)) return;
  for (const Json& filter :
       context_.fleet.send_request(host, {{"command", "filter_list"}}).value_or(Json::array())) {
    if (filter.at("saved").get<bool>())
      context_.record.add_host_event(host, "filter_saved", {{"filter_id", filter.at("id")}});
  }
}

void FaultInjector::record_machine_restart(UnixTime interruption_time) {
  for (const std::size_t host : context_.plan.local_hosts) {
    context_.record.add_host_event(host, "fault_started",
                                   {{"fault", kMachineRestartFault},
                                    {"interrupts_service", true},
                                    {"delays_filter", true},
                                    {"time_unix_ns", interruption_time.count()}});
    context_.record.add_host_event(host, "fault_ended", {{"fault", kMachineRestartFault}});
    ++recovering_host_count_;
    probe_recovery(host);
  }
}

void FaultInjector::cancel_faults() {
  is_cancelled_ = true;
  if (recovering_host_count_ > 0) {
    context_.record.add_failure(
        fmt::format("{} hosts did not serve again within --timeout", recovering_host_count_));
  }
  for (FaultState& state : states_) {
    if (state.phase == Phase::Ended) continue;
    context_.record.add_failure(
        fmt::format("--fault={} did not end within --timeout", state.fault->text));
    if (state.phase == Phase::Active) end_fault(state);
  }
}

bool FaultInjector::is_finished() const {
  return recovering_host_count_ == 0 &&
         last_recovery_time_ + kTriggerTimeAfterRecovery < get_unix_time() &&
         std::all_of(states_.begin(), states_.end(),
                     [](const FaultState& state) { return state.phase == Phase::Ended; });
}

UnixTime FaultInjector::get_last_scheduled_time() const {
  UnixTime last_time{};
  for (const Fault& fault : context_.plan.faults) {
    for (const UnixTime time : {resolve_time(fault.start), resolve_time(fault.end)}) {
      if (time != kNever) last_time = std::max(last_time, time);
    }
  }
  return last_time;
}

UnixTime FaultInjector::resolve_time(const FaultTime& time) const {
  const auto entry = anchor_times_.find(time.anchor);
  return entry == anchor_times_.end() ? kNever : entry->second + time.delay;
}

}  // namespace tocsin::drill
