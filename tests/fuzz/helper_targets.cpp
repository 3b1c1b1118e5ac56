// What the guard, the supervisor and the worker receive.

#include "guard/control/guard_wire.h"
#include "guard/guard_server.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "sandbox/linux/confinement/descriptor_message.h"
#include "supervisor/linux/protocol.h"
#include "tests/filter/examples.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/verifier/pool_fixture.h"
#include "trace/translation/block_compiler.h"
#include "verifier/linux/replica_backend.h"
#include "worker/job_runner.h"
#include "worker/protocol.h"

namespace tocsin::fuzz {
namespace {

// Returns what `receive` makes of the output of `send`, which must fit a socket's buffer.
template <typename Send, typename Receive>
auto transfer_message(const Send& send, const Receive& receive) {
  auto [sender, receiver] = require_value(create_socket_pair());
  require_value(send(sender.get()));
  sender.reset();
  return receive(receiver.get());
}

// Each part is one command.
std::vector<Bytes> make_guard_server_seeds() {
  std::vector<guard_wire::Command> commands(10);
  commands[0].mutable_configure()->set_version(kGuardProtocolVersion);
  *commands[0].mutable_configure()->add_services() =
      encode_message(GuardServiceSettings{.name = "toy", .listen = {"", 17001}});
  commands[1].mutable_install_filter()->set_id(Bytes(BugId().as_bytes()));
  commands[1].mutable_install_filter()->set_encoding(encode_filter(make_digit_filter()));
  commands[2].mutable_discard_verdicts();
  *commands[3].mutable_backend() = encode_message(Endpoint{"127.0.0.1", 1});
  commands[4].set_lease_deadline(INT64_MAX);
  commands[5].set_override_deadline(1);
  commands[6].mutable_verdict()->set_screening_id(1);
  commands[7].mutable_query_status();
  commands[8].mutable_query_sessions();
  commands[9].set_remove_filter(Bytes(BugId().as_bytes()));
  std::vector<Bytes> parts;
  for (guard_wire::Command& command : commands) {
    command.set_service("toy");
    parts.push_back(command.SerializeAsString());
  }
  return {join_parts(parts)};
}

// No client connects, so the guard never connects to a back end.
bool run_guard_server(ByteView input) {
  constexpr std::size_t kMaxCommandCount = 32;  // Their responses fit the socket's buffer.
  const std::string listen_address = get_private_loopback_address();
  auto [agent, guard] = require_value(create_socket_pair());
  std::size_t command_count = 0;
  for (const Bytes& part : split_parts(input)) {
    guard_wire::Command command;
    if (!command.ParseFromString(part) || command_count == kMaxCommandCount) continue;
    for (int index = 0; index < command.configure().services_size(); ++index)
      command.mutable_configure()->mutable_services(index)->mutable_listen()->set_address(
          listen_address);
    command.set_needs_response(true);
    require_value(send_message(agent.get(), command.SerializeAsString()));
    ++command_count;
  }
  shut_down_output(agent.get());
  require_value(GuardServer(OomScore()).run_as_child(std::move(guard)));
  bool has_succeeded = command_count > 0;
  for (; command_count > 0; --command_count) {
    guard_wire::Report report;
    check_invariant(report.ParseFromString(require_value(receive_message(agent.get()))) &&
                        report.has_response(),
                    "each command has a response");
    has_succeeded &= report.response().error().empty();
  }
  return has_succeeded;
}

std::vector<Bytes> make_descriptor_message_seeds() {
  return {require_value(
      transfer_message([](int socket) { return send_descriptor_message(socket, "text"); },
                       [](int socket) { return receive_exactly(socket, 12); }))};
}

// The input arrives with one descriptor, which holds the input too.
bool run_descriptor_message(ByteView input) {
  if (input.empty()) return false;
  const FileDescriptor file = require_value(create_memory_file(input));
  const auto message = transfer_message(
      [&](int socket) { return send_with_descriptors(socket, input, std::array{file.get()}); },
      receive_descriptor_message);
  if (!check_result(message)) return false;
  check_invariant(input.find(message->payload) != ByteView::npos, "the payload was sent");
  return true;
}

Bytes encode_request(const AgentRequest& request) {
  const auto send = [&](int socket) { return send_agent_request(socket, request); };
  return require_value(transfer_message(send, receive_descriptor_message)).payload;
}

Result<AgentRequest> decode_request(ByteView payload) {
  return transfer_message([&](int socket) { return send_descriptor_message(socket, payload); },
                          receive_agent_request);
}

std::vector<Bytes> make_supervisor_request_seeds() {
  const SupervisorSettings settings{
      .name = "toy",
      .command = {"/toy", "{port}"},
      .backend = {{"127.0.0.1", 1}},
      .replica = {
          .files = {"/a"}, .seed_data = {{"/b", "/c"}}, .backend_stubs = {{{"10.0.0.1", 2}}}}};
  return {encode_request(settings), encode_request(SupervisorRefusal{"reason"}),
          encode_request(RestartRequest{})};
}

bool run_supervisor_request(ByteView input) {
  const Result<AgentRequest> request = decode_request(input);
  if (!check_result(request)) return false;
  check_invariant(
      require_value(decode_request(encode_request(*request))).index() == request->index(),
      "a request keeps its kind");
  return true;
}

std::vector<Bytes> make_worker_job_seeds() {
  const Session trigger = freight::build_manifest_trigger();
  const Session benign_prefix(trigger.begin(), trigger.begin() + 2);
  std::vector<worker_protocol::Job> jobs(5);
  jobs[0].mutable_check()->set_alert(encode_alert(make_label_alert()));
  jobs[0].mutable_check()->set_needs_filter(true);
  encode_scripts({{benign_prefix}, {trigger}}, *jobs[1].mutable_analysis()->mutable_candidates());
  jobs[1].mutable_analysis()->set_event_count(1);
  encode_scripts({{.messages = benign_prefix}},
                 *jobs[2].mutable_classification()->mutable_scripts());
  jobs[3].mutable_self_test();
  jobs[4].mutable_derivation()->set_script(encode_script({trigger}));
  std::vector<Bytes> seeds;
  for (worker_protocol::Job& job : jobs) {
    job.set_use_tracing(true);
    job.set_budget_level(2);
    seeds.push_back(job.SerializeAsString());
  }
  return seeds;
}

// Runs the job on replicas of a toy, so mutated sessions reach the tracer and filter derivation.
bool run_worker_job(ByteView input) {
  worker_protocol::Job job;
  if (!job.ParseFromString(Bytes(input))) return false;
  static const auto replicas = require_value(
      ReplicaPool::create(make_pool_options("toys/freightd").replica_spec, {.warm_count = 1}));
  worker_protocol::Setup setup;
  setup.set_service("toy");
  std::vector<worker_protocol::Report> reports;
  ReplicaBackend backend(*replicas);
  JobRunner(backend, setup, "", [&](const auto& report) {
    reports.push_back(report);
  }).run_job(job);
  const WorkerReport report =
      require_value(decode_worker_report(reports.at(0).SerializeAsString(), job, "toy"));
  check_invariant(reports.size() == (report.is_filter_pending ? 2 : 1),
                  "only a filter follows the verdict");
  if (report.is_filter_pending) require_value(decode_filter(reports[1].filter()));
  return report.result.check.verdict != Verdict::Inconclusive;
}

// inc rax; cmp al, 7; pcmpeqb xmm0, [rdi]; pmovmskb eax, xmm0; jne
std::vector<Bytes> make_code_seeds() { return {*decode_hex("48ffc03c07660f7407660fd7c075f1")}; }

bool run_code_block(ByteView input) {
  const Block block = compile_block(input.substr(0, kMaxBlockBytes));
  check_invariant(input.starts_with(block.code), "a block is a prefix of the code");
  return block.instruction_count > 0;
}

}  // namespace

std::vector<Target> list_helper_targets() {
  return {{"guard_server", make_guard_server_seeds, run_guard_server},
          {"descriptor_message", make_descriptor_message_seeds, run_descriptor_message},
          {"supervisor_request", make_supervisor_request_seeds, run_supervisor_request},
          {"worker_job", make_worker_job_seeds, run_worker_job},
          {"code_block", make_code_seeds, run_code_block}};
}

}  // namespace tocsin::fuzz
