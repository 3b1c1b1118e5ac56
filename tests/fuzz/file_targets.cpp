// Parsers of the files that an operator supplies.

#include "config/config.h"
#include "directive/directive_set.h"
#include "pcap/session_capture.h"
#include "report/html_report.h"
#include "report/incident.h"
#include "roster/inventory.h"
#include "roster/unsigned_roster.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/roster/sample_roster.h"

namespace tocsin::fuzz {
namespace {

using report::Json;

Alert make_alert() { return {"toy", ViolationType::ExecutionControl, {"ID", "marker"}, {1, 1, 4}}; }

std::vector<Bytes> make_alert_seeds() { return {encode_alert(make_alert())}; }

bool run_alert(ByteView input) {
  const Result<Alert> alert = decode_alert(input);
  if (!check_result(alert)) return false;
  check_invariant(encode_alert(*alert) == input, "an alert has one encoding");
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    const std::vector<CaptureListener> listeners(UINT8_MAX + 1, {protocol, 1});
    const auto capture = encode_session_capture({alert->messages, alert->layout}, listeners, 0);
    check_invariant(capture && capture->size() > count_session_bytes(alert->messages),
                    "a capture is larger than its session");
  }
  return true;
}

// The input lacks the signature. The target adds it, so that mutations reach the body's parser.
std::vector<Bytes> make_roster_seeds() {
  const Bytes encoding = make_sample_roster(make_sample_hosts(4))->get_encoding();
  return {encoding.substr(0, encoding.size() - kSignatureBytes)};
}

bool run_roster(ByteView input) {
  static const PrivateKey key = make_sample_operator_key();
  check_invariant(!check_result(Roster::decode(Bytes(input), key.get_public_key())),
                  "a roster without a signature is refused");
  const Bytes signature =
      key.sign_message(Bytes("TOCSIN ROSTER\n").append(compute_sha256(input).as_bytes()));
  const auto roster = Roster::decode(Bytes(input) + signature, key.get_public_key());
  if (!check_result(roster)) return false;
  HostIndex index = 0;
  for (const RosterHost& host : (*roster)->list_hosts()) {
    check_invariant((*roster)->find_host(host.public_key) == index++, "each key has its index");
    check_printable(host.name + host.site + to_string(host.address));
  }
  return true;
}

// As for rosters, the target adds the signature.
std::vector<Bytes> make_directive_seeds() {
  const Directive directive{
      DirectiveKind::DisableFilters, 1000, 60'000, "site-1", "toy", {"0123abcd"}, "reason"};
  const Bytes encoding = require_value(sign_directive(directive, make_sample_operator_key()));
  return {encoding.substr(0, encoding.size() - kSignatureBytes)};
}

bool run_directive(ByteView input) {
  static const PrivateKey key = make_sample_operator_key();
  DirectiveSet directives;
  check_invariant(!check_result(directives.add_directive(input, key.get_public_key())),
                  "a directive without a signature is refused");
  const Bytes encoding = Bytes(input) + key.sign_message(input);
  if (!check_result(directives.add_directive(encoding, key.get_public_key()))) return false;
  const Directive& directive = directives.get_entries().front().directive;
  check_printable(directive.site + directive.service);
  check_invariant(
      get_directive_state(directive, directive.issue_unix_ms + kMaxDirectiveDurationMs) ==
          DirectiveState::Expired,
      "a directive expires within kMaxDirectiveDurationMs");
  return true;
}

std::vector<Bytes> make_inventory_seeds() {
  std::vector<RosterHost> hosts = make_sample_hosts(2);
  hosts[1].name = "=\"dock\", 1";
  hosts[1].address.address = "::1";
  const Bytes with_commas = format_inventory(hosts);
  Bytes with_semicolons = with_commas;
  std::replace(with_semicolons.begin(), with_semicolons.end(), ',', ';');
  return {with_commas, "\xef\xbb\xbfTitle\r\n" + with_semicolons};
}

bool run_inventory(ByteView input) {
  const Result<Inventory> inventory = parse_inventory(input);
  if (!check_result(inventory) || !check_result(validate_roster_hosts(inventory->hosts)))
    return false;
  check_invariant(
      require_value(parse_inventory(format_inventory(inventory->hosts))).hosts == inventory->hosts,
      "an inventory survives formatting");
  return true;
}

std::vector<Bytes> make_unsigned_roster_seeds() {
  return {encode_unsigned_roster({1, make_sample_hosts(2)}).dump()};
}

bool run_unsigned_roster(ByteView input) {
  const Result<UnsignedRoster> roster = parse_unsigned_roster(input);
  if (!check_result(roster) || !check_result(validate_roster_hosts(roster->hosts))) return false;
  const Bytes encoding = encode_unsigned_roster(*roster).dump();
  check_invariant(require_value(parse_unsigned_roster(encoding)).hosts == roster->hosts,
                  "an unsigned roster survives encoding");
  return true;
}

std::vector<Bytes> make_config_seeds() {
  const Bytes host = "data_directory = 'd'\nkey_file = 'k'\nroster_file = 'r'\noperator_key = '" +
                     make_sample_operator_key().get_public_key().to_string() + "'\n";
  return {host + "listen = '[::1]:1'\n[overlay]\nneighbour_count = 4\nflooding = true\n",
          host + R"([[service]]
name = "a"
listen = "10.0.0.1:2"
command = ["/toy", "{port}"]
environment = ["A=b"]
allow = ["10.0.0.0/8", "fd00::/8"]
framing = "length-prefixed"
length_prefix = { offset = 1, width = 2, byte_order = "little", adjustment = -3 }
hold_timeout = "250ms"
shadow_share = 0.5
max_frame_bytes = 4096
)",
          host + R"([[service]]
name = "b"
protocol = "udp"
listen = "127.0.0.1:3"
backend = "127.0.0.1:4"
command = ["/toy"]
[service.replica]
files = ["/f"]
seed_data = [{ source = "s", destination = "/d" }]
backend_stubs = [{ endpoint = "10.0.0.2:5", reply = { hex = "00ff" } }]
probe_request = "ping"
replay_timeout = "2s"
)"};
}

bool run_config(ByteView input) {
  const Result<Config> config = parse_config(input, "/etc/tocsin/tocsin.toml");
  if (!check_result(config)) return false;
  for (const ServiceConfig& service : config->services)
    require_value(validate_guard_settings(service.guard));
  return true;
}

// The seeds' text contains this tag, which a page never has.
constexpr const char* kMarkerTag = "<marker>";

void check_page(const Json& outbreak) {
  check_invariant(report::render_html_report(outbreak).find(kMarkerTag) == std::string::npos,
                  "text from the input is escaped");
}

std::vector<Bytes> make_event_log_seeds() {
  Bytes log;
  std::int64_t index = 0;
  for (const char* name : {"alert_raised", "filter_saved", "input_blocked", "filter_disabled"}) {
    const Json event{{"event", name},
                     {"host", index == 3 ? kMarkerTag : fmt::format("host-{}", index)},
                     {"time_unix_ns", 1'800'000'000'000'000'000 + index * 1'000'000},
                     {"service", kMarkerTag},
                     {"mode", "enforce"},
                     {"filter_id", kMarkerTag},
                     {"alert_id", compute_alert_id(encode_alert(make_alert())).to_hex()},
                     {"type", kMarkerTag},
                     {"site", kMarkerTag},
                     {"client", "127.0.0.1:5"},
                     {"suppressed_count", 1},
                     {"reached_service", index == 0}};
    log += event.dump() + '\n';
    ++index;
  }
  return {log};
}

Result<Json> describe_log(ByteView log, const std::optional<Alert>& alert) {
  static const std::vector<RosterHost> hosts = make_sample_hosts(3);
  report::EventIndex index;
  require_value(index.add_log(log));
  TOCSIN_ASSIGN_OR_RETURN(incident, report::describe_incident(std::move(index), hosts, alert));
  std::stringstream text;
  report::write_incident_json(incident, text);
  check_invariant(Json::parse(text) == incident.outbreak, "a small incident's page has every row");
  return std::move(incident.outbreak);
}

bool run_event_log(ByteView input) {
  const Result<Json> outbreak = describe_log(input, std::nullopt);
  if (!check_result(outbreak)) return false;
  check_page(*outbreak);
  return true;
}

std::vector<Bytes> make_outbreak_seeds() {
  return {require_value(describe_log(make_event_log_seeds()[0], make_alert())).dump()};
}

bool run_outbreak(ByteView input) {
  try {
    check_page(Json::parse(input));
    return true;
  } catch (const Json::exception&) {
    return false;
  }
}

}  // namespace

std::vector<Target> list_file_targets() {
  return {{"alert", make_alert_seeds, run_alert},
          {"roster", make_roster_seeds, run_roster},
          {"directive", make_directive_seeds, run_directive},
          {"inventory", make_inventory_seeds, run_inventory},
          {"unsigned_roster", make_unsigned_roster_seeds, run_unsigned_roster},
          {"config", make_config_seeds, run_config},
          {"event_log", make_event_log_seeds, run_event_log},
          {"outbreak", make_outbreak_seeds, run_outbreak}};
}

}  // namespace tocsin::fuzz
