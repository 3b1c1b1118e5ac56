// What a screener receives from the agent and from the guard.

#include <set>

#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "screening/screener.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/verifier/pool_fixture.h"

namespace tocsin::fuzz {
namespace {

std::vector<Bytes> make_setup_seeds() {
  const ExecutionFilter filter{{{CheckKind::Frame, {"toy", 16}, 1}}, true};
  screening_wire::Setup setup;
  setup.set_execution_filters(encode_execution_filter_set({{{BugId(), filter}}, {"lp"}}));
  setup.add_disabled_bug_ids(Bytes(BugId().as_bytes()));
  return {setup.SerializeAsString()};
}

bool run_setup(ByteView input) {
  auto [agent, screener] = require_value(create_socket_pair());
  require_value(send_message(agent.get(), input));
  return check_result(receive_screener_settings(screener.get(), {}));
}

// Each part is one batch. The sessions have history, replies, a crash and the end of the input.
std::vector<Bytes> make_request_seeds() {
  screening_wire::RequestBatch first_batch;
  screening_wire::RequestBatch second_batch;
  for (const std::uint64_t session_id : {0, 1, 2}) {
    screening_wire::Request& first = *first_batch.add_requests();
    first.set_request_id(1 + session_id);
    first.set_session_id(session_id);
    first.set_starts_session(true);
    for (const std::uint32_t connection_index : {1, 1, 0}) {
      screening_wire::Operation operation;
      operation.set_connection_index(connection_index);
      operation.set_is_history(connection_index != 0);
      operation.set_input(freight::encode_request('P'));
      *first.add_operations() = operation;
      operation.set_live_reply(freight::encode_frame("PONG"));
      *first.add_operations() = operation;
    }
    screening_wire::Request& second = *second_batch.add_requests();
    second.set_request_id(4 + session_id);
    second.set_session_id(session_id);
    second.set_ends_session(true);
    second.add_operations()->set_input(freight::encode_request('O'));
    second.add_operations()->set_end_input(true);
  }
  const auto join_batches = [&] {
    return join_parts({first_batch.SerializeAsString(), second_batch.SerializeAsString()});
  };
  const Bytes clean_seed = join_batches();
  second_batch.mutable_requests(1)->mutable_operations(0)->set_input(
      freight::build_crash_request());
  return {clean_seed, join_batches()};
}

// Runs the requests on replicas of a toy.
bool run_requests(ByteView input) {
  constexpr std::size_t kMaxBatchCount = 32;  // They fit the socket's buffer.
  static const auto replicas = require_value(
      ReplicaPool::create(make_pool_options("toys/freightd").replica_spec, {.warm_count = 0}));
  auto [guard, channel] = require_value(create_socket_pair());
  std::vector<Bytes> parts = split_parts(input);
  parts.resize(std::min(parts.size(), kMaxBatchCount));
  std::multiset<std::uint64_t> request_ids;
  bool is_valid = true;
  for (const Bytes& part : parts) {
    screening_wire::RequestBatch batch;
    is_valid &= batch.ParseFromString(part);
    for (const auto& request : batch.requests()) request_ids.insert(request.request_id());
    require_value(send_message(guard.get(), part));
  }
  request_ids.erase(0);

  const ScreenerSettings settings{.limits = {.replay_cpu_limit = std::chrono::milliseconds(50)}};
  Screener screener(*replicas, settings, channel.get());
  std::multiset<std::uint64_t> result_ids;
  bool is_open = true;
  while (is_open && (screener.has_work() || wait_until_readable(channel.get(), {}))) {
    is_open = require_value(screener.serve_round());
    while (wait_until_readable(guard.get(), {})) {
      screening_wire::ResultBatch batch;
      check_invariant(batch.ParseFromString(require_value(receive_message(guard.get()))),
                      "the results are valid");
      for (const auto& result : batch.results()) result_ids.insert(result.request_id());
    }
  }
  check_invariant(is_open == is_valid, "exactly an invalid batch ends the screener");
  check_invariant(!is_valid || result_ids == request_ids, "each request has one result");
  return is_valid;
}

}  // namespace

std::vector<Target> list_screener_targets() {
  return {{"screener_setup", make_setup_seeds, run_setup},
          {"screener_requests", make_request_seeds, run_requests}};
}

}  // namespace tocsin::fuzz
