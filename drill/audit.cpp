#include "drill/audit.h"

#include <fmt/ranges.h>

#include "drill/machine.h"

namespace tocsin::drill {
namespace {

// An audit spends about half of its time waiting for the effects of its triggers.
constexpr int kConcurrentAuditsPerCore = 2;
constexpr int kMinConcurrentAuditCount = 16;
// Each unresponsive host costs a session timeout, so auditing a closed fleet would take very long.
constexpr std::size_t kMaxFailedAuditCount = 16;

struct AuditQueue {
  std::vector<std::size_t> hosts;
  std::size_t failed_count = 0;
};

Json select_counters(const Json& status) {
  const Json& service = status.at("services").at(0);
  Json counters;
  for (const char* key : {"verified_check_count", "refuted_check_count", "unverifiable_check_count",
                          "inconclusive_check_count"}) {
    counters[key] = service.at(key);
  }
  for (const char* key : {"penalty_count", "handshake_count", "sent_bytes"})
    counters[key] = status.at("overlay").at(key);
  for (const auto& job : service.at("sandbox_jobs").items()) {
    counters[job.key() + "_job_count"] = job.value().at("job_count");
  }
  counters["peer_count"] = status.at("peer_count");
  return counters;
}

Result<Json> read_first_alert(const DrillContext& context, std::size_t host) {
  const Json& bug_id = context.record.get_history().get_bug_ids(host).at(0);
  TOCSIN_ASSIGN_OR_RETURN(
      filter, context.fleet.send_request(host, {{"command", "filter_show"}, {"id", bug_id}}));
  TOCSIN_ASSIGN_OR_RETURN(alert, context.fleet.send_request(host, {{"command", "alert_show"},
                                                                   {"id", filter.at("alert_id")}}));
  alert["filter"] = std::move(filter);
  return alert;
}

// Audits hosts one after another, taking them from a queue that several auditors share.
class Auditor {
 public:
  Auditor(DrillContext& context, BenignDriver& benign_driver, AuditQueue& queue)
      : context_(context), benign_driver_(benign_driver), queue_(queue) {}

  void audit_next_host() {
    if (queue_.hosts.empty() || queue_.failed_count >= kMaxFailedAuditCount) return;
    host_ = queue_.hosts.back();
    queue_.hosts.pop_back();
    scenario::SeededRandom random = context_.make_random(fmt::format("audit {}", host_));
    near_misses_ = context_.plan.toy->draw_near_misses(random);
    variants_.clear();
    for (std::size_t bug_index = 0; bug_index < context_.plan.get_bug_count(); ++bug_index) {
      if (context_.get_host(host_).get_saved_time(bug_index) == kNever) continue;
      for (const TriggerEffect effect : {TriggerEffect::Crash, TriggerEffect::RunMarker})
        variants_.push_back(context_.plan.toy->draw_variant(random, bug_index, effect));
    }
    context_.send_session(host_, toy_.status_session, [this](const SessionResult& result) {
      if (!result.error.empty())
        return finish_audit("the service does not answer: " + result.error);
      initial_status_ = result.replies;
      send_next_variant();
    });
  }

 private:
  void send_next_variant() {
    if (variants_.empty()) return check_service();
    context_.send_trigger(host_, variants_.back(), [this](const SessionResult& result) {
      if (toy_.does_reply_prove_delivery && result.replies.size() == variants_.back().size()) {
        return finish_audit(
            fmt::format("a variant got reply=\"{}\"", escape_bytes(result.replies.back())));
      }
      variants_.pop_back();
      send_next_variant();
    });
  }

  void check_service() {
    context_.send_session(host_, toy_.status_session, [this](const SessionResult& status) {
      if (status.replies != initial_status_) {
        return finish_audit(fmt::format(
            "a variant harmed the service: replies={}, expected_replies={}, error=\"{}\"",
            status.replies, initial_status_, status.error));
      }
      benign_driver_.send_checked_session(
          host_, near_misses_, [this](const SessionResult& result) { finish_audit(result.error); });
    });
  }

  void finish_audit(const std::string& error) {
    context_.record.add_host_event(host_, "host_audited", {{"error", error}});
    queue_.failed_count += error.empty() ? 0 : 1;
    audit_next_host();
  }

  DrillContext& context_;
  const ToySettings& toy_ = context_.plan.toy->get_settings();
  BenignDriver& benign_driver_;
  AuditQueue& queue_;
  std::size_t host_ = 0;
  Exchanges near_misses_;
  std::vector<Exchanges> variants_;
  std::vector<Bytes> initial_status_;
};

}  // namespace

void record_agent_reports(DrillContext& context) {
  for (const std::size_t host : context.list_local_agents()) {
    const Result<Json> status = context.fleet.send_request(host, {{"command", "status"}});
    if (!status) {
      context.record.add_failure(
          fmt::format("host-{} has no status: {}", host, status.error().message));
      continue;
    }
    context.record.add_host_event(
        host, "status_read",
        {{"counters", select_counters(*status)},
         {"muted_hosts", status->at("overlay").at("muted_hosts")},
         {"throttled_hosts", status->at("overlay").value("throttled_hosts", Json::array())}});
    if (context.get_host(host).get_saved_time() != kNever && status->at("filter_count") == 0) {
      context.record.add_failure(fmt::format("host-{} no longer has its saved filter", host));
    }
  }
  if (!context.plan.is_local(context.plan.layout.origin)) return;
  if (const Result<Json> alert = read_first_alert(context, context.plan.layout.origin)) {
    context.record.add_event("alert_read", {{"alert", *alert}});
  }
}

void audit_hosts(DrillContext& context, BenignDriver& benign_driver) {
  AuditQueue queue{context.list_local_agents()};
  std::erase_if(queue.hosts, [&](std::size_t host) { return context.lacks_filter(host); });
  std::vector<Auditor> auditors(
      std::max(kMinConcurrentAuditCount, kConcurrentAuditsPerCore * count_usable_cores()),
      Auditor(context, benign_driver, queue));
  for (Auditor& auditor : auditors) auditor.audit_next_host();
  context.wait_for_sessions();
  if (!queue.hosts.empty()) {
    context.record.add_failure(fmt::format("{} hosts were not audited after failed_count={}",
                                           queue.hosts.size(), queue.failed_count));
  }
}

}  // namespace tocsin::drill
