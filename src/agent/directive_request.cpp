#include "agent/control_requests.h"
#include "agent/policy/host_policy.h"
#include "platform/clock.h"
#include "roster/unicode.h"

namespace tocsin {
namespace {

bool has_host_name(const Roster& roster, std::string_view name) {
  for (HostIndex index = 0; index < roster.get_host_count(); ++index) {
    if (roster.get_host(index).name == name) return true;
  }
  return false;
}

// Its target may be one that no host has, so the client must not look for it.
bool ends_directive(const Directive& cancellation, const DirectiveSet& set) {
  return cancellation.duration_ms == 0 &&
         std::ranges::any_of(set.get_entries(), [&](const DirectiveSet::Entry& entry) {
           const Directive& other = entry.directive;
           return other.duration_ms > 0 && other.kind == cancellation.kind &&
                  other.service == cancellation.service &&
                  other.filter_id_prefixes == cancellation.filter_id_prefixes;
         });
}

}  // namespace

Result<> check_site_name(const Roster& roster, const std::string& site) {
  if (site.empty() || std::ranges::count(roster.get_site_names(), site) > 0) return {};
  return make_error("site=\"{}\" is not in the roster", make_printable(site));
}

Result<> handle_directive_request(Agent& agent, const Json& request,
                                  const ReplySender& send_reply) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, decode_hex(request.at("encoded_directive").get<std::string>()));
  TOCSIN_ASSIGN_OR_RETURN(directive, decode_directive(encoding, agent.get_config().operator_key));
  const Roster& roster = *agent.get_network().get_identity().roster;
  TOCSIN_RETURN_IF_ERROR(check_site_name(roster, directive.site));
  if (!directive.querier.empty() && !has_host_name(roster, directive.querier))
    return make_error("host=\"{}\" is not in the roster", make_printable(directive.querier));
  // A directive from the future would supersede its own cancellation.
  constexpr std::int64_t kMaxLeadMs = 60'000;
  const std::int64_t unix_time_ms = get_unix_time_ms();
  if (directive.issue_unix_ms > unix_time_ms + kMaxLeadMs) {
    return make_error(
        "the directive was issued {} s ahead of this host's clock; correct one of the two clocks",
        (directive.issue_unix_ms - unix_time_ms) / 1000);
  }
  if (directive.duration_ms > 0 && directive.get_expiry_unix_ms() <= unix_time_ms) {
    return make_error("the directive expired {} s ago",
                      (unix_time_ms - directive.get_expiry_unix_ms()) / 1000);
  }
  TOCSIN_RETURN_IF_ERROR(agent.add_directive(encoding));
  const DirectiveSet& set = agent.get_directives().get_set();
  for (const DirectiveSet::Entry& entry : set.get_entries()) {
    if (entry.encoding != encoding || set.is_superseded(entry.directive, unix_time_ms)) continue;
    Json description = describe_directive(directive);
    description["ends_directive"] = ends_directive(directive, set);
    Result<Json> reply = description;
    if (const auto filter_id = agent.get_policy().find_retired_filter(directive)) {
      reply = make_error(
          "the directive was sent, but the policy retires filter={}; apply a version without it",
          *filter_id);
    }
    agent.get_directives().save_directives([send_reply, reply](const Result<>& result) {
      if (result) return send_reply(reply);
      send_reply(make_error("the directive is in effect, but a restart can lose it: {}",
                            result.error().message));
    });
    return {};
  }
  return make_error("a newer directive supersedes this one");
}

}  // namespace tocsin
