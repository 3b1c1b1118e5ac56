#include "agent/control_requests.h"
#include "agent/enrolment/host_enrolment.h"
#include "roster/unicode.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

Json describe_token(const Issuer& issuer, const std::string& token_id) {
  const IssuerRegistry& registry = issuer.get_registry();
  const IssuerRegistry::TokenRecord& token = registry.tokens.at(token_id);
  const std::string fault = issuer.find_token_fault(token);
  return {
      {"id", token_id},
      {"site", token.site},
      {"use_count", token.use_count},
      {"max_use_count", token.max_use_count},
      {"remaining_ms", token.expiry_time_ms - std::min(token.expiry_time_ms, registry.run_time_ms)},
      {"state", fault.empty() ? "valid" : fault}};
}

// The operator hears of a change only once a restart cannot undo it.
void reply_when_saved(Agent& agent, Json reply, const ReplySender& send_reply) {
  agent.get_enrolment().get_issuer_service().save_state(
      [reply = std::move(reply), send_reply](const Result<>& result) {
        if (result) return send_reply(reply);
        send_reply(make_error("the change is in effect, but a restart can lose it: {}",
                              result.error().message));
      });
}

Result<Issuer*> get_issuer(Agent& agent) {
  return agent.get_enrolment().get_issuer_service().get_issuer();
}

}  // namespace

Result<> handle_token_create_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(issuer, get_issuer(agent));
  TOCSIN_ASSIGN_OR_RETURN(lifetime, parse_duration(request.at("lifetime").get<std::string>()));
  if (lifetime < 1ms) return make_error("--valid-for must be at least 1ms");
  const HostIdentity& identity = agent.get_network().get_identity();
  std::string site = normalise_text(request.value("site", ""));
  if (site.empty()) site = identity.roster->get_host(identity.index).site;
  TOCSIN_ASSIGN_OR_RETURN(token, issuer->create_token(site, request.at("max_use_count"), lifetime));
  Json reply = describe_token(*issuer, compute_token_id(token.secret));
  agent.get_context().events.write_event("token_created",
                                         {{"token_id", reply.at("id")}, {"site", site}});
  reply["token"] = format_token(token);
  reply["new_site"] = !check_site_name(*identity.roster, site);
  reply_when_saved(agent, std::move(reply), send_reply);
  return {};
}

Result<> handle_token_list_request(Agent& agent, const Json& /*request*/,
                                   const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(issuer, get_issuer(agent));
  Json tokens = Json::array();
  for (const auto& [token_id, token] : issuer->get_registry().tokens)
    tokens.push_back(describe_token(*issuer, token_id));
  send_reply(tokens);
  return {};
}

Result<> handle_token_revoke_request(Agent& agent, const Json& request,
                                     const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(issuer, get_issuer(agent));
  const std::string token_id = request.at("id");
  TOCSIN_ASSIGN_OR_RETURN(names, issuer->revoke_token(token_id, request.at("removes_hosts")));
  agent.get_context().events.write_event("token_revoked", {{"token_id", token_id}});
  Json reply = describe_token(*issuer, token_id);
  reply["removed_hosts"] = names;
  reply_when_saved(agent, std::move(reply), send_reply);
  return {};
}

Result<> handle_issuer_remove_request(Agent& agent, const Json& request,
                                      const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(issuer, get_issuer(agent));
  std::vector<std::string> names = request.at("names");
  for (std::string& name : names) name = normalise_text(name);
  TOCSIN_ASSIGN_OR_RETURN(removed_names, issuer->remove_hosts(names));
  reply_when_saved(agent, {{"removed_hosts", removed_names}}, send_reply);
  return {};
}

Result<> handle_issuer_status_request(Agent& agent, const Json& /*request*/,
                                      const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(issuer, get_issuer(agent));
  const IssuerGrant& grant = issuer->get_grant();
  const IssuerRegistry& registry = issuer->get_registry();
  const Roster& roster = *agent.get_network().get_identity().roster;
  Json new_hosts = Json::array();
  std::size_t expired_count = 0;
  for (const auto& [key, entry] : registry.hosts) {
    const std::optional<HostIndex> index = roster.find_host(key);
    expired_count += entry.state == IssuerRegistry::HostState::Expired ? 1 : 0;
    if (!index || roster.get_age(*index) == kMatureAge) continue;
    new_hosts.push_back({{"name", entry.host.name},
                         {"site", entry.host.site},
                         {"address", to_string(entry.host.address)},
                         {"token_id", entry.token_id}});
  }
  send_reply(Json{{"sites", grant.sites},
                  {"rate", to_string(grant.rate)},
                  {"probation_s", grant.probation / 1s},
                  {"expiry_s", grant.expiry / 1s},
                  {"revision", roster.get_revision()},
                  {"host_count", roster.get_host_count()},
                  {"counted_host_count", count_counted_hosts(roster)},
                  {"expired_host_count", expired_count},
                  {"pending_change_count", issuer->get_pending_change_count()},
                  {"hosts_on_probation", new_hosts}});
  return {};
}

Result<> handle_roster_save_request(Agent& agent, const Json& /*request*/,
                                    const ReplySender& send_reply) {
  agent.get_enrolment().save_roster([send_reply](const Result<>& result) {
    send_reply(result.map([] { return Json::object(); }));
  });
  return {};
}

}  // namespace tocsin
