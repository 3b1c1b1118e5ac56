#pragma once

#include <asio/steady_timer.hpp>
#include <map>
#include <memory>

#include "agent/fleet_queries.h"
#include "agent/fleet_tester.h"
#include "agent/host_directives.h"
#include "agent/incident_history.h"
#include "agent/overlay_network.h"
#include "agent/protected_service.h"
#include "agent/service_renames.h"
#include "config/config.h"

namespace tocsin {

struct EnrolmentContext;
class HostEnrolment;
class HostPolicy;

// One host: connects the overlay to the store, the guard and the protected services.
// Not thread-safe. The event loop must not run after the Agent is destroyed.
class Agent final : private overlay::HostEnvironment {
 public:
  using CompletionHandler = std::function<void(const Result<>&)>;
  using ServiceMap = std::map<std::string, std::unique_ptr<ProtectedService>, std::less<>>;

  Agent(asio::io_context& io_context, Config config, HostIdentity identity,
        std::unique_ptr<Store> store);
  ~Agent() override;

  // Joins the overlay. `handler` reports whether the services' ports and supervisors started.
  [[nodiscard]] Result<> start(CompletionHandler handler);

  // Reads the configuration and roster files again. After an error the old configuration stays.
  // With is_roster_only it also stays, unless the operator key has changed.
  void reload_config(const CompletionHandler& handler, bool is_roster_only = false);
  // Reports why the loader would refuse a new or changed service of `config`. Changes nothing.
  void check_attachments(const Config& config, CompletionHandler handler);
  // The later of this and a directive's deadline opens the service's gate.
  void set_local_gate_deadline(const std::string& service, TimePoint deadline);

  // Applies and spreads a signed directive. Returns whether it is new.
  [[nodiscard]] Result<bool> add_directive(ByteView encoding) {
    return directives_.add_directive(encoding);
  }

  [[nodiscard]] const HostDirectives& get_directives() const { return directives_; }
  [[nodiscard]] HostDirectives& get_directives() { return directives_; }
  [[nodiscard]] const FleetTester& get_fleet_tester() const { return fleet_tester_; }
  [[nodiscard]] FleetTester& get_fleet_tester() { return fleet_tester_; }
  bool is_authorised_querier(HostIndex host) override;
  [[nodiscard]] const BackgroundWriter& get_writer() const { return writer_; }
  [[nodiscard]] const IncidentHistory& get_incidents() const { return incidents_; }
  [[nodiscard]] IncidentHistory& get_incidents() { return incidents_; }
  [[nodiscard]] FleetQueries& get_fleet_queries() { return fleet_queries_; }
  [[nodiscard]] HostEnrolment& get_enrolment() const { return *enrolment_; }
  [[nodiscard]] HostPolicy& get_policy() const { return *policy_; }
  // With what the policy and directives impose.
  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] const HostContext& get_context() const { return context_; }
  [[nodiscard]] const OverlayNetwork& get_network() const { return network_; }
  [[nodiscard]] const ServiceMap& get_services() const { return services_; }
  [[nodiscard]] ProtectedService* find_service(std::string_view name) const;
  // Up to 5 s old. A peer's fleet query cannot wait for the guard.
  [[nodiscard]] GuardServiceStatus get_recent_guard_status(std::string_view service) const;
  // Why the last reload was refused; empty if it succeeded.
  [[nodiscard]] const std::string& get_reload_error() const { return reload_error_; }
  // Why the guard did not answer the latest poll.
  [[nodiscard]] const std::string& get_guard_error() const { return guard_error_; }
  // Set while peers have a newer roster that another operator key has signed.
  [[nodiscard]] const std::string& get_roster_error() const { return roster_error_; }
  // Why the peer port of the newest roster is not open yet.
  [[nodiscard]] const std::string& get_listen_error() const { return listen_error_; }

