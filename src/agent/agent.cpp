#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "agent/control_requests.h"
#include "agent/enrolment/host_enrolment.h"
#include "agent/policy/host_policy.h"
#include "agent/tls_history.h"
#include "config/file_checks.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "resources/host_resources.h"

namespace tocsin {
namespace {

// How long a starting agent waits for its first service before it dials its peers.
constexpr Duration kMaxDialDelay = std::chrono::seconds(1);
constexpr std::string_view kCommitteeFileName = "witnesses";

// Returns the newest roster.
Result<std::shared_ptr<const Roster>> check_reloaded_config(Config& config, const Config& current,
                                                            const PublicKey& current_key) {
  TOCSIN_ASSIGN_OR_RETURN(identity, check_config_files(config));
  const std::pair<std::string_view, bool> fixed_keys[] = {
      {"data_directory", config.data_directory == current.data_directory},
      {"key_file", identity.key.get_public_key() == current_key},
      {"listen", config.listen == current.listen},
      {"dscp", config.dscp == current.dscp},
      {"control_socket", config.control_socket == current.control_socket},
      {"guard_socket", config.guard_socket == current.guard_socket},
      {"loader_socket", config.loader_socket == current.loader_socket},
      {"overlay", config.overlay == current.overlay}};
  for (const auto& [key, is_unchanged] : fixed_keys) {
    if (!is_unchanged)
      return make_error("{}: a change of {} requires a restart", config.path.string(), key);
  }
  return identity.roster;
}

}  // namespace

Agent::Agent(asio::io_context& io_context, Config config, HostIdentity identity,
             std::unique_ptr<Store> store)
    : config_(std::move(config)),
      incidents_(io_context, config_.data_directory / "incidents", writer_),
      store_(io_context, std::move(store)),
      archive_(store_),
      events_(config_.data_directory / "events.jsonl",
              identity.roster->get_host(identity.index).name,
              [this](const Json& event) { incidents_.add_event(event); }),
      directives_(io_context, config_.data_directory / "directives", writer_, events_,
                  [this] { asio::post(context_.io_context, [this] { apply_directives(); }); }),
      network_(io_context, std::move(identity)),
      guard_(io_context, {.socket_path = config_.guard_socket.value_or(Path())},
             make_guard_handlers()),
      attacher_(ServiceAttacher::create(io_context, guard_, config_)),
      node_(config_.overlay, make_membership(*network_.get_identity().roster),
            network_.get_identity().index, generate_random_uint64(), network_, *this),
      context_{io_context, store_, archive_, events_, guard_, *attacher_, node_},
      lease_timer_(io_context) {}

Agent::~Agent() = default;

Result<> Agent::start(CompletionHandler handler) {
  TOCSIN_RETURN_IF_ERROR(start_enrolment());
  TOCSIN_RETURN_IF_ERROR(network_.start(
      make_transport_handlers(), [this] { node_.handle_timer(get_current_time()); }, config_.dscp));
  const RosterHost host = network_.get_identity().roster->get_host(network_.get_identity().index);
  TOCSIN_RETURN_IF_ERROR(incidents_.load_history(host.name, host.public_key.get_bytes()));
  TOCSIN_RETURN_IF_ERROR(directives_.load_directives(config_.operator_key));
  TOCSIN_RETURN_IF_ERROR(renames_.load_services());
  HostResources::get(context_.io_context).set_recovery_handler([this] {
    node_.handle_replica_change(get_current_time());
  });
  HostResources::get(context_.io_context).set_guard_limit_handler([this](std::uint64_t byte_count) {
    guard_.set_memory_limit(byte_count);
  });
  send_service_names();
  configure_services(file_config_, std::move(handler));

  TOCSIN_ASSIGN_OR_RETURN(entries, archive_.list_entries());
  std::vector<overlay::VerifiedAlert> stored_alerts;
  stored_alerts.reserve(entries.size());
  std::map<std::string, BuildId> latest_builds;
  for (const AlertLogEntry& entry : entries) {
    stored_alerts.push_back(
        {entry.alert_id, {entry.key.service, entry.key.build_id, entry.key.bug_id}});
    latest_builds[entry.key.service] = entry.key.build_id;
  }
  // Until a service reports its build, its filters are those of the build last proved vulnerable.
  for (const ServiceConfig& service : config_.services) {
    if (const auto entry = latest_builds.find(service.name); entry != latest_builds.end()) {
      TOCSIN_RETURN_IF_ERROR(get_catalog(service.name).load_build(entry->second, entries));
    }
  }
  schedule_guard_poll();
  events_.write_event("agent_started", {{"version", TOCSIN_VERSION}});
  spdlog::info("started with stored_alert_count={}", entries.size());
  node_.start({}, stored_alerts, get_current_time(),
              config_.services.empty() ? Duration::zero() : kMaxDialDelay);
  enrolment_->start();
  return {};
}

ProtectedService* Agent::find_service(std::string_view name) const {
  const auto entry = services_.find(name);
  return entry == services_.end() ? nullptr : entry->second.get();
}

GuardServiceStatus Agent::get_recent_guard_status(std::string_view service) const {
  const auto entry = std::ranges::find(guard_statuses_, service, &GuardServiceStatus::name);
  return entry == guard_statuses_.end() ? GuardServiceStatus() : *entry;
}

void Agent::schedule_guard_poll() {
  guard_poll_timer_.expires_after(std::chrono::seconds(5));
  guard_poll_timer_.async_wait([this](std::error_code error) {
    if (error) return;
    guard_.get_status([this](const Result<std::vector<GuardServiceStatus>>& statuses) {
      if (statuses) guard_statuses_ = *statuses;
      guard_error_ = statuses ? "" : statuses.error().message;
      if (!listen_error_.empty()) follow_roster_address();
      schedule_guard_poll();
    });
  });
}

FilterCatalog& Agent::get_catalog(const std::string& service) {
  const auto [entry, is_new] = catalogs_.try_emplace(service, context_, service);
  if (is_new) impose_filter_suspensions(service, entry->second);
  return entry->second;
}

GuardClient::Handlers Agent::make_guard_handlers() {
  GuardClient::Handlers handlers;
  handlers.on_screening_request = [this](const std::string& name, ObservedSession session,
                                         GuardClient::VerdictSender send_verdict) {
    if (auto* service = find_service(name))
      service->screen_session(std::move(session), std::move(send_verdict));
  };
  handlers.on_shadow_sample = [this](const std::string& name, ObservedSession session) {
    if (auto* service = find_service(name)) service->submit_shadow_sample(std::move(session));
  };
  handlers.on_block = [this](const std::string& name, const BlockEvent& block) {
    nlohmann::json fields = describe_block(block);
    fields["service"] = name;
    fields["first_seen_unix_ms"] = get_catalog(name).record_first_seen_time(block.bug_id);
    events_.write_event(block.is_forwarded ? "input_observed" : "input_blocked", std::move(fields));
  };
  handlers.load_filter = [this](const std::string& name, const BugId& filter_id) {
    return get_catalog(name).load_guard_filter(filter_id);
  };
  handlers.start_screener = [this](const std::string& name) -> Result<FileDescriptor> {
    if (auto* service = find_service(name)) return service->start_screener();
    return make_error("service={} is not configured", name);
  };
  handlers.on_guard_lost = [this](const Error& reason) {
    spdlog::error("the guard was lost: {}", reason.message);
    events_.write_event("guard_lost", {{"reason", reason.message}});
  };
  return handlers;
}

TransportHandlers Agent::make_transport_handlers() {
  TransportHandlers handlers;
  handlers.on_connected = [this](HostIndex peer) {
    node_.handle_connected(peer, get_current_time());
  };
  handlers.on_disconnected = [this](HostIndex peer, const std::string& /*reason*/) {
    node_.handle_disconnected(peer, get_current_time());
  };
  handlers.on_message = [this](HostIndex peer, ByteView message) {
    if (const Result<> result = node_.handle_message(peer, message, get_current_time()); !result) {
      spdlog::warn("invalid message from peer={}: {}",
                   network_.get_identity().roster->get_host(peer).name, result.error().message);
    }
  };
  handlers.on_datagram = [this](std::optional<HostIndex> sender, ByteView payload) {
    node_.handle_datagram(sender, payload, get_current_time());
  };
  handlers.on_introduction = std::bind_front(&HostEnrolment::handle_introduction, enrolment_.get());
  handlers.on_roster = [this](Bytes encoding) { offer_roster(std::move(encoding)); };
  handlers.on_warning = [](const std::string& warning) { spdlog::warn("{}", warning); };
  return handlers;
}

void Agent::reload_config(const CompletionHandler& handler, bool is_roster_only) {
  const auto finish_reload = [this, handler](const Result<>& result) {
    reload_error_ = result ? "" : result.error().message;
    if (result) {
      spdlog::info("reloaded {}", config_.path.string());
      events_.write_event("config_reloaded");
    } else {
      spdlog::error("reload refused: {}", reload_error_);
      events_.write_event("config_refused", {{"error", reload_error_}});
      apply_directives();  // One may have waited for this reload.
    }
    handler(result);
  };
  Result<Config> config = load_config(config_.requested_path);
  if (!config) return finish_reload(forward_error(config));
  const PublicKey host_key = network_.get_identity().key.get_public_key();
  const auto adopt_newest_roster = [this](const RosterPointer& roster) {
    return enrolment_->install_roster(roster, true);
  };
  if (is_roster_only && config->operator_key == config_.operator_key) {
    return handler(
        load_host_identity(config_).and_then([&](const HostIdentity& identity) -> Result<> {
          if (identity.key.get_public_key() == host_key)
            return adopt_newest_roster(identity.roster);
          return make_error("a change of key_file requires a restart");
        }));
  }
  const Result<> result =
      check_reloaded_config(*config, config_, host_key).and_then(adopt_newest_roster);
  if (!result) return finish_reload(result);
  update_tls_history(*config);
  check_attachments(*config, [this, config = *config, finish_reload](const Result<>& check) {
    check ? configure_services(config, finish_reload) : finish_reload(check);
  });
}

void Agent::check_attachments(const Config& config, CompletionHandler handler) {
  std::vector<ServiceConfig> new_attachments = config.services;
  std::erase_if(new_attachments, [this](const ServiceConfig& service) {
    const ProtectedService* const current = find_service(service.name);
    return service.guard.data_path == DataPath::Proxy ||
           (current != nullptr && current->can_update_config(service));
  });
  attacher_->check_services(
      std::move(new_attachments),
      [path = config.path, handler = std::move(handler)](const Result<>& check) {
        handler(check ? check : make_error("{}: {}", path.string(), check.error().message));
      });
}

// The guard goes first, because it can refuse the configuration as a whole.
void Agent::configure_services(Config config, CompletionHandler handler) {
  std::vector<GuardServiceSettings> guard_settings;
  guard_settings.reserve(config.services.size());
  const Config imposed_config = impose_modes(config);
  ++pending_configuration_count_;
  for (const ServiceConfig& service : imposed_config.services)
    guard_settings.push_back(service.guard);
  guard_.configure(guard_settings, [this, config = std::move(config), imposed_config,
                                    handler = std::move(handler)](const Result<>& result) {
    --pending_configuration_count_;
    if (!result) return handler(make_error("{}: {}", config.path.string(), result.error().message));
    file_config_ = config;
    config_ = imposed_config;
    const Result<> replacement = replace_services();
    directives_.set_operator_key(config_.operator_key);
    apply_directives();
    handler(replacement);
  });
}

Result<> Agent::replace_services() {
  Result<> result;
  ServiceMap previous_services = std::exchange(services_, {});
  for (auto& [name, service] : previous_services) {
    const Result<ServiceConfig> config = get_service_config(config_, name);
    if (config && service->can_update_config(*config)) {
      service->update_config(*config);
      services_[name] = std::move(service);
      continue;
    }
    // Unlike a command, an attached service keeps running.
    if (const auto& start = service->get_last_start();
        !config && start && !start->routes.empty() &&
        service->get_config().supervisor.command.empty()) {
      const BackendRoute& route = start->routes.front();
      incidents_.record_detachment(name, route.protocol, route.backend.port);
    }
    guard_.set_backend(name, std::nullopt);
    service->abandon_checks();
    service.reset();
  }
  for (auto& [name, catalog] : catalogs_) {
    if (!get_service_config(config_, name)) catalog.unload_build();
  }
  attacher_->detach_removed_services(config_);
  follow_service_renames();
  for (const ServiceConfig& config : config_.services) {
    if (services_.contains(config.name)) continue;
    auto service = std::make_unique<ProtectedService>(
        context_, get_catalog(config.name), config, [this, name = config.name](bool is_extension) {
          record_filter_states(name);
          announce_builds(is_extension ? name : "");
        });
    if (const Result<> start = service->connect_live_service(config_); !start) {
      result = make_error("{}: service={}: {}", config_.path.string(), config.name,
                          start.error().message);
      continue;
    }
    services_[config.name] = std::move(service);
  }
  announce_builds();
  return result;
}

void Agent::send_service_names() {
  std::set<std::string> names;
  for (const ServiceConfig& service : config_.services) names.insert(service.name);
  for (const auto& [name, former_names] : renames_.list_former_names(config_.services))
    get_catalog(name).set_service_names(names, former_names);
}

void Agent::follow_service_renames() {
  send_service_names();
  const auto former_names = renames_.replace_services(config_.services);
  incidents_.rename_services(former_names);
  if (former_names.empty()) renames_.save_services();
  const auto pending_count = std::make_shared<std::size_t>(former_names.size());
  const auto handle_commit = [this, pending_count](const Result<>& commit) {
    if (commit && --*pending_count == 0) renames_.save_services();
  };
  for (const auto& [name, former_name] : former_names) {
    const Result<> result =
        get_catalog(name).adopt_disablements(get_catalog(former_name), handle_commit);
    if (!result)
      spdlog::error("service={} lacks its disablements: {}", name, result.error().message);
  }
}

// A build that ran before needs no new verdict, and a disablement can end while the agent is off.
// Neither logs a change, so the state is logged whenever a service reports its build.
void Agent::record_filter_states(const std::string& service) {
  const FilterCatalog& catalog = get_catalog(service);
  // Writing an event changes the history.
  const auto bugs = incidents_.get_bugs();
  std::vector<BugId> saved_ids;
  for (const fleet_wire::BugReport& bug : bugs) {
    const Result<BugId> bug_id = BugId::from_bytes(bug.filter_id());
    if (bug.service() != service || !bug_id) continue;
    const Result<AlertId> alert_id = AlertId::from_bytes(bug.alert_id());
    if (catalog.has_saved_filter(*bug_id)) saved_ids.push_back(*bug_id);
    if (bug.is_retired() || !alert_id || !catalog.is_retired_bug(*bug_id, *alert_id)) continue;
    events_.write_event(
        "filter_retired",
        {{"service", service}, {"filter_id", bug_id->to_hex()}, {"alert_id", alert_id->to_hex()}});
  }
  // These come last, because a report takes the latest event of all the filter IDs of a bug.
  for (const BugId& bug_id : saved_ids) {
    events_.write_event("filter_restored", {{"service", service},
                                            {"filter_id", bug_id.to_hex()},
                                            {"disabled", catalog.is_disabled(bug_id)},
                                            {"contained", catalog.is_contained(bug_id)}});
  }
}

void Agent::announce_builds(std::string_view extended_service) {
  std::vector<overlay::ServiceBuild> builds;
  for (const auto& [name, service] : services_) {
    if (const auto build_id = service->get_announced_build()) builds.push_back({name, *build_id});
  }
  const auto previous = std::exchange(has_been_open_, {});
  for (const overlay::ServiceBuild& build : builds)
    has_been_open_[build.service] = previous.contains(build.service) && previous.at(build.service);
  node_.set_services(std::move(builds), get_current_time(), extended_service);
  policy_->schedule_review();
}

void Agent::save_committee(ByteView encoding) {
  writer_.submit_write("the witnesses", [path = config_.data_directory / kCommitteeFileName,
                                         content = Bytes(encoding)] {
    return write_file_atomically(path, content);
  });
}

Bytes Agent::load_committee() {
  return read_file(config_.data_directory / kCommitteeFileName).value_or("");
}

ByteView Agent::get_roster_encoding() { return network_.get_identity().roster->get_encoding(); }

Bytes Agent::get_self_report(std::size_t max_bytes, overlay::ReportDetail detail) {
  return encode_self_report(*this, max_bytes, detail);
}

void Agent::start_check(overlay::CheckId check_id, const AlertId& /*alert_id*/, const Alert& alert,
                        CheckAttempt attempt) {
  const auto report_result = [this, check_id, attempt,
                              name = alert.service](const CheckResult& result) {
    const BugId bug_id = compute_bug_id(result.bug.type, result.bug.code_location);
    node_.handle_check_result(check_id, result.verdict, bug_id, get_current_time());
    if (result.verdict != Verdict::Verified) return;
    Bytes key_prefix;
    append_big_endian(key_prefix, attempt.sender_id);
    const Roster& roster = *network_.get_identity().roster;
    const auto sender = roster.find_host_by_prefix(key_prefix);
    events_.write_event("alert_forwarded",
                        {{"service", name},
                         {"filter_id", bug_id.to_hex()},
                         {"sender", sender ? roster.get_host(*sender).name : ""}});
  };
  ProtectedService* service = find_service(alert.service);
  if (service == nullptr)
    return asio::post(context_.io_context, [report_result] { report_result({}); });
  // A peer with this build may forward an alert that was made on another one.
  service->check_alert(alert, ClaimMatching::AnyViolation, report_result, attempt);
}

bool Agent::has_sandbox_failure(std::string_view name) {
  const ProtectedService* service = find_service(name);
  return service != nullptr && !service->get_pool_status().error.empty();
}

overlay::Coverage Agent::get_coverage(const Alert& alert) {
  ProtectedService* service = find_service(alert.service);
  if (service == nullptr) return overlay::Coverage::None;
  service->restore_lost_alert(alert);  // Every new alert of a peer passes here, checked or not.
  const FilterAction action = service->get_catalog().estimate_coverage(alert);
  if (action == FilterAction::Pass) return overlay::Coverage::None;
  return action == FilterAction::Block ? overlay::Coverage::Blocked : overlay::Coverage::Screened;
}

std::optional<Bytes> Agent::load_alert(const AlertId& alert_id) {
  return archive_.find_encoded_alert(alert_id);
}

void Agent::set_lease_deadline(TimePoint deadline) {
  guard_.set_lease_deadline(deadline, closed_services_);
  const TimePoint current_time = get_current_time();
  // The previous lease may have ended while the process was paused.
  if (std::exchange(lease_deadline_, deadline) <= current_time)
    record_lease_state(overlay::LeaseState::NoQuorum);
  // The overlay revokes a lease only to repeat catch-up for a new build.
  if (deadline <= current_time) return record_lease_state(overlay::LeaseState::CatchingUp);
  for (auto& [name, has_been_open] : has_been_open_) {
    const bool is_closed = std::ranges::count(closed_services_, name) != 0;
    if (is_closed && has_been_open) record_lease_state(overlay::LeaseState::CatchingUp);
    has_been_open |= !is_closed;
  }
  if (closed_services_.empty() && (!has_been_open_.empty() || config_.services.empty()))
    record_lease_state(overlay::LeaseState::Open);
  lease_timer_.expires_after(deadline - current_time);
  lease_timer_.async_wait([this](std::error_code error) {
    if (!error && lease_deadline_ <= get_current_time())
      record_lease_state(overlay::LeaseState::NoQuorum);
  });
}

void Agent::record_lease_state(overlay::LeaseState state) {
  const bool is_open = state == overlay::LeaseState::Open;
  if (is_open == std::exchange(is_lease_recorded_open_, is_open)) return;
  if (is_open) return events_.write_event("gate_opened");
  const auto delay_ms =
      node_.get_status(get_current_time()).agent_delay / std::chrono::milliseconds(1);
  spdlog::warn("the lease ended: reason={} agent_delay_ms={}", to_string(state), delay_ms);
  events_.write_event("gate_closed", {{"reason", to_string(state)}, {"agent_delay_ms", delay_ms}});
}

}  // namespace tocsin
