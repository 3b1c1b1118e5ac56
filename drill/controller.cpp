#include "drill/controller.h"

#include "drill/audit.h"
#include "drill/benign_driver.h"
#include "drill/client.h"
#include "drill/clock_sync.h"
#include "drill/cpu_sampler.h"
#include "drill/disk_faults.h"
#include "drill/fault_injector.h"
#include "drill/fleet_files.h"
#include "drill/kernel_environment.h"
#include "drill/network_faults.h"
#include "drill/progress.h"
#include "drill/require.h"
#include "drill/resource_monitor.h"
#include "drill/wan_links.h"
#include "drill/wan_routing.h"
#include "drill/worm_driver.h"
#include "platform/linux/process/process_control.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
// After every gate is open, links are still being dialled and replicas started.
constexpr Duration kSettleTime = 500ms;
constexpr Duration kSettleTimePerHost = 4ms;
constexpr Duration kReleaseLeadTime = 1s;
constexpr Duration kDefaultDuration = 1s;
constexpr Duration kDefaultMultiMachineDuration = 10s;
// A machine keeps its agents running this long after --duration, so that the hosts of other
// machines keep their leases during their audits.
constexpr Duration kLingerTime = 10s;
constexpr Duration kLingerTimePerHost = 200ms;
// What common clients offer. A machine's OpenSSL configuration can prefer a far slower group.
constexpr const char* kTlsGroups = "X25519:P-256:P-384";

// The directory of the hosts' files. Destruction waits for the orphaned helpers of killed agents,
// which may still be using it.
class FleetDirectory {
 public:
  explicit FleetDirectory(const std::string& requested_path)
      : path_(requested_path.empty() ? temporary_.emplace().get_path()
                                     : absolute(Path(requested_path))) {
    adopt_orphans();
  }
  ~FleetDirectory() { wait_for_all_children(); }

  [[nodiscard]] const Path& get_path() const { return path_; }

 private:
  std::optional<TemporaryDirectory> temporary_;
  Path path_;
};

Json describe_scenario(const DrillPlan& plan, const ServiceIdentity& identity) {
  const DrillOptions& options = plan.options;
  Json hosts = Json::array();
  for (std::size_t host = 0; host < plan.placements.size(); ++host) {
    hosts.push_back({{"site", plan.layout.hosts[host].site},
                     {"machine", plan.placements[host].machine},
                     {"is_windows", plan.layout.hosts[host].is_windows},
                     {"role", to_string(plan.get_role(host))},
                     {"address", plan.placements[host].peer_endpoint.address}});
  }
  return {{"source",
           is_loopback(plan.placements.front().peer_endpoint) ? "real processes" : "real machines"},
          {"machine_count", std::max<std::size_t>(options.machines.size(), 1)},
          {"start_unix_seconds", options.start_unix_seconds},
          {"seed", options.scenario.seed},
          {"toy", options.toy_name},
          {"data_path", plan.loader_socket.empty() ? "proxy" : "kernel"},
          {"host_count", hosts.size()},
          {"site_count", plan.layout.site_count},
          {"hostile_count", plan.layout.list_hosts(scenario::Role::Hostile).size()},
          {"patched_count", plan.layout.list_hosts(scenario::Role::Patched).size()},
          {"variant_count", options.scenario.count_variants()},
          {"detector_count", options.scenario.detector_count},
          {"flooding", !options.scenario.is_flooding_disabled},
          {"loss", options.loss_share},
          {"wan_round_trip_ms", to_milliseconds(options.wan.round_trip.value_or(0s))},
          {"scan_load", options.wan.scan_load},
          {"deadline_ms", options.deadline ? Json(to_milliseconds(*options.deadline)) : Json()},
          {"origin", plan.layout.origin},
          {"build_id", identity.build_id},
          {"bug_ids", identity.bug_ids},
          {"windows_bug_ids", identity.windows_bug_ids},
          {"hosts", hosts}};
}

class Controller {
 public:
  explicit Controller(DrillContext context) : context_(context), plan_(context.plan) {}