 private:
  void start_check(overlay::CheckId check_id, const AlertId& alert_id, const Alert& alert,
                   CheckAttempt attempt) override;
  bool has_sandbox_failure(std::string_view name) override;
  overlay::Coverage get_coverage(const Alert& alert) override;
  std::optional<Bytes> load_alert(const AlertId& alert_id) override;
  void set_lease_deadline(TimePoint deadline) override;
  void set_closed_services(std::vector<std::string> names) override {
    closed_services_ = std::move(names);
  }
  ByteView get_roster_encoding() override;
  void offer_roster(Bytes encoding) override;
  void save_committee(ByteView encoding) override;
  Bytes load_committee() override;
  // These two are in verdict_requests.cpp.
  std::vector<AlertId> list_refuted_alerts() override;
  bool awaits_stored_alerts(std::string_view name) override;
  bool offer_directive(ByteView encoding) override {
    return add_directive(encoding) && directives_.get_set().has_encoding(encoding);
  }
  bool offer_test_alert(ByteView encoding) override {
    return fleet_tester_.accept_alert(encoding).has_value();
  }
  Bytes get_self_report(std::size_t max_bytes, overlay::ReportDetail detail) override;

  GuardClient::Handlers make_guard_handlers();
  TransportHandlers make_transport_handlers();
  FilterCatalog& get_catalog(const std::string& service);
  void configure_services(Config config, CompletionHandler handler);
  Result<> replace_services();
  void send_service_names();
  void follow_service_renames();
  void record_filter_states(const std::string& service);
  void announce_builds(std::string_view extended_service = {});  // As in Node::set_services.
  void schedule_guard_poll();
  // These four are in directive_effects.cpp.
  [[nodiscard]] const Directive* find_directive(DirectiveKind kind, std::string_view service,
                                                std::string_view filter_id = {}) const;
  [[nodiscard]] Config impose_modes(Config config) const;
  void impose_filter_suspensions(const std::string& service, FilterCatalog& catalog);
  void apply_directives();
  // These are in roster_adoption.cpp.
  [[nodiscard]] Result<> start_enrolment();
  Result<> adopt_roster(std::shared_ptr<const Roster> roster);
  void follow_roster_address();
  Result<> accept_offered_roster(Bytes encoding);
  void record_lease_state(overlay::LeaseState state);

  Config config_;
  Config file_config_ = config_;
  std::size_t pending_configuration_count_ = 0;
  BackgroundWriter writer_;
  IncidentHistory incidents_;
  ServiceRenames renames_{config_.data_directory / "service-names", writer_};
  AsyncStore store_;
  AlertArchive archive_;
  EventLog events_;
  HostDirectives directives_;
  std::map<std::string, TimePoint> local_gate_deadlines_;  // Of `tocsin gate open`, by service.
  OverlayNetwork network_;
  GuardClient guard_;
  std::unique_ptr<ServiceAttacher> attacher_;
  overlay::Node node_;
  HostContext context_;
  FleetTester fleet_tester_{*this, writer_};
  FleetQueries fleet_queries_{*this};
  // A catalog stays after its service is removed, because pending handlers refer to it.
  std::map<std::string, FilterCatalog> catalogs_;
  ServiceMap services_;
  std::string reload_error_;
  std::string listen_error_;
  std::string guard_error_;
  std::string roster_error_;
  TimePoint lease_deadline_;
  std::vector<std::string> closed_services_;
  // The services with an announced build, and whether each has had a lease.
  std::map<std::string, bool> has_been_open_;
  bool is_lease_recorded_open_ = false;
  asio::steady_timer lease_timer_;
  asio::steady_timer guard_poll_timer_{lease_timer_.get_executor()};
  std::vector<GuardServiceStatus> guard_statuses_;
  std::unique_ptr<EnrolmentContext> enrolment_context_;
  std::unique_ptr<HostPolicy> policy_;
  std::unique_ptr<HostEnrolment> enrolment_;
};

}  // namespace tocsin
