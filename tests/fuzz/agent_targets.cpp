// What the agent receives from the command line and from fleet status queries.

#include <spdlog/spdlog.h>

#include <csignal>

#include "agent/control_client.h"
#include "agent/control_requests.h"
#include "agent/fleet_summary.h"
#include "common/json.h"
#include "config/local_fleet.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/roster/sample_roster.h"
#include "tests/verifier/pool_fixture.h"

namespace tocsin::fuzz {
namespace {

// A fleet of one real agent, with a toy service and a filter.
class AgentFixture {
 public:
  AgentFixture() {
    spdlog::set_level(spdlog::level::off);
    // The store's thread inherits the mask, and would otherwise take a ReplicaPool's signals.
    sigset_t signals{};
    sigaddset(&signals, SIGCHLD);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const Config config = write_config();
    agent_.emplace(io_context_, config, require_value(load_host_identity(config)),
                   require_value(Store::open(config.data_directory)));
    require_value(agent_->start([](const Result<>& result) { require_value(result); }));
    const Json submission{{"command", "alert_submit"},
                          {"encoded_alert", encode_hex(encode_alert(make_label_alert()))}};
    check_invariant(wait_until(io_context_,
                               [&] { return send_request(submission) && !list_filters().empty(); }),
                    "the agent installs a filter");
  }

  Json list_filters() { return require_value(send_request({{"command", "filter_list"}})); }

  Result<Json> send_request(const Json& request) {
    const auto reply = std::make_shared<std::optional<Result<Json>>>();
    const ReplySender send_reply = [reply](Result<Json> result) {
      check_invariant(!reply->has_value(), "a request has at most one reply");
      reply->emplace(std::move(result));
    };
    try {
      handle_control_request(*agent_, request, send_reply);
    } catch (const Json::exception&) {
      send_reply(make_error("invalid control request"));
    }
    io_context_.poll();
    check_invariant(wait_until(io_context_, [&] { return reply->has_value(); }),
                    "a request has a reply");
    return **reply;
  }

 private:
  [[nodiscard]] Config write_config() const {
    const std::string address = get_private_loopback_address();
    std::vector<LocalHost> hosts = require_value(make_loopback_hosts(1));
    hosts[0].roster_entry.address.address = address;
    hosts[0].extra_config = fmt::format(
        "[[service]]\nname = 'toy'\nlisten = '{}:17000'\ncommand = ['{}', '{{port}}']\n", address,
        Path(get_sibling_path("toys/freightd")).native());
    require_value(write_local_fleet(directory_.get_path(), make_sample_operator_key(), hosts));
    return require_value(load_config(get_host_config_path(directory_.get_path(), 0)));
  }

  TemporaryDirectory directory_;
  asio::io_context io_context_;
  std::optional<Agent> agent_;
};

AgentFixture& get_agent() {
  static AgentFixture agent;
  return agent;
}

std::vector<Bytes> make_control_seeds() {
  const Json filter = get_agent().list_filters().at(0);
  const Bytes alert = encode_hex(encode_alert(make_label_alert()));
  const Json requests = {
      {{"command", "alert_show"}, {"id", filter.at("alert_id")}},
      {{"command", "alert_submit"}, {"encoded_alert", alert}},
      {{"command", "alert_verify"}, {"encoded_alert", alert}},
      {{"command", "filter_disable"},
       {"id", filter.at("id")},
       {"duration", "1ms"},
       {"reason", "a"}},
      {{"command", "filter_enable"}, {"id", filter.at("id")}},
      {{"command", "filter_show"}, {"id", filter.at("id")}, {"service", "toy"}},
      {{"command", "filter_test"},
       {"script", encode_hex(encode_script({.messages = {"first", "second"}}))}},
      {{"command", "fleet_status"}, {"timeout", "1s"}, {"site", "site-0"}},
      {{"command", "gate_open"}, {"duration", "1.5h"}, {"service", "toy"}, {"reason", "a"}}};
  std::vector<Bytes> seeds;
  for (const Json& request : requests) seeds.push_back(request.dump());
  for (const char* command : {"alert_list", "filter_list", "reload", "service_describe",
                              "service_test", "status", "service_restart"})
    seeds.push_back(Json{{"command", command}}.dump());
  return seeds;
}

bool run_control_request(ByteView input) {
  const Result<Json> reply = parse_json(input).and_then(
      [](const Json& request) { return get_agent().send_request(request); });
  if (!check_result(reply)) return false;
  check_invariant(Json::accept(encode_json(*reply)), "a reply is valid JSON");
  return true;
}

fleet_wire::SelfReport make_self_report(std::uint32_t saved_filter_count) {
  fleet_wire::SelfReport report;
  fleet_wire::ServiceReport& service = *report.add_services();
  service.set_name("toy");
  service.set_can_verify(true);
  service.set_saved_filter_count(saved_filter_count);
  return report;
}

std::vector<Bytes> make_self_report_seeds() {
  return {make_self_report(1).SerializeAsString(), make_self_report(2).SerializeAsString()};
}

bool run_self_report(ByteView input) {
  static const auto roster = make_sample_roster(make_sample_hosts(4));
  constexpr auto kAnswered = overlay::HostReport::State::Answered;
  const Bytes honest_report = make_self_report(2).SerializeAsString();
  const Json summary = summarize_fleet(roster->list_hosts(),
                                       {{0, kAnswered, honest_report},
                                        {1, kAnswered, honest_report},
                                        {2, kAnswered, honest_report},
                                        {3, kAnswered, Bytes(input)}},
                                       input.size() % 2 == 0 ? "" : "toy");
  check_invariant(summary["hosts"][0]["states"] == Json{"protected"},
                  "a report changes only its own host");
  for (const Json& count : summary["totals"]) check_invariant(count <= 4, "a host counts once");
  return summary["totals"]["unreachable_count"] == 0;
}

}  // namespace

std::vector<Target> list_agent_targets() {
  return {{"control_request", make_control_seeds, run_control_request},
          {"self_report", make_self_report_seeds, run_self_report}};
}

}  // namespace tocsin::fuzz
