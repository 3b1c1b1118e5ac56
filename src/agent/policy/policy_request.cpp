#include "agent/control_requests.h"
#include "agent/enrolment/host_enrolment.h"
#include "agent/policy/host_policy.h"

namespace tocsin {
namespace {

// A misspelt name would leave hosts without their settings.
Result<> check_names(const Policy& policy, const Roster& roster) {
  std::set<std::string> host_names;
  for (const PolicyRule& rule : policy.rules) {
    for (const std::string& site : rule.sites)
      TOCSIN_RETURN_IF_ERROR(check_site_name(roster, site));
  }
  for (const PolicyStage& stage : policy.stages) {
    for (const std::string& site : stage.sites)
      TOCSIN_RETURN_IF_ERROR(check_site_name(roster, site));
    host_names.insert(stage.hosts.begin(), stage.hosts.end());
  }
  for (HostIndex index = 0; index < roster.get_host_count() && !host_names.empty(); ++index)
    host_names.erase(roster.get_host(index).name);
  if (host_names.empty()) return {};
  return make_error("host=\"{}\" is not in the roster", *host_names.begin());
}

// The last entry counts the hosts of no stage.
std::vector<std::size_t> count_stage_hosts(const Policy& policy, const Roster& roster) {
  std::vector<std::size_t> counts(policy.stages.size() + 1);
  for (HostIndex index = 0; index < roster.get_host_count(); ++index)
    ++counts[policy.find_stage(roster.get_host(index)).value_or(policy.stages.size())];
  return counts;
}

}  // namespace

Result<> handle_policy_apply_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, decode_hex(request.at("encoded_policy").get<std::string>()));
  TOCSIN_ASSIGN_OR_RETURN(policy, decode_policy(encoding, agent.get_config().operator_key));
  HostPolicy& host_policy = agent.get_policy();
  const HostPolicy::Document& newest = host_policy.get_document(overlay::DocumentKind::Policy);
  const bool is_new = !newest.encoding || *newest.encoding != encoding;
  if (is_new && policy.version <= newest.id.version) {
    return make_error("policy version={} is not newer than the fleet's version={}", policy.version,
                      newest.id.version);
  }
  const Roster& roster = *agent.get_network().get_identity().roster;
  if (const Result<> names = check_names(policy, roster);
      is_new && !names && !request.value("allows_unknown_names", false)) {
    return make_error("{}; if it will join later, pass --allow-unknown-names",
                      names.error().message);
  }
  if (is_new) {
    TOCSIN_RETURN_IF_ERROR(host_policy.check_policy(policy));
    TOCSIN_RETURN_IF_ERROR(host_policy.offer_policy(encoding));
    agent.get_enrolment().announce_documents(true);
  }
  std::vector<std::size_t> counts = count_stage_hosts(policy, roster);
  Json reply{{"changed", is_new}, {"unstaged_host_count", counts.back()}};
  counts.pop_back();
  reply["stage_host_counts"] = counts;
  const auto is_enforcing = [](const PolicyRule& rule) { return rule.mode == GuardMode::Enforce; };
  if (std::ranges::any_of(policy.rules, is_enforcing))
    reply["warning"] = agent.get_enrolment().describe_witness_shortage();
  host_policy.await_review([&host_policy, reply, send_reply](const Result<>& result) mutable {
    if (!result) {
      return send_reply(make_error("the policy is spreading, but this host could not save it: {}",
                                   result.error().message));
    }
    reply.update(host_policy.describe_policy());
    send_reply(reply);
  });
  return {};
}

}  // namespace tocsin
