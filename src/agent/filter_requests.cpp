#include "agent/control_requests.h"
#include "effects/effect_class.h"

namespace tocsin {
namespace {

// A filter of the running build, or an inherited one.
struct ListedFilter {
  FilterCatalog* catalog = nullptr;
  FilterKey key;
  FilterRecord record;
  std::string_view state = "enforced";

  // It is not listed, but it can be shown and disabled, because its checks may still be applied.
  [[nodiscard]] bool is_retired() const { return state == "retired"; }
};

std::vector<ListedFilter> list_filters(const Agent& agent) {
  std::vector<ListedFilter> filters;
  for (const auto& [name, service] : agent.get_services()) {
    FilterCatalog& catalog = service->get_catalog();
    for (const auto& [bug_id, record] : catalog.get_records()) {
      filters.push_back({&catalog, catalog.make_key(bug_id), record});
    }
    for (const auto& [bug_id, inherited] : catalog.get_inherited_filters()) {
      if (catalog.get_records().contains(bug_id)) continue;
      filters.push_back({&catalog,
                         inherited.key,
                         {.alert_id = inherited.alert_id, .bug = inherited.bug, .is_saved = true},
                         inherited.is_demoted() ? "demoted" : "retired"});
    }
  }
  return filters;
}

// Two services that run one program have the same filter IDs; request["service"] selects one.
Result<ListedFilter> select_filter(const Agent& agent, const Json& request) {
  const auto prefix = request.at("id").get<std::string>();
  const std::string service = request.value("service", "");
  std::vector<ListedFilter> filters = list_filters(agent);
  std::erase_if(filters, [&](const ListedFilter& filter) {
    return !has_id_prefix(filter.key.bug_id.as_bytes(), prefix) ||
           (!service.empty() && filter.catalog->get_service() != service);
  });
  if (!std::ranges::all_of(filters, &ListedFilter::is_retired))
    std::erase_if(filters, std::mem_fn(&ListedFilter::is_retired));
  TOCSIN_RETURN_IF_ERROR(require_unique_match("filter", prefix, filters.size()));
  return filters.front();
}

Json describe_listed_filter(const ListedFilter& filter) {
  Json description{{"id", filter.key.bug_id.to_hex()},
                   {"service", filter.catalog->get_service()},
                   {"type", to_string(filter.record.bug.type)},
                   {"site", filter.record.bug.code_location},
                   {"alert_id", filter.record.alert_id.to_hex()},
                   {"saved", filter.record.is_saved},
                   {"state", filter.state}};
  const BugId& bug_id = filter.key.bug_id;
  const auto& hit_counts = filter.catalog->get_live_enforcement().get_hit_counts();
  const std::string_view coverage_gap = filter.catalog->find_coverage_gap(bug_id);
  description["covered"] = coverage_gap.empty();
  if (!coverage_gap.empty()) description["coverage_gap"] = coverage_gap;
  description["execution_hit_count"] = hit_counts.contains(bug_id) ? hit_counts.at(bug_id) : 0;
  if (filter.state == "enforced" && filter.catalog->is_contained(bug_id))
    description.update({{"state", "contained"}, {"substitute", filter.record.substitute}});
  if (const DisabledFilter* disablement = filter.catalog->find_disablement(filter.key.bug_id)) {
    description["state"] = "disabled";
    description["disabled_reason"] = disablement->reason;
    if (disablement->expiry_unix_ms)
      description["disabled_until_unix_ms"] = *disablement->expiry_unix_ms;
  } else if (filter.catalog->is_disabled(filter.key.bug_id)) {
    description.update({{"state", "disabled"}, {"disabled_reason", "fleet directive"}});
  }
  return description;
}

Json describe_hits(const std::vector<FilterHits>& all_hits, const BugId& bug_id) {
  Json description{{"hit_count", 0}, {"clients", Json::array()}, {"samples", Json::array()}};
  for (const FilterHits& hits : all_hits) {
    if (hits.bug_id != bug_id) continue;
    description["hit_count"] = hits.hit_count;
    description["first_hit_unix_ms"] = hits.first_hit_unix_ns / 1'000'000;
    for (const ClientHitCount& client : hits.clients) {
      description["clients"].push_back(
          {{"address", client.address}, {"hit_count", client.hit_count}});
    }
    for (const BlockEvent& sample : hits.samples)
      description["samples"].push_back(describe_block(sample));
  }
  return description;
}

// Replies once the change is durable and the supervisor and the guard, which works in order,
// have applied it.
AsyncStore::CommitHandler make_change_handler(const Agent& agent, const ListedFilter& filter,
                                              const ReplySender& send_reply) {
  return [&agent, filter, send_reply](const Result<>& commit) {
    if (!commit) {
      return send_reply(
          make_error("the change is in force but not yet saved: {}", commit.error().message));
    }
    agent.get_context().guard.get_status([filter, send_reply](const auto& /*status*/) {
      filter.catalog->get_live_enforcement().call_when_enforced(
          [filter, send_reply] { send_reply(describe_listed_filter(filter)); });
    });
  };
}

Result<ReplayScript> read_request_script(const Json& request) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, decode_hex(request.at("script").get<std::string>()));
  TOCSIN_ASSIGN_OR_RETURN(script, decode_script(encoding));
  TOCSIN_RETURN_IF_ERROR(validate_session(script.messages));
  return script;
}

}  // namespace

