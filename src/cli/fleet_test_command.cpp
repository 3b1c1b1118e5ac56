// `tocsin fleet test`: sends the test alert, and collects the hosts' results.
#include <thread>

#include "agent/fleet_queries.h"
#include "agent/self_report.pb.h"
#include "agent/test_alert.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"
#include "config/config.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using fleet_wire::TestResult;
using Json = nlohmann::json;

constexpr Duration kFirstQueryDelay = 250ms;
constexpr Duration kMaxQueryDelay = 4s;
constexpr Duration kDeliveryTimeout = 4s;  // The last round of the flood is over by then.
constexpr std::size_t kMaxPrintedHostCount = 20;
constexpr int kMaxFullReportHostCount = 256;

struct TestOptions : AgentCommandOptions {
  std::string key_path;
  std::string timeout = "2m";
  bool lists_hosts = false;
};

// An interval of this process's clock.
struct Interval {
  TimePoint start_time;
  TimePoint end_time;
};

struct StartedTest {
  std::uint64_t issue_unix_us = 0;
  std::uint64_t start_unix_us = 0;
  Interval start;
  overlay::ReportDetail detail{};
};

// In order of progress.
enum class HostState : std::uint8_t {
  NoAnswer,
  NotReached,
  Running,
  SandboxFailed,
  DiskFailed,
  Passed
};

struct HostOutcome {
  std::string site;
  HostState state = HostState::NoAnswer;
  std::string error;
  Duration duration{};
  bool can_verify_services = true;
};

using Outcomes = std::map<std::string, HostOutcome>;  // By host name.

// A fleet of `tocsin init` has the operator's key beside its roster.
Result<PrivateKey> load_operator_key(const TestOptions& options) {
  if (!options.key_path.empty()) return PrivateKey::load_with_passphrase(options.key_path);
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  return PrivateKey::load(config.roster_file.parent_path() / "operator.key").map_error([](auto&&) {
    return Error{
        "this host may not test the fleet: run the command on the issuer or on the host that "
        "`tocsin fleet allow-queries` names, or pass the operator's key with --key"};
  });
}

Result<StartedTest> start_test(const TestOptions& options) {
  Json request{{"command", "fleet_test"}};
  TimePoint request_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(reply, query_agent(options, request));
  if (reply.contains("needs_key")) {
    TOCSIN_ASSIGN_OR_RETURN(key, load_operator_key(options));
    request["encoded_alert"] = encode_hex(sign_test_alert(key, reply.at("issue_unix_us")));
    request_time = get_current_time();
    TOCSIN_ASSIGN_OR_RETURN(signed_reply, query_agent(options, request));
    reply = std::move(signed_reply);
  }
  return StartedTest{reply.at("issue_unix_us"),
                     reply.at("start_unix_us"),
                     {request_time, get_current_time()},
                     reply.at("host_count") > kMaxFullReportHostCount
                         ? overlay::ReportDetail::Summary
                         : overlay::ReportDetail::Full};
}

// The wall clocks give the time. The age in a full report bounds it without them, so a wrong clock
// causes an error of at most the query's duration.
Duration estimate_duration(const StartedTest& test, const TestResult& result, Interval query) {
  const auto to_milliseconds_value = [](std::uint64_t microseconds) {
    return static_cast<double>(microseconds) / 1000;
  };
  const double age_ms = to_milliseconds_value(result.age_microseconds());
  const double min_ms =
      test.detail == overlay::ReportDetail::Summary
          ? 0
          : std::max(to_milliseconds(query.start_time - test.start.end_time) - age_ms, 0.0);
  const double max_ms =
      std::max(to_milliseconds(query.end_time - test.start.start_time) - age_ms, 0.0);
  const double wall_ms =
      to_milliseconds_value(result.finish_time()) - to_milliseconds_value(test.start_unix_us);
  return std::chrono::duration_cast<Duration>(1.0ms * std::clamp(wall_ms, min_ms, max_ms));
}

HostOutcome read_outcome(const StartedTest& test, const overlay::HostReport& answer,
                         Interval query) {
  fleet_wire::SelfReport report;
  if (answer.state != overlay::HostReport::State::Answered ||
      !report.ParseFromString(answer.report))
    return {};
  HostOutcome outcome{.state = HostState::NotReached,
                      .can_verify_services = std::ranges::all_of(
                          report.services(), &fleet_wire::ServiceReport::can_verify)};
  for (const TestResult& result : report.test_results()) {
    if (result.issue_time() != test.issue_unix_us) continue;
    outcome.state = HostState::Running;
    if (result.state() == TestResult::PASSED) outcome.state = HostState::Passed;
    if (result.state() == TestResult::SANDBOX_FAILED) outcome.state = HostState::SandboxFailed;
    if (result.state() == TestResult::DISK_FAILED) outcome.state = HostState::DiskFailed;
    outcome.error = make_printable(result.error());
    outcome.duration = estimate_duration(test, result, query);
  }
  return outcome;
}

