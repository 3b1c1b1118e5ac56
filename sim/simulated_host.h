#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "overlay/node.h"
#include "sim/hostile/adversary.h"
#include "sim/service_model.h"
#include "sim/simulated_network.h"

namespace tocsin::sim {

// The rosters that the operator has signed, by their encoding.
using SignedRosters = std::map<Bytes, std::shared_ptr<const overlay::Membership>>;

// One host: the production overlay::Node, with models of its verifier, filters, guard and disk.
// Apart from handle_event(), its functions are for use between runs of the World.
class SimulatedHost : private overlay::HostEnvironment {
 public:
  // `rosters` must outlive the host, which starts with its first entry.
  SimulatedHost(World& world, const SignedRosters& rosters, HostIndex index, Build build,
                std::shared_ptr<const hostile::AttackInputs> attack_inputs);

  void handle_event(Event event);

  // Starts the agent after `delay`, with the filters that were saved.
  void start_agent(Duration delay = {});
  void kill_agent() { stop_agent(true); }
  void cut_power() { stop_agent(false); }
  void pause_host(Duration duration) { resume_time_ = world_.get_time() + duration; }
  // These two require a stopped agent.
  void erase_disk() {
    proofs_.clear();
    saved_committee_.clear();
  }
  void store_proof(const Exploit& exploit) {
    store_proof(exploit, encode_alert(make_exploit_alert(exploit)));
  }
  void store_proof(const Exploit& exploit, const Bytes& encoded_alert);

  // Makes every check inconclusive for `duration`.
  void break_replicas(Duration duration) { replica_repair_time_ = world_.get_time() + duration; }
  // Likewise, and reports a sandbox failure meanwhile.
  void break_sandbox(Duration duration) {
    break_replicas(duration);
    sandbox_repair_time_ = replica_repair_time_;
  }
  // Adds `delay` to each check, and makes the attempts before `first_attempt_index` inconclusive.
  void slow_down_checks(Duration delay, std::uint32_t first_attempt_index = 0) {
    check_delay_ = delay;
    first_attempt_index_ = first_attempt_index;
  }
  // While true, the replicas refute every alert.
  void set_replica_misconfiguration(bool is_misconfigured);
  void set_summary(Bytes summary) { summary_ = std::move(summary); }
  void set_build(Build build);
  void install_roster(const Bytes& encoding);
  // Requires a stopped agent, or an event of this host outside a call of its Node.
  void switch_roster(SignedRosters::const_iterator roster);
  // For a DocumentStore, which the Node calls.
  void schedule_roster(SignedRosters::const_iterator roster);
  [[nodiscard]] TimePoint get_time() const { return network_.get_time(); }
  // For each later start of the agent.
  void set_document_store(overlay::DocumentStore& store) { document_store_ = &store; }
  void issue_directive(ByteView encoding) {
    network_.set_time(world_.get_time());
    offer_directive(encoding);
  }
  // Takes any bytes for a valid directive.
  bool offer_directive(ByteView encoding) override;
  [[nodiscard]] std::size_t get_directive_count() const { return directives_.size(); }
  void turn_hostile(hostile::Behaviour behaviour);
  // Sends an exploit that the detector catches, unless the guard stops it.
  void send_trigger(const Exploit& exploit, std::size_t session_bytes = kDefaultSessionBytes);
  // Requires a running agent.
  [[nodiscard]] overlay::Node& get_node();

  [[nodiscard]] HostIndex get_index() const { return index_; }
  [[nodiscard]] Build get_build() const { return build_; }
  [[nodiscard]] bool is_honest() const { return is_honest_; }
  [[nodiscard]] bool is_running() const { return node_ != nullptr; }
  [[nodiscard]] bool is_serving() const { return world_.get_time() < lease_deadline_; }
  // When the filter was saved and enforced, or kNever.
  [[nodiscard]] TimePoint get_protection_time(std::uint32_t bug_index = 0) const;
  // Once the build has a filter, the guard blocks or screens every exploit.
  [[nodiscard]] bool has_filter(std::optional<std::uint32_t> bug_index = std::nullopt) const;
  // The filters that were enforced at the instant that the gate last opened.
  [[nodiscard]] std::size_t get_last_opening_filter_count() const { return opening_filter_count_; }
  // The fewest bugs that had an enforced filter at any opening since the agent started.
  [[nodiscard]] std::size_t get_min_opening_bug_count() const { return min_opening_bug_count_; }
  struct Opening {
    TimePoint time;
    std::set<std::uint32_t> bug_indexes;  // With an enforced filter at that instant.
  };
  // Every opening of the gate, across restarts.
  [[nodiscard]] const std::vector<Opening>& get_openings() const { return openings_; }
  [[nodiscard]] std::uint64_t get_roster_version() const { return roster_->second->get_version(); }
  [[nodiscard]] Duration get_agent_cpu_time() const { return network_.get_agent_cpu_time(); }
  [[nodiscard]] const auto& get_datagram_counts() const { return network_.get_datagram_counts(); }
  [[nodiscard]] std::size_t get_valid_check_count() const { return valid_check_count_; }
  // Requires a running agent.
  [[nodiscard]] overlay::NodeStatus get_status() const {
    return node_->get_status(world_.get_time());
  }

