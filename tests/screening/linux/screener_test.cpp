#include "screening/screener.h"

#include <gmock/gmock.h>

#include "platform/child_process.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using screening_wire::CLEAN;
using screening_wire::CRASH;
using screening_wire::Request;
using RunResult = screening_wire::Result;

Request make_request(std::uint64_t session_id, std::initializer_list<const char*> commands) {
  Request request;
  request.set_session_id(session_id);
  request.set_starts_session(true);
  request.set_resolves_guesses(true);
  for (const char* command : commands) request.add_operations()->set_input(command);
  return request;
}

Request make_fresh_request(std::initializer_list<const char*> commands) {
  Request request = make_request(0, commands);
  request.set_needs_fresh_replica(true);
  return request;
}

// The live service has answered "stock" with 240, and `command` follows.
Request make_numbered_request(Request request, const char* command) {
  request.add_operations()->set_input("stock");
  request.add_operations()->set_live_reply("stock 240\n");
  for (auto& operation : *request.mutable_operations()) operation.set_is_history(true);
  request.add_operations()->set_input(command);
  return request;
}

class ScreenerTest : public testing::Test {
 protected:
  explicit ScreenerTest(std::string server_model = "threads")
      : server_model_(std::move(server_model)) {}

  // Sends the requests in one batch, and returns their results in the same order.
  std::vector<RunResult> run_requests(std::vector<Request> requests) {
    screening_wire::RequestBatch batch;
    for (Request& request : requests) {
      request.set_request_id(batch.requests_size() + 1);
      *batch.add_requests() = request;
    }
    require_value(send_message(channel_.first.get(), batch.SerializeAsString()));
    std::vector<RunResult> results(requests.size());
    for (std::size_t result_count = 0; result_count < requests.size();) {
      if (!require_value(screener_.serve_round()))
        throw std::runtime_error("the channel is closed");
      while (wait_until_readable(channel_.first.get(), {})) {
        screening_wire::ResultBatch answer;
        EXPECT_TRUE(answer.ParseFromString(require_value(receive_message(channel_.first.get()))));
        for (const RunResult& result : answer.results())
          results.at(result.request_id() - 1) = result;
        result_count += answer.results_size();
      }
    }
    return results;
  }

  RunResult run_request(Request request) { return run_requests({std::move(request)}).front(); }

  // Whether the current replica comes from a checkpoint, and not from a start.
  [[nodiscard]] bool is_replica_restored() const { return context_.checkpoint_failure_count == 0; }

  const std::string server_model_;
  const std::unique_ptr<ReplicaPool> pool_ = require_value(ReplicaPool::create(
      require_value(make_replica_spec(
          {get_sibling_path("fixtures/pooled_service"), "{port}", server_model_}, Protocol::Tcp)),
      {.warm_count = 0}));
  const SandboxContext& context_ = require_value(pool_->acquire()).get_sandbox().get_context();
  const std::pair<FileDescriptor, FileDescriptor> channel_ = require_value(create_socket_pair());
  const ScreenerSettings settings_;
  Screener screener_{*pool_, settings_, channel_.second.get()};
};

TEST_F(ScreenerTest, attributes_each_failure_but_the_first_after_a_quiet_period) {
  const auto run_batch = [&] {
    return run_requests({make_request(1, {"ping"}), make_request(2, {"crash"}),
                         make_request(3, {"ping"}), make_request(4, {"ping"})});
  };
  const auto expect_attribution = [](const std::vector<RunResult>& results) {
    EXPECT_EQ(results[1].outcome(), CRASH);
    EXPECT_TRUE(results[1].is_attributed());
    for (const int index : {0, 2, 3}) EXPECT_EQ(results[index].outcome(), CLEAN) << index;
  };
  expect_attribution(run_batch());
  for (int index = 0; index < 400; ++index)
    ASSERT_EQ(run_request(make_request(1, {"ping"})).outcome(), CLEAN);
  for (const RunResult& result : run_batch()) {
    EXPECT_EQ(result.outcome(), CRASH);
    EXPECT_FALSE(result.is_attributed());
  }
  expect_attribution(run_batch());
}

TEST_F(ScreenerTest, fresh_run_has_no_state_of_any_other_request) {
  EXPECT_EQ(run_request(make_request(0, {"set"})).outcome(), CLEAN);
  for (int index = 0; index < 50; ++index) {
    const std::vector<RunResult> results = run_requests(
        {make_fresh_request({"crash-if-set"}), make_request(0, {"set"}),
         make_fresh_request({"crash-if-set"}), make_fresh_request({"set", "crash-if-set"})});
    ASSERT_EQ(results[0].outcome(), CLEAN);
    ASSERT_EQ(results[2].outcome(), CLEAN);
    ASSERT_EQ(results[3].outcome(), CRASH);
  }
  EXPECT_TRUE(is_replica_restored());
}

