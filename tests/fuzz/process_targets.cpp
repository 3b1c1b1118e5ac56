// Parsers of the messages between the processes of one host.

#include "alert/alert.h"
#include "filter/filter_set.h"
#include "guard/control/guard_wire.h"
#include "platform/inet_socket.h"
#include "sandbox/linux/spec/spec_encoding.h"
#include "supervisor/linux/protocol.h"
#include "supervisor/protocol.pb.h"
#include "tests/filter/examples.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/result_matchers.h"
#include "worker/protocol.h"

namespace tocsin::fuzz {
namespace {

std::vector<Bytes> make_filter_seeds() {
  return {encode_filter(make_digit_filter()),
          encode_filter(demote_to_screening(make_digit_filter()))};
}

bool run_filter(ByteView input) {
  const Result<Filter> filter = decode_filter(input);
  if (!check_result(filter)) return false;
  require_value(decode_filter(encode_filter(*filter)));
  check_printable(describe_filter(*filter));
  if (!filter->specific || !filter->can_block) return true;
  Session example;
  ByteReader reader(filter->specific->example);
  for (const std::uint32_t length : filter->specific->message_lengths)
    example.emplace_back(require_value(reader.read_bytes(length, "message")));
  FilterSet filters;
  filters.add_filter({}, *filter);
  check_invariant(filters.classify_session(example).action == FilterAction::Block,
                  "a filter blocks its example");
  for (char& byte : example.back()) {
    ++byte;
    check_invariant((filters.classify_session(example).action == FilterAction::Block) ==
                        filter->specific->matches_session(example),
                    "the index agrees with the filter");
  }
  return true;
}

std::vector<Bytes> make_worker_seeds() {
  const Filter filter = make_digit_filter();
  worker_protocol::Report report;
  report.set_description("no violation");
  report.mutable_self_test()->set_reply("pong");
  const Bytes refutation = report.SerializeAsString();
  *report.mutable_bug() = encode_bug({filter.type, filter.code_location});
  report.set_filter(encode_filter(filter));
  report.set_is_filter_pending(true);
  report.mutable_analysis()->set_alert(encode_alert({"toy", filter.type, {"ID"}, {0, 0, 1}}));
  (*report.mutable_analysis()->mutable_known_bugs_by_candidate())[1] = report.bug();
  return {refutation, report.SerializeAsString()};
}

bool run_worker_report(ByteView input) {
  worker_protocol::Job job;
  job.mutable_check()->set_needs_filter(true);
  check_result(decode_worker_report(input, job, "toy"));
  encode_scripts({{.messages = {"a"}}, {.messages = {"b"}}},
                 *job.mutable_analysis()->mutable_candidates());
  job.mutable_analysis()->add_exec_signatures("lp");
  const Result<WorkerReport> report = decode_worker_report(input, job, "toy");
  if (!check_result(report)) return false;
  check_printable(report->tracing_error + report->result.check.description +
                  report->result.check.bug.code_location + report->analysis.error +
                  report->self_test.error);
  const auto& finding = report->analysis.finding;
  check_invariant(!finding || finding->candidate_index < 2, "a finding names a candidate");
  return true;
}

std::vector<Bytes> make_guard_command_seeds() {
  guard_wire::Command command;
  *command.mutable_configure()->add_services() = encode_message(GuardServiceSettings{
      .name = "toy", .listen = {"10.0.0.1", 1}, .allow = {parse_ip_network("10.0.0.0/8").value()}});
  const Bytes configuration = command.SerializeAsString();
  *command.mutable_verdict() = encode_message(ScreeningVerdict{});
  return {configuration, command.SerializeAsString()};
}

bool run_guard_command(ByteView input) {
  guard_wire::Command command;
  if (!command.ParseFromString(Bytes(input))) return false;
  check_invariant(decode_message(command.verdict()).outcome <= ScreeningOutcome::EndedEarly,
                  "a verdict has a known outcome");
  for (const auto& settings : decode_messages(command.configure().services())) {
    if (!check_result(settings) || !check_result(to_socket_address(settings->listen))) return false;
    check_invariant(require_value(decode_message(encode_message(*settings))) == *settings,
                    "settings survive encoding");
  }
  return true;
}

std::vector<Bytes> make_guard_report_seeds() {
  guard_wire::Response response;
  *response.add_statuses() = encode_message(GuardServiceStatus{.name = "toy"});
  *response.add_sessions() = encode_message(ObservedSession{
      .messages = {"a", "b"}, .follows_reply = {false, true}, .client = {"::1", 1}});
  *response.add_filter_hits() =
      encode_message(FilterHits{.clients = {{"::1", 1}}, .samples = {{.sample = "marker"}}});
  return {response.SerializeAsString()};
}

// A Response contains every type of message that a Report does.
bool run_guard_report(ByteView input) {
  guard_wire::Response response;
  if (!response.ParseFromString(Bytes(input))) return false;
  for (const GuardServiceStatus& status : decode_messages(response.statuses()))
    check_printable(status.name + std::string(to_string(status.gate)));
  for (const ObservedSession& session : decode_messages(response.sessions())) {
    check_printable(to_string(session.client));
    check_invariant(session.follows_reply.size() == session.messages.size(),
                    "each message has a follows_reply flag");
  }
  for (const FilterHits& hits : decode_messages(response.filter_hits())) {
    for (const ClientHitCount& client : hits.clients) check_printable(client.address);
    for (const BlockEvent& event : hits.samples)
      check_invariant(event.sample.size() <= kMaxBlockSampleBytes, "a sample is bounded");
  }
  return true;
}

std::vector<Bytes> make_supervisor_seeds() {
  ReplicaSpec spec{.program = "/bin/toy", .arguments = {"toy"}, .working_directory = "/srv"};
  spec.files["/bin/toy"].content = "content";
  spec.symlinks["/lib"] = "usr/lib";
  std::vector<int> descriptors;
  supervisor_wire::SupervisorMessage message;
  message.set_version(1);
  message.mutable_ready()->set_build_id(Bytes(BuildId().as_bytes()));
  message.mutable_ready()->set_backend_address("127.0.0.1");
  message.mutable_ready()->set_backend_port(1);
  *message.mutable_ready()->mutable_spec() = encode_replica_spec(spec, descriptors);
  const Bytes ready = message.SerializeAsString();
  message.mutable_crash()->mutable_transfer()->set_code_location("toy+0x10");
  const Bytes crash = message.SerializeAsString();
  message.mutable_exec()->add_arguments("token");
  return {ready, crash, message.SerializeAsString()};
}

bool run_supervisor_event(ByteView input) {
  const Result<ServiceEvent> event = decode_service_event({Bytes(input), {}});
  if (!check_result(event)) return false;
  if (const auto* service = std::get_if<RunningService>(&*event)) {
    const ReplicaSpec spec = service->replica_spec;
    for (const auto& [path, file] : spec.files) {
      check_invariant(
          Path("/root" + std::string(path)).lexically_normal().string().starts_with("/root/"),
          "a file lies inside the replica's root");
    }
  }
  return true;
}

}  // namespace

std::vector<Target> list_process_targets() {
  return {{"filter", make_filter_seeds, run_filter},
          {"worker_report", make_worker_seeds, run_worker_report},
          {"guard_command", make_guard_command_seeds, run_guard_command},
          {"guard_report", make_guard_report_seeds, run_guard_report},
          {"supervisor_event", make_supervisor_seeds, run_supervisor_event}};
}

}  // namespace tocsin::fuzz