  void run_phases() {
    start_clock_sync();
    start_wan_links();
    const std::optional<UnixTime> interruption_time = context_.record.get_interruption_time();
    if (interruption_time) {
      context_.release_time = get_common_start_time();
    } else {
      prepare_fleet();
    }
    start_packet_loss(plan_);
    if (wan_links_)
      context_.loop.schedule_at(context_.release_time, [this] { wan_links_->start_outbreak(); });
    FaultInjector faults(context_);
    if (interruption_time) {
      faults.record_machine_restart(*interruption_time);
      start_hosts();
    }
    WormDriver worm(context_);
    BenignDriver benign(context_);
    CpuSampler cpu_sampler(context_);
    start_polling(benign);
    wait_for_outbreak_end(faults);

    resources_.end_cpu_window();
    worm.stop_probes();
    benign.stop_traffic();
    faults.cancel_faults();
    audit_fleet(benign);
    if (!plan_.is_multi_machine()) return;
    context_.loop.run_until(
        get_earliest_audit_time() +
        plan_.options.linger_time.value_or(
            kLingerTime + kLingerTimePerHost * static_cast<int>(plan_.local_hosts.size())));
    context_.record.add_event("machine_stopped");
    require_success(context_.record.sync_events());
  }

 private:
  void start_clock_sync() {
    if (!plan_.is_multi_machine()) return;
    clock_sync_.emplace(context_.loop.get_io_context(), plan_, context_.record);
    context_.loop.repeat_while(kPollInterval, [this] {
      clock_sync_->send_request();
      return true;
    });
  }

  void start_wan_links() {
    if (plan_.options.wan == scenario::WanOptions()) return;
    wan_links_.emplace(plan_, require_success(divert_wan_packets(plan_)));
    context_.loop.repeat_while(kPollInterval, [this] {
      wan_meter_.add_sample(get_unix_time(), wan_links_->get_traffic());
      return !is_finished_;
    });
  }

  void record_network_usage() {
    std::uint64_t dropped_count = wan_links_ ? wan_links_->get_dropped_count() : 0;
    const bool has_rules = !plan_.faults.empty() || plan_.options.loss_share > 0;
    if (has_rules) dropped_count += count_dropped_packets(plan_);
    if (has_rules || wan_links_)
      context_.record.add_event("packets_dropped", {{"packet_count", dropped_count}});
    if (!wan_links_) return;
    context_.record.add_event(
        "wan_measured", {{"traffic", wan_meter_.describe_traffic(context_.release_time,
                                                                 context_.get_detection_time())}});
  }

  // --start-time is on the reference machine's clock.
  [[nodiscard]] UnixTime get_common_start_time() const {
    return std::chrono::seconds(plan_.options.start_unix_seconds) -
           clock_sync_->get_estimate().offset;
  }

  void start_hosts() {
    print_progress_message(fmt::format("Starting {} hosts", plan_.local_hosts.size()));
    for (const std::size_t host : plan_.local_hosts) {
      if (plan_.has_fault(host, FaultKind::FullDisk))
        mount_small_disk(context_.fleet.get_data_directory(host));
      if (context_.get_host(host).infection_time != kNever) context_.fleet.turn_hostile(host);
    }
    for (const std::size_t host : plan_.local_hosts) context_.fleet.start_host(host);
  }

  void prepare_fleet() {
    const UnixTime start_time = get_unix_time();
    start_hosts();
    require_success(context_.fleet.wait_until_ready(context_.loop));
    const UnixTime ready_time = get_unix_time();
    // Starting hosts blocks the event loop, so clock samples of that time can be wrong by 0.5 s.
    if (plan_.is_multi_machine())
      context_.loop.run_until(get_common_start_time() - kReleaseLeadTime);
    context_.release_time =
        plan_.is_multi_machine()
            ? get_common_start_time()
            : ready_time + kSettleTime +
                  kSettleTimePerHost * static_cast<int>(plan_.local_hosts.size());
    if (context_.release_time < ready_time) {
      context_.record.add_failure(fmt::format("machine={} was ready {:.0f} ms after --start-time",
                                              plan_.options.machine_index,
                                              to_milliseconds(ready_time - context_.release_time)));
    }
    print_progress_message(fmt::format(
        "Ready after {:.1f} s. The worm is released at 0.0 s; host-{} catches it at {:.1f} s",
        to_milliseconds(ready_time - start_time) / 1000, plan_.layout.origin,
        to_milliseconds(plan_.options.scenario.detection_delay) / 1000));
  }

  void start_polling(BenignDriver& benign) {
    context_.loop.schedule_at(context_.get_detection_time() - 1ms,
                              [this] { resources_.start_cpu_window(); });
    context_.loop.repeat_while(kPollInterval, [this, &benign] {
      if (!is_finished_) poll_fleet(benign);
      return !is_finished_;
    });
  }