  // Stops counting when the host turns hostile. Requires a running agent.
  [[nodiscard]] overlay::Counters get_honest_counters() const {
    return is_honest_ ? get_status().counters : final_honest_counters_;
  }

 private:
  struct Proof {
    Exploit exploit;
    Build build;
    Bytes encoded_alert;
    bool is_enforced = false;
    TimePoint save_time = kNever;
  };

  void start_check(overlay::CheckId check_id, const AlertId& alert_id, const Alert& alert,
                   CheckAttempt attempt) override;
  bool has_sandbox_failure(std::string_view /*service*/) override {
    return network_.get_time() < sandbox_repair_time_;
  }
  overlay::Coverage get_coverage(const Alert& alert) override;
  std::optional<Bytes> load_alert(const AlertId& alert_id) override;
  void set_lease_deadline(TimePoint deadline) override;
  ByteView get_roster_encoding() override { return roster_->first; }
  void offer_roster(Bytes encoding) override;
  void save_committee(ByteView encoding) override { saved_committee_ = encoding; }
  Bytes load_committee() override { return saved_committee_; }
  // Without a summary it is the host's index, padded with 16 spaces for each unit of it.
  Bytes get_self_report(std::size_t max_bytes, overlay::ReportDetail /*detail*/) override {
    if (summary_) return summary_->substr(0, max_bytes);
    return (std::to_string(index_) + Bytes(std::size_t{16} * index_, ' ')).substr(0, max_bytes);
  }
  bool is_authorised_querier(HostIndex host) override { return host == 0; }

  // On a shared machine, events wait until the agent's thread has a core and has done earlier work.
  void schedule_agent(Machine& machine, Event event);
  void dispatch_event(const Event& event);
  void create_node();
  void stop_agent(bool has_power);
  void notify_node(const SimulatedNetwork::Notification& notification, ByteView message);
  void derive_filter(const Exploit& exploit, Bytes encoded_alert);
  // Runs `task` after `cost` of CPU time and then `delay`, unless the agent stops first.
  void schedule_task(Duration cost, Duration delay, std::function<void()> task);
  [[nodiscard]] std::vector<overlay::ServiceBuild> list_services() const;
  [[nodiscard]] overlay::HostId get_host_id() const;

  World& world_;
  const SignedRosters& rosters_;
  SignedRosters::const_iterator roster_;
  overlay::DocumentStore* document_store_ = nullptr;
  HostIndex index_;
  Build build_;
  overlay::RandomGenerator random_;
  SimulatedNetwork network_;
  hostile::Adversary adversary_;  // Transparent until the host turns hostile.
  std::unique_ptr<overlay::Node> node_;

  bool is_honest_ = true;
  overlay::Counters final_honest_counters_;
  bool has_power_ = true;
  TimePoint resume_time_;
  TimePoint replica_repair_time_;
  TimePoint sandbox_repair_time_;
  Duration check_delay_{};
  std::uint32_t first_attempt_index_ = 0;
  bool is_misconfigured_ = false;
  TimePoint lease_deadline_;
  std::size_t min_opening_bug_count_ = SIZE_MAX;
  std::size_t opening_filter_count_ = 0;
  std::vector<Opening> openings_;
  bool is_analysing_ = false;
  std::set<Bytes, std::greater<>> directives_;
  std::multimap<AlertId, Proof> proofs_;
  Bytes saved_committee_;
  std::optional<Bytes> summary_;
  std::map<std::uint64_t, std::function<void()>> tasks_;
  std::uint64_t last_task_id_ = 0;
  std::vector<Event> pending_events_;
  bool is_agent_scheduled_ = false;  // An AgentRun event is outstanding.
  std::size_t valid_check_count_ = 0;
};

}  // namespace tocsin::sim
