#include "metrics/status_metrics.h"

#include <array>
#include <map>
#include <span>

namespace tocsin {
namespace {

using nlohmann::json;
using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;
using FamiliesByName = std::map<std::string_view, prometheus::MetricFamily>;

struct MetricDefinition {
  std::string_view name;  // Follows "tocsin_". A name that ends in "_total" is a counter.
  const char* json_pointer;
  const char* help;
};

constexpr auto kUpMetrics =
    std::to_array<MetricDefinition>({{"up", "", "1 if the agent answers."}});

constexpr auto kHostInfoMetrics = std::to_array<MetricDefinition>(
    {{"host_info", "", "Always 1. The labels name the host, its site and its version."}});
constexpr auto kServiceInfoMetrics = std::to_array<MetricDefinition>(
    {{"service_info", "", "Always 1. The labels name the service's mode and data path."}});

constexpr auto kHostMetrics = std::to_array<MetricDefinition>({
    {"serving", "/serving", "1 if every service is being served."},
    {"warnings", "/warnings", "Conditions that need an operator."},
    {"unprotected_listeners", "/unprotected_listener_count", "Listening ports of no service."},
    {"directives", "/directives", "Unexpired directives for this host's site."},
    {"peers", "/peer_count", "Connected peers."},
    {"roster_version", "/roster_version", "Version of the roster in use."},
    {"key_cloned", "/key_cloned", "1 if this agent is a clone: another holds its key."},
    {"store_failures_total", "/store_failure_count", "Failed commits to the store."},
    {"lease_lapses_total", "/lease/lapse_count", "Losses of contact with the fleet."},
    {"queued_alerts", "/overlay/queued_alert_count", "Alerts in the overlay's queues."},
    {"peer_sent_bytes_total", "/overlay/sent_bytes", "Bytes sent to peers."},
    {"peer_received_bytes_total", "/overlay/received_bytes", "Bytes received from peers."},
    {"peer_errors_total", "/overlay/malformed_message_count", "Invalid messages and handshakes."},
    {"peer_penalties_total", "/overlay/penalty_count", "Penalties for misbehaving peers."},
});

constexpr auto kServiceMetrics = std::to_array<MetricDefinition>({
    {"service_serving", "/serving", "1 if client input can reach the service."},
    {"service_reached", "/reached", "1 from an exploit's arrival until it is acknowledged."},
    {"service_running", "/running", "1 if the live service is running."},
    {"service_can_verify", "/can_verify", "1 if alerts for the service can be checked."},
    {"filters", "/filter_count", "Saved filters."},
    {"unsaved_filters", "/unsaved_filter_count", "Enforced filters that are not yet on disk."},
    {"disabled_filters", "/disabled_filter_count", "Filters that an operator has disabled."},
    {"covered_filters", "/covered_filter_count", "Bugs that an applied execution filter covers."},
    {"execution_hits_total", "/execution_hit_count", "Exploits stopped inside the live service."},
    {"verified_checks_total", "/verified_check_count", "Alert checks that ended in proof."},
    {"refuted_checks_total", "/refuted_check_count", "Alert checks that ended without proof."},
    {"unverifiable_checks_total", "/unverifiable_check_count",
     "Alert checks whose replica lacked a resource."},
    {"inconclusive_checks_total", "/inconclusive_check_count", "Alert checks without a verdict."},
    {"service_crashes_total", "/detector/crash_count", "Crashes of the live service."},
    {"unexplained_crashes_total", "/detector/unexplained_crash_count", "Crashes without an alert."},
    {"replay_fidelity", "/replay_fidelity", "Share of sampled sessions that replay; NaN if none."},
    {"detections_total", "/detector/detection_count", "Exploits that this host detected."},
    {"guard_open_sessions", "/guard/open_session_count", "Open TCP connections or UDP flows."},
    {"guard_waiting_sessions", "/guard/waiting_session_count", "Sessions that are being held."},
    {"guard_sessions_total", "/guard/session_count", "TCP connections or UDP flows."},
    {"guard_denied_total", "/guard/denied_count", "Clients refused by address."},
    {"guard_frames_total", "/guard/frame_count", "Forwarded frames."},
    {"guard_screened_total", "/guard/screened_frame_count", "Frames forwarded after screening."},
    {"guard_blocked_total", "/guard/blocked_count", "Blocked frames."},
    {"guard_shed_total", "/guard/shed_count", "Input that could be neither screened nor passed."},
    {"guard_hold_timeouts_total", "/guard/hold_timeout_count", "Waits beyond hold_timeout."},
    {"guard_would_block_total", "/guard/would_block_count", "Blocks that observe mode skipped."},
    {"guard_would_hold_total", "/guard/would_hold_count", "Holds that observe mode skipped."},
});

constexpr auto kSandboxJobMetrics = std::to_array<MetricDefinition>({
    {"sandbox_jobs_total", "/job_count", "Completed sandbox jobs."},
    {"sandbox_native_runs_total", "/native_run_count", "Replays without tracing."},
    {"sandbox_traced_runs_total", "/traced_run_count", "Replays with tracing."},
});

void add_samples(FamiliesByName& families, std::span<const MetricDefinition> definitions,
                 const json& object, const Labels& labels = {}) {
  for (const MetricDefinition& definition : definitions) {
    const json::json_pointer pointer(definition.json_pointer);
    if (!object.contains(pointer)) continue;
    json value = object.at(pointer);
    if (value.is_null()) value = std::numeric_limits<double>::quiet_NaN();
    if (value.is_array()) value = value.size();
    if (!value.is_boolean() && !value.is_number()) {
      continue;
    }
    const bool is_counter = definition.name.ends_with("_total");
    prometheus::MetricFamily& family = families[definition.name];
    family.name = fmt::format("tocsin_{}", definition.name);
    family.help = definition.help;
    family.type = is_counter ? MetricType::Counter : MetricType::Gauge;
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.label = labels;
    (is_counter ? sample.counter.value : sample.gauge.value) =
        value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
  }
}

Labels select_labels(const json& object, std::initializer_list<const char*> keys) {
  Labels labels;
  for (const char* key : keys) labels.push_back({key, object.value(key, "")});
  return labels;
}

}  // namespace

std::vector<prometheus::MetricFamily> convert_status_to_metrics(const Result<json>& status) {
  const json host = status.value_or(json::object());
  FamiliesByName families;
  add_samples(families, kUpMetrics, status.has_value());
  add_samples(families, kHostMetrics, host);
  if (status)
    add_samples(families, kHostInfoMetrics, 1, select_labels(host, {"host", "site", "version"}));
  for (const json& service : host.value("services", json::array())) {
    const std::string name = service.value("name", "");
    add_samples(families, kServiceMetrics, service, {{"service", name}});
    Labels labels = select_labels(service, {"mode", "data_path"});
    labels.push_back({"service", name});
    add_samples(families, kServiceInfoMetrics, 1, labels);
    const json jobs = service.value("sandbox_jobs", json::object());
    for (const auto& job : jobs.items()) {
      add_samples(families, kSandboxJobMetrics, job.value(),
                  {{"service", name}, {"kind", job.key()}});
    }
  }
  std::vector<prometheus::MetricFamily> metrics;
  metrics.reserve(families.size());
  for (auto& [name, family] : families) {
    metrics.push_back(std::move(family));
  }
  return metrics;
}

}  // namespace tocsin
