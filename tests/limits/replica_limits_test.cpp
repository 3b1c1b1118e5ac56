// The limits of docs/sandbox.md and of TraceOptions, at their defaults, under ten times the demand.

#include "platform/child_process.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "tests/limits/resource_cap.h"
#include "trace/tracer.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

Result<ReplicaSpec> make_spec(ReplicaSettings settings = {}) {
  // Otherwise the time limits would end most of these replays first.
  settings.limits.replay_timeout = settings.limits.replay_cpu_limit = std::chrono::minutes(5);
  return make_replica_spec({get_sibling_path("fixtures/resource-service"), "{port}"}, Protocol::Tcp,
                           settings);
}

class ReplicaLimitTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(replay_request("scratch 1").replies.at(0), "1"); }

  ReplayOutcome replay_request(const Bytes& request) {
    return require_value(require_value(pool_->acquire()).replay({request}));
  }

  std::string trace_until_limit(const Bytes& request) {
    Replica replica = require_value(pool_->acquire());
    const Trace trace = require_value(Tracer().trace_session(replica, {request}));
    EXPECT_EQ(trace.end, TraceEnd::LimitExceeded);
    return trace.end_description;
  }

  std::unique_ptr<ReplicaPool> pool_ =
      require_value(ReplicaPool::create(require_value(make_spec()), {.warm_count = 1}));
};

TEST_F(ReplicaLimitTest, ends_a_replay_that_allocates_10_gib) {
  EXPECT_EQ(replay_request("memory 10240").detail, "max_memory_bytes=1073741824");
}

TEST_F(ReplicaLimitTest, ends_a_replay_with_3000_mib_of_non_resident_shared_memory) {
  for (const char* request : {"shared 3000", "dev-zero 3000", "segment 3000"}) {
    EXPECT_EQ(replay_request(request).detail, "max_memory_bytes=1073741824") << request;
  }
  EXPECT_EQ(trace_until_limit("shared 3000"), "max_memory_bytes=1073741824");
}

// The fixture also maps 2 GiB of shared memory at start-up.
TEST_F(ReplicaLimitTest, allows_shared_memory_within_the_limit_and_sparse_file_mappings) {
  for (const char* request : {"shared 8", "dev-zero 8", "segment 8", "sparse-file 8"}) {
    EXPECT_EQ(replay_request(request).replies.at(0), "8") << request;
    Replica replica = require_value(pool_->acquire());
    EXPECT_EQ(require_value(Tracer().trace_session(replica, {request})).end, TraceEnd::Completed)
        << request;
  }
}

TEST_F(ReplicaLimitTest, ends_a_replay_that_creates_5120_tasks) {
  EXPECT_EQ(replay_request("task 5120").detail, "max_task_count=512");
}

TEST_F(ReplicaLimitTest, bounds_scratch_bytes_and_files) {
  EXPECT_EQ(replay_request("scratch 640").replies.at(0), "64");
  EXPECT_NEAR(std::stoi(replay_request("file 81920").replies.at(0)), 8192, 64);
}

TEST_F(ReplicaLimitTest, keeps_1_mib_of_replies) {
  const ResourceCap cap(24);
  const ReplayOutcome outcome = replay_request("reply 100");
  EXPECT_EQ(outcome.end, ReplayEnd::Completed);
  EXPECT_EQ(outcome.replies.at(0).size(), kMebibyte);
}

TEST_F(ReplicaLimitTest, ends_a_replay_that_makes_40960_exec_calls) {
  const ResourceCap cap(8);
  const ReplayOutcome outcome = replay_request("exec 40960");
  EXPECT_EQ(outcome.end, ReplayEnd::LimitExceeded);
  EXPECT_THAT(outcome.detail, HasSubstr("4096"));
}

TEST_F(ReplicaLimitTest, ends_a_replay_with_160_mib_of_exec_arguments) {
  const ResourceCap cap(40);
  const ReplayOutcome outcome = replay_request("long-exec 160");
  EXPECT_EQ(outcome.end, ReplayEnd::LimitExceeded);
  EXPECT_THAT(outcome.detail, HasSubstr("16777216"));
}

TEST(ReplicaFileLimitTest, refuses_too_many_files_and_copied_bytes) {
  const ResourceCap cap(16);
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "sparse";
  require_value(write_file(path, ""));
  std::filesystem::resize_file(path, 10 * kMaxCopiedFileBytes);
  EXPECT_TRUE(has_error(make_spec({.seed_data = {{path, "/seed/file"}}}), "max_copied_bytes"));
  for (std::size_t index = 0; index < 2 * kMaxReplicaFileCount; ++index)
    std::filesystem::create_hard_link(path, directory.get_path() / std::to_string(index));
  EXPECT_TRUE(has_error(make_spec({.files = {directory.get_path()}}), "max_file_count=8192"));
}

TEST_F(ReplicaLimitTest, ends_a_trace_at_the_instruction_limit) {
  const ResourceCap cap(32);
  EXPECT_THAT(trace_until_limit("instruction 500000"), HasSubstr("max_instruction_count"));
}

TEST_F(ReplicaLimitTest, ends_a_trace_at_the_native_step_limit) {
  const ResourceCap cap(64);
  EXPECT_THAT(trace_until_limit("syscall 500000"), HasSubstr("max_native_step_count"));
}

TEST_F(ReplicaLimitTest, ends_a_trace_at_the_expression_limit) {
  const ResourceCap cap(1200);
  EXPECT_THAT(trace_until_limit("expression 40000"), HasSubstr("max_expression_count"));
}

TEST_F(ReplicaLimitTest, ends_a_trace_at_the_page_limit) {
  const ResourceCap cap(80);
  EXPECT_THAT(trace_until_limit("page 81920"), HasSubstr("max_page_count"));
}

TEST_F(ReplicaLimitTest, ends_a_trace_with_160_mib_of_exec_arguments) {
  const ResourceCap cap(400);
  EXPECT_THAT(trace_until_limit("long-exec 160"), HasSubstr("max_"));
}

}  // namespace
}  // namespace tocsin