TEST_F(ScreenerTest, stops_translating_binary_input_that_has_cost_a_session_its_connection) {
  const auto make_push_request = [](std::uint64_t session_id) {
    const char* const live_data = "\x01\xe1\x84\x96\xa8\xba\xcc\xde\xf0\x82\x94\xa6\xb8";
    Request request = make_request(session_id, {"push"});
    request.add_operations()->set_live_reply(live_data);
    request.add_operations()->set_input(live_data);
    request.add_operations()->set_input("ping");
    return request;
  };
  EXPECT_TRUE(run_request(make_push_request(1)).is_reopened());
  EXPECT_FALSE(run_request(make_push_request(1)).is_reopened());
  EXPECT_TRUE(run_request(make_push_request(2)).is_reopened());
}

struct PreforkScreenerTest : ScreenerTest {
  PreforkScreenerTest() : ScreenerTest("processes") {}
};

TEST_F(PreforkScreenerTest, fresh_run_has_no_state_of_any_worker) {
  for (int index = 0; index < 50; ++index) {
    const std::vector<RunResult> results =
        run_requests({make_fresh_request({"set"}), make_fresh_request({"crash-if-set"}),
                      make_fresh_request({"set", "crash-if-set"})});
    ASSERT_EQ(results[1].outcome(), CLEAN);
    ASSERT_EQ(results[2].outcome(), CRASH);
    ASSERT_EQ(run_request(make_fresh_request({"crash-if-set"})).outcome(), CLEAN);
  }
  EXPECT_TRUE(is_replica_restored());
}

TEST_F(ScreenerTest, restores_a_timer_and_a_renewed_epoll_entry) {
  EXPECT_EQ(run_request(make_fresh_request({"renew", "crash-if-marked"})).outcome(), CRASH);
  EXPECT_EQ(run_request(make_fresh_request({"renew"})).outcome(), CLEAN);
  EXPECT_TRUE(is_replica_restored());
  EXPECT_EQ(run_request(make_fresh_request({"crash-if-marked"})).outcome(), CLEAN);
}

TEST_F(ScreenerTest, restores_the_files_that_a_run_has_written) {
  EXPECT_EQ(run_request(make_fresh_request({"ping"})).outcome(), CLEAN);
  EXPECT_EQ(run_request(make_fresh_request({"write", "write", "crash-if-written"})).outcome(),
            CRASH);
  EXPECT_TRUE(is_replica_restored());
  EXPECT_EQ(run_request(make_fresh_request({"crash-if-written"})).outcome(), CLEAN);
}

TEST_F(ScreenerTest, replaces_a_replica_whose_epoll_entry_has_changed) {
  EXPECT_EQ(run_request(make_fresh_request({"ping"})).outcome(), CLEAN);
  EXPECT_EQ(run_request(make_fresh_request({"mark-epoll", "crash-if-marked"})).outcome(), CRASH);
  EXPECT_FALSE(is_replica_restored());
  EXPECT_EQ(run_request(make_fresh_request({"crash-if-marked"})).outcome(), CLEAN);
}

TEST_F(ScreenerTest, failure_behind_a_translated_handle_is_confirmed) {
  EXPECT_EQ(run_request(make_numbered_request(make_fresh_request({}), "use 240")).outcome(), CRASH);
}

TEST_F(ScreenerTest, failure_of_a_translated_quantity_is_refuted) {
  EXPECT_EQ(run_request(make_numbered_request(make_request(1, {}), "copy 240")).outcome(), CRASH);
  EXPECT_EQ(run_request(make_numbered_request(make_fresh_request({}), "copy 240")).outcome(),
            CLEAN);
}

TEST_F(ScreenerTest, failure_that_a_translation_hides_shows_in_isolation) {
  const RunResult followed = run_request(make_numbered_request(make_request(1, {}), "drop 240"));
  EXPECT_EQ(followed.outcome(), CLEAN);
  EXPECT_TRUE(followed.has_guesses());
  EXPECT_EQ(run_request(make_numbered_request(make_request(0, {}), "drop 240")).outcome(), CRASH);
}

TEST_F(ScreenerTest, follows_a_session_without_guesses_once_one_has_closed_its_connection) {
  Request request = make_numbered_request(make_request(1, {}), "limit 240");
  request.add_operations()->set_live_reply("OK\n");
  request.add_operations()->set_input("drop 240");
  EXPECT_EQ(run_request(request).outcome(), screening_wire::LOST);
  EXPECT_EQ(run_request(request).outcome(), CRASH);
}

TEST_F(ScreenerTest, input_that_the_replica_rejects_after_a_guess_counts_as_refused) {
  EXPECT_TRUE(run_request(make_numbered_request(make_request(1, {}), "limit 240")).is_refused());
}

}  // namespace
}  // namespace tocsin