Result<Outcomes> collect_outcomes(const TestOptions& options, const StartedTest& test,
                                  Duration timeout) {
  TOCSIN_ASSIGN_OR_RETURN(socket_path, load_control_socket_path(options.config_path));
  const TimePoint deadline = test.start.end_time + timeout;
  Outcomes outcomes;
  for (Duration delay = kFirstQueryDelay;; delay = std::min(2 * delay, kMaxQueryDelay)) {
    std::this_thread::sleep_for(std::min(delay, (deadline - get_current_time()) / 2));
    const TimePoint query_time = get_current_time();
    TOCSIN_ASSIGN_OR_RETURN(answers,
                            fetch_fleet_answers(socket_path, test.detail,
                                                std::max<Duration>(deadline - query_time, 1s)));
    const Interval query{query_time, get_current_time()};
    for (const overlay::HostReport& answer : answers.reports) {
      const RosterHost& host = answers.hosts.at(answer.host);
      HostOutcome& known = outcomes[host.name];
      if (HostOutcome outcome = read_outcome(test, answer, query); outcome.state > known.state)
        known = std::move(outcome);
      known.site = host.site;
    }
    // Hosts keep only the newest result of each key.
    const auto is_missing = [](const auto& entry) {
      return entry.second.state <= HostState::Running;
    };
    if (std::ranges::any_of(outcomes, is_missing)) {
      TOCSIN_RETURN_IF_ERROR(
          query_agent(options, {{"command", "fleet_test"}, {"issue_unix_us", test.issue_unix_us}}));
    }
    const bool is_flood_over = query_time >= test.start.end_time + kDeliveryTimeout;
    const auto is_pending = [&](const auto& entry) {
      const HostState state = entry.second.state;
      return state == HostState::Running || (state < HostState::Running && !is_flood_over);
    };
    if (std::ranges::none_of(outcomes, is_pending) || query.end_time >= deadline) return outcomes;
  }
}

std::pair<std::string_view, std::string> describe_failure(const HostOutcome& outcome) {
  switch (outcome.state) {
    case HostState::NoAnswer:
      return {"no_answer", "its agent is stopped or cut off, or its site's answers are limited"};
    case HostState::NotReached:
      return {"not_reached", "it did not get or accept the alert, or is older than version 0.7.0"};
    case HostState::Running:
      return {"timeout", "its sandbox or disk did not finish within --timeout"};
    case HostState::SandboxFailed:
      return {"sandbox", outcome.error};
    default:
      return {"disk", outcome.error};
  }
}

Json summarise_outcomes(const Outcomes& outcomes) {
  Json failures = Json::array();
  Json unready_hosts = Json::array();
  std::vector<std::pair<Duration, std::string_view>> durations;
  for (const auto& [name, outcome] : outcomes) {
    if (!outcome.can_verify_services) unready_hosts.push_back(name);
    if (outcome.state == HostState::Passed) {
      durations.emplace_back(outcome.duration, name);
      continue;
    }
    const auto [cause, detail] = describe_failure(outcome);
    failures.push_back(
        {{"host", name}, {"site", outcome.site}, {"cause", cause}, {"detail", detail}});
  }
  std::ranges::sort(durations);
  Json report{{"passed", failures.empty()},
              {"host_count", outcomes.size()},
              {"protected_count", durations.size()},
              {"median_host_ms", nullptr},
              {"last_host_ms", nullptr},
              {"last_host", nullptr},
              {"failed_hosts", std::move(failures)},
              {"cannot_verify_hosts", std::move(unready_hosts)}};
  if (durations.empty()) return report;
  const auto round_duration = [](Duration value) {
    return std::round(10 * to_milliseconds(value)) / 10;
  };
  report["median_host_ms"] = round_duration(durations[durations.size() / 2].first);
  report["last_host_ms"] = round_duration(durations.back().first);
  report["last_host"] = durations.back().second;
  return report;
}

void print_test_report(const TestOptions& options, const Json& report) {
  fmt::print("{} of {} hosts proved the test alert and saved the result.\n",
             report.at("protected_count").get<int>(), report.at("host_count").get<int>());
  if (!report.at("last_host").is_null()) {
    fmt::print("Half took {} ms, and the last, {}, took {} ms.\n",
               report.at("median_host_ms").get<double>(),
               make_printable(report.at("last_host").get<std::string>()),
               report.at("last_host_ms").get<double>());
  }
  if (const std::size_t count = report.at("cannot_verify_hosts").size(); count > 0) {
    fmt::print(
        "{} hosts cannot check alerts for one of their own services; see `tocsin fleet "
        "status --hosts`.\n",
        count);
  }
  Json rows = report.at("failed_hosts");
  if (rows.empty()) return;
  const std::size_t failed_count = rows.size();
  if (!options.lists_hosts && failed_count > kMaxPrintedHostCount)
    rows.erase(rows.begin() + kMaxPrintedHostCount, rows.end());
  fmt::print("\n");
  print_table(
      rows, {{"FAILED HOST", "host"}, {"SITE", "site"}, {"CAUSE", "cause"}, {"DETAIL", "detail"}});
  if (failed_count > rows.size())
    fmt::print("--hosts lists {} more.\n", failed_count - rows.size());
}

Result<> test_fleet(const TestOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(options.timeout));
  TOCSIN_ASSIGN_OR_RETURN(test, start_test(options));
  TOCSIN_ASSIGN_OR_RETURN(report, collect_outcomes(options, test, timeout).map(summarise_outcomes));
  TOCSIN_RETURN_IF_ERROR(
      print_report(options, report, std::bind_front(print_test_report, std::cref(options))));
  if (report.at("passed") == false) throw CLI::RuntimeError(1);
  return {};
}

}  // namespace

void add_fleet_test_command(CLI::App& group) {
  auto [parser, options] = add_agent_command(
      group, "test", "Send a harmless alert through every host's overlay, sandbox and disk",
      test_fleet);
  parser
      .add_option("--key", options.key_path,
                  "The operator's private key file, if this host is not authorised")
      ->check(reject_empty_value);
  parser.add_option("--timeout", options.timeout, "Limit on the whole test")->capture_default_str();
  parser.add_flag("--hosts", options.lists_hosts, "List every failed host, not only 20");
}

}  // namespace tocsin
