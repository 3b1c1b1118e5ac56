#include "agent/incident_history.h"

#include <asio/io_context.hpp>
#include <nlohmann/json.hpp>

#include "agent/saved_state.h"

namespace tocsin {
namespace {

constexpr int kMaxBugCount = 32;
constexpr int kMaxSourceCount = 16;
constexpr int kMaxDetachedServiceCount = 64;

// Keeps the first half of the sources, which may have infected the host, and the latest ones.
void add_source(fleet_wire::BugReport& bug, const std::string& address, std::uint64_t count,
                std::uint64_t time) {
  auto& sources = *bug.mutable_sources();
  for (fleet_wire::AttackSource& source : sources) {
    if (source.address() == address)
      return source.set_exploit_count(source.exploit_count() + count);
  }
  if (sources.size() >= kMaxSourceCount) sources.erase(sources.begin() + kMaxSourceCount / 2);
  fleet_wire::AttackSource& source = *sources.Add();
  source.set_address(address);
  source.set_exploit_count(count);
  source.set_first_time(time);
}

void record_filter_event(fleet_wire::BugReport& bug, const nlohmann::json& event,
                         std::uint64_t time) {
  const std::string name = event.at("event");
  if (name == "alert_raised" || name == "alert_verified") {
    bug.set_is_retired(false);
    if (bug.proof_time() == 0) {
      bug.set_proof_time(time);
      bug.set_alert_id(decode_hex(event.value("alert_id", "")).value_or(""));
      bug.set_type(event.value("type", ""));
      bug.set_code_location(event.value("site", ""));
    }
  }
  if (name == "filter_retired" || name == "filter_restored" || name == "filter_saved")
    bug.set_is_retired(name == "filter_retired");
  // A crash of the agent may have lost the earlier events, whose times are at most this one's.
  if (name == "filter_retired") {
    if (bug.alert_id().empty())
      bug.set_alert_id(decode_hex(event.value("alert_id", "")).value_or(""));
    if (bug.proof_time() == 0) bug.set_proof_time(time);
    if (bug.save_time() == 0) bug.set_save_time(time);
  }
  if (name == "filter_saved" && bug.save_time() == 0) bug.set_save_time(time);
}

}  // namespace

IncidentHistory::IncidentHistory(asio::io_context& io_context, Path path, BackgroundWriter& writer)
    : path_(std::move(path)), writer_(writer), save_timer_(io_context) {}

Result<> IncidentHistory::load_history(const std::string& host_name, ByteView host_key) {
  TOCSIN_RETURN_IF_ERROR(load_saved_message(path_, history_));
  if (!history_.host_key().empty() && history_.host_key() != host_key &&
      history_.host_name() != host_name)
    history_.Clear();
  set_host(host_name, host_key);
  return {};
}

void IncidentHistory::set_host(const std::string& host_name, ByteView host_key) {
  if (history_.host_name() == host_name && history_.host_key() == host_key) return;
  history_.set_host_name(host_name);
  history_.set_host_key(Bytes(host_key));
  if (!history_.bugs().empty() || !history_.crashes().empty()) save_history();
}

IncidentHistory::~IncidentHistory() {
  if (is_save_pending_) save_history();
}

fleet_wire::BugReport& IncidentHistory::find_or_add_bug(const std::string& service,
                                                        const Bytes& filter_id) {
  auto& bugs = *history_.mutable_bugs();
  for (fleet_wire::BugReport& bug : bugs) {
    if (bug.service() == service && bug.filter_id() == filter_id) return bug;
  }
  if (bugs.size() >= kMaxBugCount) {
    bugs.erase(std::min_element(bugs.begin(), bugs.end(), [](const auto& left, const auto& right) {
      return left.reach_time() < right.reach_time();
    }));
  }
  fleet_wire::BugReport& bug = *bugs.Add();
  bug.set_service(service);
  bug.set_filter_id(filter_id);
  return bug;
}

std::string IncidentHistory::get_unexplained_crash(std::string_view service) const {
  for (const fleet_wire::UnexplainedCrash& crash : history_.crashes()) {
    if (crash.service() == service) return crash.reason();
  }
  return {};
}

void IncidentHistory::record_crash(const std::string& service, const std::string& reason) {
  auto& crashes = *history_.mutable_crashes();
  const auto entry = std::find_if(crashes.begin(), crashes.end(),
                                  [&](const auto& crash) { return crash.service() == service; });
  fleet_wire::UnexplainedCrash& crash = entry == crashes.end() ? *crashes.Add() : *entry;
  if (crash.reason() == reason) return;
  crash.set_service(service);
  crash.set_reason(reason);
  save_history();
}

std::string IncidentHistory::get_test_failure(std::string_view service,
                                              std::string_view build_id) const {
  for (const fleet_wire::FailedTest& test : history_.failed_tests()) {
    if (test.service() == service && test.build_id() == build_id) return test.error();
  }
  return {};
}

void IncidentHistory::record_test(const nlohmann::json& event) {
  const std::string service = event.value("service", "");
  const std::string error = event.value("error", "");
  auto& tests = *history_.mutable_failed_tests();
  const auto entry = std::find_if(tests.begin(), tests.end(),
                                  [&](const auto& test) { return test.service() == service; });
  if (entry == tests.end() && error.empty()) return;
  if (entry != tests.end()) tests.erase(entry);
  if (!error.empty()) {
    fleet_wire::FailedTest& test = *tests.Add();
    test.set_service(service);
    test.set_build_id(event.value("build_id", ""));
    test.set_error(error);
  }
  save_history();
}

void IncidentHistory::add_event(const nlohmann::json& event) {
  if (event.at("event") == "exec_unexplained") {
    (*history_.mutable_unexplained_execs())[event.value("service", "")] = event.value("reason", "");
    return save_history();
  }
  if (event.at("event") == "service_tested") return record_test(event);
  if (event.at("event") == "crash_unexplained")
    return record_crash(event.value("service", ""), event.value("reason", ""));
  if (event.value("may_hold_credential", false)) {
    (*history_.mutable_credential_alert_ids())[event.value("service", "")] =
        event.value("alert_id", "");
    save_history();
  }
  if (!event.contains("filter_id")) return;
  fleet_wire::BugReport& bug = find_or_add_bug(
      event.value("service", ""), decode_hex(event.value("filter_id", "")).value_or(""));
  const std::string name = event.at("event");
  const std::uint64_t time =
      std::max<std::int64_t>(event.at("time_unix_ns").get<std::int64_t>() / 1000, 1);
  record_filter_event(bug, event, time);
  // The guard's event also counts the input from which screening raised an alert, and in observe
  // mode the input that reached a known bug.
  const std::uint64_t count =
      event.value("detector", "") == "screening" || name == "known_bug_reached"
          ? 0
          : 1 + event.value("suppressed_count", std::uint64_t{0});
  if (name == "input_blocked") bug.set_blocked_count(bug.blocked_count() + count);
  if (const Result<Endpoint> client = parse_endpoint(event.value("client", ""));
      client && event.contains("reached_service")) {
    add_source(bug, client->address, count, time);
  }
  if (event.value("reached_service", false) && bug.reach_time() == 0) {
    bug.set_reach_time(time);
    return save_history();
  }
  if (std::exchange(is_save_pending_, true)) return;
  save_timer_.expires_after(std::chrono::seconds(5));
  save_timer_.async_wait([this](std::error_code error) {
    if (!error && is_save_pending_) save_history();
  });
}

void IncidentHistory::record_detachment(const std::string& service, Protocol protocol,
                                        std::uint16_t port) {
  auto& services = *history_.mutable_detached_services();
  services.erase(std::remove_if(services.begin(), services.end(),
                                [&](const auto& entry) { return entry.name() == service; }),
                 services.end());
  if (services.size() >= kMaxDetachedServiceCount) services.erase(services.begin());
  fleet_wire::DetachedService& entry = *services.Add();
  entry.set_name(service);
  entry.set_is_udp(protocol == Protocol::Udp);
  entry.set_port(port);
  save_history();
}

void IncidentHistory::rename_services(const std::map<std::string, std::string>& former_names) {
  if (former_names.empty()) return;
  const auto get_current_name = [&](const std::string& name) {
    const auto entry =
        std::ranges::find_if(former_names, [&](const auto& names) { return names.second == name; });
    return entry == former_names.end() ? name : entry->first;
  };
  const auto rename_entries = [&](auto& entries) {
    for (auto& entry : entries) entry.set_service(get_current_name(entry.service()));
  };
  rename_entries(*history_.mutable_bugs());
  rename_entries(*history_.mutable_crashes());
  rename_entries(*history_.mutable_failed_tests());
  for (auto* map :
       {history_.mutable_credential_alert_ids(), history_.mutable_unexplained_execs()}) {
    for (const auto& [name, value] : std::exchange(*map, {}))
      (*map)[get_current_name(name)] = value;
  }
  save_history();
}

void IncidentHistory::acknowledge_attacks() {
  for (fleet_wire::BugReport& bug : *history_.mutable_bugs()) {
    bug.clear_reach_time();
    bug.clear_sources();
  }
  history_.clear_crashes();
  history_.clear_detached_services();
  history_.clear_unexplained_execs();
  history_.clear_credential_alert_ids();
  save_history();
}

void IncidentHistory::save_history() {
  is_save_pending_ = false;
  writer_.submit_write("the incident history",
                       [path = path_, content = history_.SerializeAsString()] {
                         return write_file_atomically(path, content);
                       });
}

}  // namespace tocsin
