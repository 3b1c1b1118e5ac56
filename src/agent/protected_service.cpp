#include "agent/protected_service.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <set>

#include "common/stop_reasons.h"
#include "config/private_paths.h"
#include "guard/proxy/proxy_protocol.h"
#include "platform/clock.h"
#include "supervisor/service_monitor.h"

namespace tocsin {
namespace {

constexpr Duration kMaxBuildSwitchDelay = std::chrono::seconds(3);
// Most first builds are recorded sooner, and then need only one catch-up.
constexpr Duration kMaxRecordingWait = std::chrono::seconds(3);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(100);
constexpr Duration kLoadRetryDelay = std::chrono::seconds(1);

// The policy decides what is a violation, so a filter or a refutation holds under one policy only.
BuildId compute_policy_build_id(const BuildId& build_id, const CallPolicySettings& policy) {
  const std::set<std::string> programs(policy.allowed_programs.begin(),
                                       policy.allowed_programs.end());
  if (programs.empty()) return build_id;
  Bytes input(build_id.as_bytes());
  for (const std::string& program : programs) input += program + '\0';
  return {compute_sha256(input).bytes};
}

Result<LiveService> supervise_service(asio::io_context& io_context, SupervisorSettings settings,
                                      LiveServiceHandlers handlers) {
  return ServiceMonitor::create(io_context, std::move(settings), std::move(handlers))
      .map([](const std::shared_ptr<ServiceMonitor>& monitor) {
        return LiveService{monitor, monitor, monitor};
      });
}

}  // namespace

WorkerPoolOptions make_pool_options(const ServiceConfig& config, OpaqueReplicaSpec replica_spec) {
  replica_spec.settings.connection_preamble = make_replay_preamble(config.guard);
  if (config.guard.client_address != ClientAddressMode::None) {
    const std::uint16_t port = config.guard.listen.port;
    replica_spec.settings.remote_preamble = encode_proxy_header(
        config.guard.client_address, {{asio::ip::make_address(kRemoteClientAddress), port},
                                      {asio::ip::address_v4::loopback(), port}});
  }
  return {.service = config.name,
          .replica_spec = std::move(replica_spec),
          .call_policy = config.call_policy,
          .max_worker_count = config.max_worker_count};
}

ProtectedService::ProtectedService(const HostContext& context, FilterCatalog& catalog,
                                   ServiceConfig config, std::function<void(bool)> on_build_changed)
    : context_(context),
      catalog_(catalog),
      config_(std::move(config)),
      on_build_changed_(std::move(on_build_changed)),
      screening_(context, catalog, config_.name),
      reverifier_(context, catalog, config_.name,
                  [this](const Alert& alert, VerdictHandler handler) {
                    submit_alert(alert, ClaimMatching::AnyViolation, std::move(handler));
                  }) {
  if (config_.guard.data_path == DataPath::Kernel) stop_reason_ = kUnrecordedStopReason;
  if (config_.target.is_set())
    start_timer(announcement_timer_, kMaxRecordingWait, &ProtectedService::serve_unrecorded_build);
  send_checked_start();
  record_config();
  set_gate_override({});  // A detached guard may still have one from the previous agent.
}

void ProtectedService::record_config() {
  context_.events.write_event("service_configured",
                              {{"service", config_.name},
                               {"mode", to_string(config_.guard.mode)},
                               {"gate_policy", to_string(config_.guard.gate_policy)}});
}

Result<> ProtectedService::connect_live_service(const Config& host_config) {
  SupervisorSettings settings = config_.supervisor;
  settings.private_paths = list_private_paths(host_config);
  settings.instance_directory = host_config.data_directory.string();
  const bool is_windows_service = !settings.windows_service.empty();
  if (!settings.command.empty() || is_windows_service)
    settings.lock_directory =
        (host_config.data_directory / "services" / (config_.name + ".lock")).string();
  if (config_.guard.data_path == DataPath::Kernel &&
      crash_marker_.emplace(host_config.data_directory / "services" / (config_.name + ".crash"))
          .is_set())
    report_crash(std::nullopt);
  const LiveServiceHandlers handlers{
      .on_ready = [this](RunningService service) { handle_ready(std::move(service)); },
      .on_crash = [this](const ServiceCrash& crash) { handle_crash(crash); },
      .on_exec = std::bind_front(&ProtectedService::handle_exec, this),
      .on_stopped = [this](const std::string& reason) { handle_stopped(reason); },
      .on_filter_hit = std::bind_front(&ProtectedService::handle_filter_hit, this),
      .on_filter_report =
          [this] {
            catalog_.handle_filter_report();
            open_pending_backend();
          },
      .on_partial_stop =
          [this](const std::string& reason) {
            is_partially_stopped_ = true;
            record_stop_reason(reason);
          },
      .on_exec_query = std::bind_front(&ProtectedService::handle_exec_query, this),
      .on_effect = std::bind_front(&ProtectedService::handle_effect, this),
      .on_release = std::bind_front(&ProtectedService::release_build_files, this)};
  TOCSIN_ASSIGN_OR_RETURN(
      live, config_.guard.data_path == DataPath::Kernel
                ? context_.attacher.attach_service(config_, std::move(settings), handlers)
                : supervise_service(context_.io_context, std::move(settings), handlers));
  live_ = std::move(live);
  if (is_windows_service) live_.controller->set_enforced(config_.guard.mode == GuardMode::Enforce);
  catalog_.set_live_service(live_.filters, config_);
  return {};
}

bool ProtectedService::can_update_config(const ServiceConfig& config) const {
  SupervisorSettings settings = config.supervisor;
  const ReplicaSettings replica = std::exchange(settings.replica, config_.supervisor.replica);
  settings.stop_timeout = config_.supervisor.stop_timeout;
  return settings == config_.supervisor && config.call_policy == config_.call_policy &&
         config.guard.data_path == config_.guard.data_path && config.target == config_.target &&
         replica.extra_listeners == settings.replica.extra_listeners;
}

void ProtectedService::update_config(ServiceConfig config) {
  live_.controller->set_stop_timeout(config.supervisor.stop_timeout);
  live_.controller->set_enforced(config.guard.mode == GuardMode::Enforce);
  is_seed_data_outdated_ = !config.supervisor.replica.seed_data.empty();
  const bool is_changed = config != config_;
  config_ = std::move(config);
  send_replica_settings();
  if (is_changed) record_config();
  catalog_.set_live_service(live_.filters, config_);
  if (is_changed && pool_) {
    abandon_checks();
    start_pool();
    resume_waiting_checks();
  }
}

void ProtectedService::handle_ready(RunningService service) {
  service.build_id = compute_policy_build_id(service.build_id, config_.call_policy);
  release_timer_.reset();
  deferred_start_.reset();
  is_backend_pending_ = false;
  // A crash can restart the service into a newly installed build. Its analysis needs the old one.
  if (detector_ && detector_->is_analysing() && last_start_->build_id != service.build_id) {
    context_.guard.set_backend(config_.name, std::nullopt);
    return defer_build(std::move(service), kMaxBuildSwitchDelay);
  }
  serve_build(service);
}

void ProtectedService::serve_build(const RunningService& service) {
  const bool is_new_build = !pool_ || last_start_->build_id != service.build_id;
  const bool is_extension = is_new_build && pool_ && stop_reason_.empty() &&
                            last_start_->process_id == service.process_id &&
                            service.replica_spec.extends_build(last_start_->replica_spec);
  if (last_start_ && last_start_->build_id != service.build_id &&
      last_start_->process_id != service.process_id)
    previous_build_end_time_ = stop_time_;
  last_start_ = service;
  if (first_start_unix_ns_ == 0) first_start_unix_ns_ = get_unix_time_ns();
  if (is_new_build) {
    abandon_checks();
    std::set<std::string> module_names;
    const nlohmann::json build = service.replica_spec.describe_build();
    for (const auto& path : build["files"])
      module_names.insert(Path(path.get<std::string>()).filename().string());
    catalog_.set_module_names(std::move(module_names));
    if (const Result<> result = catalog_.load_build(service.build_id); !result) {
      handle_stopped("cannot load the saved filters: " + result.error().message);
      return defer_build(service, kLoadRetryDelay);
    }
    screening_.set_bypass_description({});
    is_seed_data_outdated_ = false;
    start_pool();
    is_announced_ = true;
    on_build_changed_(is_extension);
  } else {
    follow_replica_spec();
  }
  resume_waiting_checks();
  is_backend_pending_ = true;
  open_pending_backend();
}

void ProtectedService::open_pending_backend() {
  if (!catalog_.get_live_enforcement().is_current() || !std::exchange(is_backend_pending_, false))
    return;
  const RunningService& service = *last_start_;
  catalog_.handle_filter_report();
  stop_reason_.clear();
  is_partially_stopped_ = false;
  checked_start_time_ = service.start_time;
  context_.guard.set_backend(config_.name, service.backend, service.build_flag, service.routes);
  report_early_events();
  send_checked_start();
  catalog_.get_live_enforcement().set_backend_open(true);
  context_.events.write_event("service_started", {{"service", config_.name},
                                                  {"build_id", service.build_id.to_hex()},
                                                  {"pid", service.process_id}});
}

// A recording starts the service several times. Without alerts no filter depends on its result.
void ProtectedService::serve_unrecorded_build() {
  if (last_start_) return;
  if (stop_reason_ != kUnrecordedStopReason || config_.guard.mode != GuardMode::Enforce) {
    return start_timer(announcement_timer_, kMaxRecordingWait / 3,
                       &ProtectedService::serve_unrecorded_build);
  }
  if (catalog_.may_have_filters()) return;
  is_announced_ = true;
  on_build_changed_(false);
  send_checked_start();
}

std::optional<BuildId> ProtectedService::get_announced_build() const {
  if (!is_announced_) return std::nullopt;
  return last_start_ ? last_start_->build_id : BuildId();
}

void ProtectedService::send_checked_start() {
  if (config_.guard.data_path != DataPath::Kernel) return;
  const bool needs_check = catalog_.has_alerts() || !early_crashes_.empty();
  context_.guard.set_checked_start(
      config_.name, needs_check ? checked_start_time_.value_or(TimePoint()) : TimePoint::max(),
      checked_start_time_ || (is_announced_ && !needs_check));
}

void ProtectedService::record_alert() {
  const bool had_alerts = catalog_.has_alerts();
  catalog_.record_alert_check();
  if (!had_alerts) send_checked_start();
  // Without replicas the overlay must only relay the alert. It may be the caller.
  if (!pool_ && std::exchange(is_announced_, false))
    start_timer(announcement_timer_, {}, &ProtectedService::withdraw_build);
}

void ProtectedService::release_build_files() {
  if (!last_start_) return;
  if (!pending_checks_.empty() || (detector_ && detector_->is_analysing()))
    return start_timer(release_timer_, kReleasePollInterval,
                       &ProtectedService::release_build_files);
  abandon_checks();
  fail_waiting_checks();
  screening_.stop_screeners();
  ledger_.release_files();
  last_start_->replica_spec = pool_spec_ = {};
}

void ProtectedService::defer_build(RunningService service, Duration delay) {
  deferred_start_ = std::make_shared<DeferredStart>(
      DeferredStart{std::move(service), asio::steady_timer(context_.io_context, delay)});
  deferred_start_->timer.async_wait(
      [this, start = std::weak_ptr(deferred_start_)](std::error_code /*error*/) {
        if (!start.expired()) serve_deferred_build();
      });
}

void ProtectedService::serve_deferred_build() {
  if (const auto start = std::exchange(deferred_start_, nullptr)) serve_build(start->service);
}

void ProtectedService::handle_stopped(const std::string& reason) {
  deferred_start_.reset();
  // There may be no next start. The cleared flag keeps the gate closed.
  if (std::exchange(is_backend_pending_, false) && pool_ && !early_crashes_.empty() &&
      last_start_->build_flag && !last_start_->build_flag->is_set()) {
    context_.guard.set_backend(config_.name, last_start_->backend, last_start_->build_flag,
                               last_start_->routes);
    report_early_events();
  }
  context_.guard.set_backend(config_.name, std::nullopt);
  catalog_.get_live_enforcement().set_backend_open(false);
  record_stop_reason(reason);
}

void ProtectedService::record_stop_reason(const std::string& reason) {
  if (reason == stop_reason_) return;
  if (stop_reason_.empty()) stop_time_ = get_current_time();
  stop_reason_ = reason;
  if (reason == kUnrecordedStopReason) return;
  spdlog::warn("service={} stopped: {}", config_.name, escape_bytes(reason, 1024));
  context_.events.write_event("service_stopped", {{"service", config_.name}, {"reason", reason}});
}

void ProtectedService::start_pool() {
  context_.guard.discard_verdicts(config_.name);  // Its screeners have the previous settings.
  pool_spec_ = last_start_->replica_spec;
  WorkerPoolOptions options = make_pool_options(config_, pool_spec_);
  options.request_libraries = std::bind_front(&ProtectedService::request_libraries, this);
  options.limits_traces = std::bind_front(&ProtectedService::are_calls_decided_natively, this);
  screening_.prepare_screener(options.replica_spec);
  pool_ = std::make_shared<WorkerPool>(context_.io_context, std::move(options));
  for (const auto& [bug_id, record] : catalog_.get_records()) pool_->add_known_bug(record.bug);
  last_filter_time_ = get_current_time();
  input_filters_ = std::make_unique<InputFilterUpdater>(
      context_.io_context, *pool_, std::bind_front(&ProtectedService::install_input_filter, this));
  start_detector();
  for (const ExecQuery& query : std::exchange(interrupted_queries_, {})) handle_exec_query(query);
  ledger_.set_replicas(last_start_->build_id, make_pool_options(config_, pool_spec_).replica_spec);
  reverifier_.start_passes();
  context_.node.handle_replica_change(get_current_time());
}

Result<FileDescriptor> ProtectedService::start_screener() {
  if (!pool_) return make_error("service={} has not started", config_.name);
  return screening_.start_screener(
      make_pool_options(config_, last_start_->replica_spec).replica_spec);
}

void ProtectedService::set_gate_override(TimePoint deadline) {
  gate_override_ = deadline;
  context_.guard.set_gate_override(config_.name, deadline);
}

WorkerPoolStatus ProtectedService::get_pool_status() const {
  WorkerPoolStatus status = pool_ ? pool_->get_status() : WorkerPoolStatus{};
  status.worker_failure_count += earlier_pool_status_.worker_failure_count;
  for (std::size_t index = 0; index < kJobKindCount; ++index) {
    for (const auto member : {&JobCounters::job_count, &JobCounters::inconclusive_count,
                              &JobCounters::native_run_count, &JobCounters::traced_run_count})
      status.counters.at(index).*member += earlier_pool_status_.counters.at(index).*member;
  }
  return status;
}

bool ProtectedService::has_working_replicas() const {
  const WorkerPoolStatus status = get_pool_status();
  return status.is_ready && status.error.empty();
}

}  // namespace tocsin