  // Reads files only: a status request would cost the agents CPU time inside the measured window.
  void poll_fleet(BenignDriver& benign) {
    for (const std::size_t host : plan_.local_hosts)
      context_.fleet.collect_events(host, context_.record);
    if (is_fleet_filtered()) resources_.end_cpu_window();
    resources_.sample_memory();
    progress_.print_changes(context_);
    benign.record_counts();
    require_success(context_.record.sync_events());
  }

  [[nodiscard]] bool is_fleet_filtered() const {
    return std::none_of(plan_.local_hosts.begin(), plan_.local_hosts.end(),
                        [this](std::size_t host) { return context_.lacks_filter(host); });
  }

  [[nodiscard]] UnixTime get_earliest_audit_time() const {
    const scenario::ScenarioOptions& options = plan_.options.scenario;
    const Duration duration = plan_.options.duration.value_or(
        plan_.is_multi_machine() ? kDefaultMultiMachineDuration : kDefaultDuration);
    return context_.get_detection_time() +
           std::max({duration, options.variant_period, options.second_bug_delay.value_or(0s)});
  }

  // --timeout counts from the last scheduled action, which a fault's anchor can move.
  void wait_for_outbreak_end(const FaultInjector& faults) {
    context_.loop.run_until(get_earliest_audit_time());
    const UnixTime start_time = get_unix_time();
    while (!(is_fleet_filtered() && faults.is_finished()) &&
           get_unix_time() <
               std::max(start_time, faults.get_last_scheduled_time()) + plan_.options.timeout) {
      context_.loop.run_until(get_unix_time() + kPollInterval);
    }
  }

  void audit_fleet(BenignDriver& benign) {
    print_progress_message("Auditing each host from outside");
    context_.wait_for_sessions();
    resources_.record_usage(context_);
    poll_fleet(benign);
    record_agent_reports(context_);
    audit_hosts(context_, benign);
    context_.fleet.collect_exits(context_.record);
    record_network_usage();
    context_.record.add_event("drill_finished");
    poll_fleet(benign);
    is_finished_ = true;
  }

  DrillContext context_;
  const DrillPlan& plan_;
  ResourceMonitor resources_;
  ProgressDisplay progress_;
  std::optional<ClockSync> clock_sync_;
  std::optional<WanLinks> wan_links_;
  scenario::WanMeter wan_meter_;
  bool is_finished_ = false;
};

Result<Record> open_record(const DrillPlan& plan, const ServiceIdentity& identity) {
  const Json scenario = describe_scenario(plan, identity);
  TOCSIN_ASSIGN_OR_RETURN(record, Record::open(plan.options.record_path));
  const FleetHistory& history = record.get_history();
  const bool is_resumable = plan.is_multi_machine() && history.scenario == scenario &&
                            history.get_events("drill_finished").empty();
  if (record.get_interruption_time() && !is_resumable) {
    return make_error("--record={} already holds another or a finished drill",
                      plan.options.record_path);
  }
  record.add_event("drill_started", {{"version", kRecordVersion},
                                     {"machine", plan.options.machine_index},
                                     {"scenario", scenario}});
  return record;
}

}  // namespace

FleetHistory run_drill(DrillPlan plan) {
  raise_descriptor_limit();
  raise_own_priority();
  if (!set_tls_group(kTlsGroups))
    print_progress_message(fmt::format("OpenSSL lacks groups={}; using its defaults", kTlsGroups));
  if (!plan.is_multi_machine()) require_success(enter_private_network());
  const FleetDirectory directory(plan.options.directory);
  const auto kernel_environment = require_success(prepare_data_path(plan));
  std::optional<ChildProcess> toy_backend;
  if (const auto& command = plan.toy->get_settings().backend_command; !command.empty())
    toy_backend = require_success(ChildProcess::spawn({.arguments = command}));
  EventLoop loop;
  const ServiceIdentity identity = require_success(identify_service(plan, loop));
  Record record = require_success(open_record(plan, identity));
  if (record.get_interruption_time()) {
    require_success(update_loader_paths(plan, directory.get_path()));
  } else {
    require_success(write_fleet_files(plan, directory.get_path()));
    if (plan.is_multi_machine()) require_success(sync_file_system(directory.get_path()));
  }
  require_success(record.sync_events());
  Fleet fleet(plan, directory.get_path(), identity);
  Controller({plan, loop, fleet, record}).run_phases();
  return record.get_history();
}

}  // namespace tocsin::drill
