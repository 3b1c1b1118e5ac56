#include "sim/simulated_host.h"

#include <utility>

namespace tocsin::sim {

SimulatedHost::SimulatedHost(World& world, const SignedRosters& rosters, HostIndex index,
                             Build build,
                             std::shared_ptr<const hostile::AttackInputs> attack_inputs)
    : world_(world),
      rosters_(rosters),
      roster_(rosters.begin()),
      index_(index),
      build_(build),
      random_(overlay::mix_bits(world.get_settings().seed) + index),
      network_(world, index),
      adversary_(std::move(attack_inputs), random_.draw_integer(), network_) {
  network_.close_all_links(false);
}

void SimulatedHost::handle_event(Event event) {
  if (!has_power_ && event.type != EventType::AgentRun) return;
  if (event.time < resume_time_) {
    event.time = resume_time_;
    world_.post_event(index_, std::move(event));
    return;
  }
  network_.set_time(event.time);
  if (Machine* machine = world_.find_shared_machine(index_)) {
    schedule_agent(*machine, std::move(event));
  } else {
    dispatch_event(event);
  }
}

void SimulatedHost::schedule_agent(Machine& machine, Event event) {
  const TimePoint time = event.time;
  if (event.type != EventType::AgentRun) {
    pending_events_.push_back(std::move(event));
    if (std::exchange(is_agent_scheduled_, true)) return;
    if (const Duration delay = machine.draw_wakeup_delay(random_); delay > Duration::zero()) {
      return world_.post_event(index_, {time + delay, EventType::AgentRun, index_});
    }
  }
  const Duration initial_cpu_time = get_agent_cpu_time();
  for (const Event& pending_event : pending_events_) dispatch_event(pending_event);
  pending_events_.clear();
  is_agent_scheduled_ = get_agent_cpu_time() > initial_cpu_time;
  if (is_agent_scheduled_) {
    machine.start_job(get_agent_cpu_time() - initial_cpu_time, {time, EventType::AgentRun, index_});
  }
}

void SimulatedHost::dispatch_event(const Event& event) {
  if (event.type != EventType::Task) {
    notify_node(network_.handle_event(event), event.payload);
  } else if (const auto task = tasks_.extract(event.identifier)) {
    task.mapped()();
  }
}

void SimulatedHost::start_agent(Duration delay) {
  network_.set_time(world_.get_time());
  has_power_ = true;
  schedule_task({}, delay, [this] { create_node(); });
}

void SimulatedHost::store_proof(const Exploit& exploit, const Bytes& encoded_alert) {
  proofs_.emplace(compute_alert_id(encoded_alert),
                  Proof{exploit, build_, encoded_alert, true, world_.get_time()});
}

void SimulatedHost::set_build(Build build) {
  build_ = build;
  if (is_running()) get_node().set_services(list_services(), world_.get_time());
}

void SimulatedHost::set_replica_misconfiguration(bool is_misconfigured) {
  is_misconfigured_ = is_misconfigured;
  if (is_running()) get_node().handle_replica_change(world_.get_time());
}

void SimulatedHost::install_roster(const Bytes& encoding) {
  network_.set_time(world_.get_time());
  switch_roster(rosters_.find(encoding));
}

void SimulatedHost::turn_hostile(hostile::Behaviour behaviour) {
  network_.set_time(world_.get_time());
  if (is_running()) final_honest_counters_ = get_honest_counters();
  is_honest_ = false;
  network_.mark_as_hostile();
  if (behaviour == hostile::Behaviour::Trickle) network_.start_trickling();
  adversary_.activate(behaviour, network_.get_time());
}

void SimulatedHost::send_trigger(const Exploit& exploit, std::size_t session_bytes) {
  if (!is_running() || is_analysing_ || !exploit.triggers_build(build_)) return;
  network_.set_time(world_.get_time());
  const CostModel& costs = world_.get_settings().costs;
  const bool is_stopped = has_filter(exploit.bug_index);
  // Restarts, and a screening that stops the variant, matter only for the CPU time that they take.
  if (world_.find_shared_machine(index_) != nullptr) {
    schedule_task(costs.restart + (is_stopped ? costs.detection : Duration()), {}, [] {});
  }
  if (is_stopped) return;
  // Screening proves a bug that has no filter yet, as the crash monitor does.
  is_analysing_ = true;
  schedule_task(costs.detection, {}, [this, exploit, session_bytes] {
    is_analysing_ = false;
    if (has_filter(exploit.bug_index)) return;
    const Bytes encoded_alert = encode_alert(make_exploit_alert(exploit, session_bytes));
    derive_filter(exploit, encoded_alert);
    node_->publish_alert(make_claim(build_, exploit.bug_index), encoded_alert, network_.get_time());
  });
}

overlay::Node& SimulatedHost::get_node() {
  network_.set_time(world_.get_time());
  return *node_;
}

TimePoint SimulatedHost::get_protection_time(std::uint32_t bug_index) const {
  TimePoint time = kNever;
  for (const auto& [alert_id, proof] : proofs_) {
    if (proof.build == build_ && proof.exploit.bug_index == bug_index) {
      time = std::min(time, proof.save_time);
    }
  }
  return time;
}

bool SimulatedHost::has_filter(std::optional<std::uint32_t> bug_index) const {
  return std::any_of(proofs_.begin(), proofs_.end(), [&](const auto& entry) {
    const Proof& proof = entry.second;
    return proof.is_enforced && proof.build == build_ &&
           (!bug_index || proof.exploit.bug_index == bug_index);
  });
}

void SimulatedHost::start_check(overlay::CheckId check_id, const AlertId& /*alert_id*/,
                                const Alert& alert, CheckAttempt attempt) {
  const CostModel& costs = world_.get_settings().costs;
  const auto exploit = parse_exploit(alert);
  if (exploit) ++valid_check_count_;
  Duration cost = costs.check;
  if (is_hanging(alert)) {
    cost +=
        costs.check_timeouts[std::min<std::size_t>(attempt.index, costs.check_timeouts.size() - 1)];
  } else if (!exploit) {
    cost += costs.refutation;
  }
  // A retry with few senders runs at idle priority, so it delays no other work.
  const Duration idle_cost = attempt.index > 0 && !attempt.has_many_senders ? cost : Duration();
  schedule_task(
      cost - idle_cost, costs.check_padding + check_delay_ + idle_cost,
      [this, check_id, alert, exploit, attempt] {
        if (network_.get_time() < replica_repair_time_ || attempt.index < first_attempt_index_) {
          node_->handle_check_result(check_id, Verdict::Inconclusive, {}, network_.get_time());
        } else if (exploit && exploit->triggers_build(build_) && !is_misconfigured_) {
          derive_filter(*exploit, encode_alert(alert));
          node_->handle_check_result(check_id, Verdict::Verified,
                                     make_claim(build_, exploit->bug_index).bug_id,
                                     network_.get_time());
        } else {
          node_->handle_check_result(check_id,
                                     is_hanging(alert) ? Verdict::Inconclusive : Verdict::Refuted,
                                     {}, network_.get_time());
        }
      });
}

overlay::Coverage SimulatedHost::get_coverage(const Alert& alert) {
  const auto exploit = parse_exploit(alert);
  auto coverage = overlay::Coverage::None;
  for (const auto& [alert_id, proof] : proofs_) {
    if (!proof.is_enforced || proof.build != build_) continue;
    if (exploit && exploit->triggers_build(build_) && exploit->shares_path(proof.exploit)) {
      return overlay::Coverage::Blocked;
    }
    coverage = overlay::Coverage::Screened;
  }
  return coverage;
}

std::optional<Bytes> SimulatedHost::load_alert(const AlertId& alert_id) {
  const auto found = proofs_.find(alert_id);
  if (found == proofs_.end()) return std::nullopt;
  return found->second.encoded_alert;
}

void SimulatedHost::set_lease_deadline(TimePoint deadline) {
  if (std::exchange(lease_deadline_, deadline) > network_.get_time()) return;
  opening_filter_count_ = std::count_if(proofs_.begin(), proofs_.end(), [&](const auto& entry) {
    return entry.second.is_enforced && entry.second.build == build_;
  });
  std::set<std::uint32_t> bug_indexes;
  for (const auto& [alert_id, proof] : proofs_) {
    if (proof.is_enforced && proof.build == build_) bug_indexes.insert(proof.exploit.bug_index);
  }
  min_opening_bug_count_ = std::min(min_opening_bug_count_, bug_indexes.size());
  if (deadline > network_.get_time())
    openings_.push_back({network_.get_time(), std::move(bug_indexes)});
}

void SimulatedHost::offer_roster(Bytes encoding) { schedule_roster(rosters_.find(encoding)); }

void SimulatedHost::schedule_roster(SignedRosters::const_iterator roster) {
  schedule_task({}, {}, [this, roster] { switch_roster(roster); });
}

bool SimulatedHost::offer_directive(ByteView encoding) {
  if (!directives_.emplace(encoding).second) return true;
  schedule_task({}, {}, [this] {
    node_->set_directives({directives_.begin(), directives_.end()}, network_.get_time());
  });
  return true;
}

void SimulatedHost::create_node() {
  directives_.clear();
  min_opening_bug_count_ = SIZE_MAX;
  const auto& membership = roster_->second;
  network_.set_membership(membership);
  node_ = std::make_unique<overlay::Node>(
      world_.get_settings().overlay, membership, membership->find_host(get_host_id()).value(),
      random_.draw_integer(), adversary_, static_cast<overlay::HostEnvironment&>(*this));
  std::vector<overlay::VerifiedAlert> stored_alerts;
  for (const auto& [alert_id, proof] : proofs_) {
    stored_alerts.push_back({alert_id, make_claim(proof.build, proof.exploit.bug_index)});
  }
  node_->start(list_services(), stored_alerts, network_.get_time());
  if (document_store_ != nullptr)
    node_->announce_documents(*document_store_, false, network_.get_time());
}

void SimulatedHost::stop_agent(bool has_power) {
  network_.set_time(world_.get_time());
  network_.close_all_links(has_power);
  has_power_ = has_power;
  node_.reset();
  tasks_.clear();
  pending_events_.clear();
  lease_deadline_ = {};
  is_analysing_ = false;
  std::erase_if(proofs_, [](const auto& entry) { return entry.second.save_time == kNever; });
}

void SimulatedHost::notify_node(const SimulatedNetwork::Notification& notification,
                                ByteView message) {
  const TimePoint time = network_.get_time();
  if (notification.is_disconnected) adversary_.handle_disconnected(*node_, notification.peer, time);
  if (notification.is_connected) adversary_.handle_connected(*node_, notification.peer, time);
  if (notification.has_message) adversary_.handle_message(*node_, notification.peer, message, time);
  if (const auto security = notification.datagram_security) {
    const bool is_sealed = security == DatagramSecurity::Sealed;
    adversary_.handle_datagram(*node_, is_sealed ? std::optional(notification.peer) : std::nullopt,
                               message, time);
  }
  if (notification.is_timer_due) adversary_.handle_timer(*node_, time);
}

void SimulatedHost::switch_roster(SignedRosters::const_iterator roster) {
  if (roster == rosters_.end() || roster->first <= roster_->first) return;
  const auto self = roster->second->find_host(get_host_id());
  if (!self) return;
  roster_ = roster;
  if (!is_running()) return;
  network_.set_membership(roster->second);
  node_->set_membership(roster->second, *self, network_.list_connected_peers(),
                        network_.get_time());
}

void SimulatedHost::derive_filter(const Exploit& exploit, Bytes encoded_alert) {
  const AlertId alert_id = compute_alert_id(encoded_alert);
  Proof& proof =
      proofs_.emplace(alert_id, Proof{exploit, build_, std::move(encoded_alert)})->second;
  schedule_task(world_.get_settings().costs.derivation, {}, [this, &proof] {
    proof.is_enforced = true;
    node_->handle_filter_enforced(make_claim(proof.build, proof.exploit.bug_index),
                                  network_.get_time());
    schedule_task(world_.get_settings().costs.installation, world_.get_settings().costs.fsync,
                  [this, &proof] { proof.save_time = network_.get_time(); });
  });
}

void SimulatedHost::schedule_task(Duration cost, Duration delay, std::function<void()> task) {
  Event completion{network_.get_time(), EventType::Task, index_, index_, ++last_task_id_};
  Machine* machine = world_.find_shared_machine(index_);
  if (machine == nullptr || cost == Duration::zero()) {
    tasks_[last_task_id_] = std::move(task);
    completion.time += cost + delay;
    return world_.post_event(index_, std::move(completion));
  }
  if (delay > Duration::zero()) {
    task = [this, delay, task = std::move(task)] { schedule_task({}, delay, task); };
  }
  tasks_[last_task_id_] = std::move(task);
  machine->start_job(cost, std::move(completion));
}

std::vector<overlay::ServiceBuild> SimulatedHost::list_services() const {
  if (build_ == Build::Absent) return {};
  return {make_service_build(build_)};
}

overlay::HostId SimulatedHost::get_host_id() const {
  return world_.get_membership()->get_member(index_).host_id;
}

}  // namespace tocsin::sim
