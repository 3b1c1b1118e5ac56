#include "report/event_index.h"

#include <algorithm>

#include "common/endpoint.h"
#include "report/outbreak.h"

namespace tocsin::report {
namespace {

constexpr std::int64_t kMinPlausibleTimeNs = 1'577'836'800'000'000'000;  // 2020-01-01.
constexpr std::size_t kMaxLineBytes = 65536;

// Unlike get<>, this refuses a negative or fractional value instead of converting it.
std::int64_t get_natural_number(const Json& value) {
  return static_cast<std::int64_t>(
      std::min<std::uint64_t>(value.get_ref<const Json::number_unsigned_t&>(), kUnknownTimeNs));
}

// Like operator[], and charges a new entry to the index.
template <typename Map>
typename Map::mapped_type& get_entry(EventIndex& index, Map& map, const std::string& key) {
  constexpr std::size_t kNodeOverheadBytes = 48;
  const auto [entry, is_new] = map.try_emplace(key);
  if (is_new) index.estimated_bytes += kNodeOverheadBytes + sizeof(*entry) + key.size();
  return entry->second;
}

void replace_text(EventIndex& index, std::string& field, const std::string& text) {
  index.estimated_bytes += text.size() - std::min(text.size(), field.capacity());
  field = text;
}

void update_filter_state(std::string_view name, const Json& event, std::int64_t time_ns,
                         HostEvidence& host) {
  const bool is_installed = name == "filter_saved" || name == "filter_restored";
  if (is_installed) host.is_enabled.update_value({!event.value("disabled", false), time_ns});
  if (is_installed) host.is_contained.update_value({event.value("contained", false), time_ns});
  if (name == "filter_contained" || name == "filter_confirmed")
    host.is_contained.update_value({name == "filter_contained", time_ns});
  if (name == "filter_enabled" || name == "filter_disabled")
    host.is_enabled.update_value({name == "filter_enabled", time_ns});
  if (is_installed || name == "filter_retired")
    host.is_retired.update_value({!is_installed, time_ns});
}

void add_source(const std::string& endpoint, const Occurrences& exploits, EventIndex& index,
                BugEvidence& bug) {
  if (const Result<Endpoint> client = parse_endpoint(endpoint))
    get_entry(index, bug.exploits_by_address, client->address).add_occurrences(exploits);
}

void add_exploit(const Json& event, std::int64_t time_ns, EventIndex& index, BugEvidence& bug,
                 HostEvidence& host) {
  // An input_blocked event can describe the same input as either of these.
  const bool may_be_duplicate =
      event.value("detector", "") == "screening" || event["event"] == "known_bug_reached";
  const std::uint64_t count = may_be_duplicate ? 0 : 1;
  if (event.at("reached_service").get<bool>()) {
    host.exploits.add_occurrences({1, time_ns});
  } else {
    bug.blocked_count +=
        count +
        (event.contains("suppressed_count") ? get_natural_number(event["suppressed_count"]) : 0);
  }
  add_source(event.at("client"), {count, time_ns}, index, bug);
}

void add_unproven_alert(const Json& event, std::int64_t time_ns, EventIndex& index,
                        ServiceEvidence& service) {
  constexpr std::size_t kMaxAlertCount = 16;
  const auto* const state =
      std::ranges::find(kUnprovenStates, event.at("state").get<std::string>());
  if (state == kUnprovenStates.end()) return;
  auto& states = service.unproven_states;
  const std::string prefix =
      event.at("alert_id").get<std::string>().substr(0, kAlertIdPrefixLength);
  (states.size() == kMaxAlertCount ? states[prefix] : get_entry(index, states, prefix))
      .update_value({static_cast<std::size_t>(state - kUnprovenStates.begin()), time_ns});
  if (states.size() > kMaxAlertCount)
    states.erase(std::ranges::min_element(states, {},
                                          [](const auto& entry) { return entry.second.time_ns; }));
}

void add_event(const Json& event, EventIndex& index) {
  const std::string name = event.at("event");
  const std::string host_name = event.at("host");
  const std::string service = event.value("service", "");
  const std::int64_t host_time_ns = get_natural_number(event.at("time_unix_ns"));
  auto& modes = get_entry(index, index.services_by_host, host_name);
  if (service.empty()) return;
  ServiceEvidence& evidence = get_entry(index, modes, service);
  if (name == "alert_unproven") return add_unproven_alert(event, host_time_ns, index, evidence);
  if (event.contains("mode"))
    evidence.is_observing.update_value(
        {event["mode"].get<std::string>() == "observe", host_time_ns});
  if (!event.contains("filter_id")) return;

  const std::int64_t time_ns = host_time_ns < kMinPlausibleTimeNs ? kUnknownTimeNs : host_time_ns;
  if (time_ns == kUnknownTimeNs) index.hosts_with_unset_clock.insert(host_name);
  BugEvidence& bug = get_entry(index, index.bugs_by_filter_id, event["filter_id"]);
  HostEvidence& host = get_entry(index, bug.hosts_by_name, host_name);
  bug.events.add_occurrences({1, time_ns});
  if (name == "alert_raised" || name == "alert_verified") {
    replace_text(index, bug.type, event.at("type"));
    replace_text(index, bug.site, event.at("site"));
  }
  replace_text(index, bug.service, service);
  if (event.contains("alert_id"))
    get_entry(index, bug.proofs_by_alert_id, event["alert_id"]).add_occurrences({1, time_ns});
  if (event.contains("reached_service")) add_exploit(event, time_ns, index, bug, host);
  // These two keys are totals, which only the events made from a fleet query have.
  if (event.contains("blocked_count"))
    bug.blocked_count += get_natural_number(event["blocked_count"]);
  if (event.contains("exploit_count")) {
    add_source(to_string(Endpoint{event.at("address"), 1}),
               {static_cast<std::uint64_t>(get_natural_number(event["exploit_count"])), time_ns},
               index, bug);
  }
  if (name == "filter_saved") host.saves.add_occurrences({1, time_ns});
  update_filter_state(name, event, host_time_ns, host);
}

}  // namespace

void Occurrences::add_occurrences(const Occurrences& other) {
  count += other.count;
  first_time_ns = std::min(first_time_ns, other.first_time_ns);
}

Result<> EventIndex::add_log(std::string_view content) {
  while (!content.empty()) {
    const std::string_view line = content.substr(0, content.find('\n'));
    content.remove_prefix(std::min(content.size(), line.size() + 1));
    try {
      add_event(Json::parse(line.substr(0, kMaxLineBytes)), *this);
    } catch (const Json::exception&) {
      ++invalid_line_count;
    }
    if (estimated_bytes > kMaxIndexBytes) {
      return make_error("the events of host_count={} and filter_count={} exceed max_index_bytes={}",
                        services_by_host.size(), bugs_by_filter_id.size(), kMaxIndexBytes);
    }
  }
  return {};
}

}  // namespace tocsin::report