Json describe_block(const BlockEvent& block) {
  return {{"filter_id", block.bug_id.to_hex()},
          {"client", to_string(block.client)},
          {"time_unix_ns", block.time_unix_ns},
          {"sample", escape_bytes(block.sample, kMaxBlockSampleBytes)},
          {"screened", block.is_screened},
          {"reached_service", block.is_forwarded},
          {"suppressed_count", block.suppressed_count}};
}

Result<> handle_filter_list_request(Agent& agent, const Json& /*request*/,
                                    const ReplySender& send_reply) {
  Json filters = Json::array();
  for (const ListedFilter& filter : list_filters(agent)) {
    if (!filter.is_retired()) filters.push_back(describe_listed_filter(filter));
  }
  send_reply(std::move(filters));
  return {};
}

Result<> handle_filter_show_request(Agent& agent, const Json& request,
                                    const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(listed, select_filter(agent, request));
  const FilterKey& key = listed.key;
  TOCSIN_ASSIGN_OR_RETURN(
      filter, decode_filter(agent.get_context().archive.find_encoded_filter(key).value_or("")));
  Json reply = describe_listed_filter(listed);
  reply["build_id"] = key.build_id.to_hex();
  reply["execution_checks"] = Json::array();
  for (const ExecutionCheck& check : filter.execution.checks) {
    reply["execution_checks"].push_back(
        {{"kind", to_string(check.kind)}, {"location", to_string(check.location)}});
  }
  reply["condition"] =
      describe_filter(listed.state == "enforced" && !listed.catalog->is_contained(key.bug_id)
                          ? filter
                          : demote_to_screening(filter));
  if (const EffectClass* effect_class = find_effect_class(filter.type);
      effect_class != nullptr && filter.execution.effect)
    reply["condition"] =
        describe_filter(filter) + effect_class->describe_check(*filter.execution.effect);
  agent.get_context().guard.get_filter_hits(
      listed.catalog->get_service(), [reply, bug_id = key.bug_id, send_reply](
                                         const Result<std::vector<FilterHits>>& hits) mutable {
        if (!hits) return send_reply(forward_error(hits));
        reply.update(describe_hits(*hits, bug_id));
        send_reply(std::move(reply));
      });
  return {};
}

Result<> handle_filter_test_request(Agent& agent, const Json& request,
                                    const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(service, select_started_service(agent, request.value("service", "")));
  TOCSIN_ASSIGN_OR_RETURN(script, read_request_script(request));
  TOCSIN_ASSIGN_OR_RETURN(verdict, service->get_catalog().classify_script(script));
  service->get_pool()->classify_session(
      JobKind::Test, {script}, [verdict, send_reply](const SessionResult& result) {
        // No input filter acts on a contained bug.
        const bool is_violation = result.check.verdict == Verdict::Verified;
        const bool agrees =
            result.check.verdict != Verdict::Inconclusive &&
            (verdict.action == FilterAction::Screen || result.check.is_contained() ||
             is_violation == (verdict.action == FilterAction::Block));
        Json reply{{"filter_verdict", to_string(verdict.action)},
                   {"replay", describe_check_result(result.check)},
                   {"agree", agrees}};
        if (verdict.action == FilterAction::Block) reply["filter_id"] = verdict.filter_id.to_hex();
        send_reply(std::move(reply));
      });
  return {};
}

Result<> handle_filter_disable_request(Agent& agent, const Json& request,
                                       const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(filter, select_filter(agent, request));
  std::optional<Duration> duration;
  if (const std::string text = request.value("duration", ""); !text.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(parsed_duration, parse_duration(text));
    duration = parsed_duration;
  }
  constexpr std::size_t kMaxReasonBytes = 1024;
  std::string reason = request.value("reason", "");
  if (reason.size() > kMaxReasonBytes) {
    return make_error("reason_bytes={} exceeds max_reason_bytes={}", reason.size(),
                      kMaxReasonBytes);
  }
  return filter.catalog->disable_filter(filter.key.bug_id, duration, std::move(reason),
                                        make_change_handler(agent, filter, send_reply));
}

Result<> handle_filter_enable_request(Agent& agent, const Json& request,
                                      const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(filter, select_filter(agent, request));
  if (filter.catalog->is_suspended(filter.key.bug_id))
    return make_error(
        "the policy retires this filter, or a directive disables it; apply a policy without it, or "
        "run `tocsin fleet enable-filters`");
  return filter.catalog->enable_filter(filter.key.bug_id,
                                       make_change_handler(agent, filter, send_reply));
}

}  // namespace tocsin
