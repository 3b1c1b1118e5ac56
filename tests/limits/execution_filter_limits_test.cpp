// The limits of docs/filters.md under ten times the demand.

#include "call_policy/exec_gate.h"
#include "execution_filter/linux/code/function_code.h"
#include "execution_filter/linux/enforcer.h"
#include "platform/child_process.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "tests/limits/resource_cap.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

constexpr std::size_t kFunctionCount = 10'240;
constexpr std::size_t kMaxFunctionCount = 1024;

// Applies one filter for each function of the fixture's kCopyFunctions, and survives their hits.
class CopyFunctionEnforcer : public StopHandler {
 public:
  explicit CopyFunctionEnforcer(const ReplicaSpec& spec) {
    const auto images = std::make_shared<BuildImages>(spec);
    CodeAddress function = images->find_export("kCopyFunctions").value();
    ExecutionFilterSet set;
    for (; set.filters.size() < kFunctionCount; function.offset += 32) {
      const auto hash = hash_function_code(*images->find_module(function.module), function.offset);
      set.filters[{compute_sha256(to_string(function)).bytes}].checks = {
          {CheckKind::Frame, function, hash}, {CheckKind::StackCopies, function, hash}};
    }
    enforcer->set_filters(set, images, {});
  }

  StopAction handle_event(const TaskEvent& event) override {
    const EnforcerResponse response = enforcer->handle_event(event);
    if (mapping_count == 0) mapping_count = read_memory_mappings(event.task_id).size();
    if (response.hit) hit_bug_ids.insert(response.hit->bug_id);
    if (!response.is_consumed) return StopAction::Default;
    resume_task(event.task_id);
    return StopAction::Handled;
  }

  std::unique_ptr<ExecutionFilterEnforcer> enforcer =
      ExecutionFilterEnforcer::create(EnforcementMode::Screening);
  std::size_t mapping_count = 0;
  std::set<BugId> hit_bug_ids;
};

TEST(ExecutionFilterLimitTest, patches_1024_of_10240_functions_and_reports_the_others) {
  const ResourceCap cap(48);
  ReplicaSettings settings;
  settings.limits.replay_timeout = settings.limits.replay_cpu_limit = std::chrono::minutes(5);
  const ReplicaSpec spec = require_value(make_replica_spec(
      {get_sibling_path("fixtures/resource-service"), "{port}"}, Protocol::Tcp, settings));
  const auto pool = require_value(ReplicaPool::create(spec, {.warm_count = 0}));
  for (const auto& [command, count] :
       {std::pair("copy", kFunctionCount), std::pair("overflow", kMaxFunctionCount)}) {
    CopyFunctionEnforcer handler(spec);
    const ReplayOutcome outcome = require_value(
        require_value(pool->acquire())
            .replay({fmt::format("{} {}", command, count)}, {.stop_handler = &handler}));
    EXPECT_EQ(outcome.replies.at(0), std::to_string(count));
    EXPECT_EQ(handler.hit_bug_ids.size(), count == kFunctionCount ? 0 : count);
    EXPECT_LT(handler.mapping_count, kMaxFunctionCount / 8);
    const auto& failures = handler.enforcer->get_failures();
    ASSERT_EQ(failures.size(), kFunctionCount - kMaxFunctionCount);
    EXPECT_THAT(failures.begin()->second, HasSubstr("max_function_count=1024"));
  }
}

TEST(ExecutionFilterLimitTest, refuses_640_checks_and_5120_bytes_of_text) {
  const auto get_error = [](const ExecutionFilter& filter) {
    const auto result = decode_execution_filter(encode_execution_filter(filter));
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(get_error({std::vector<ExecutionCheck>(640)}), HasSubstr("check_count=640"));
  EXPECT_THAT(get_error({.limitation = Bytes(5120, 'x')}), HasSubstr("at most 512 bytes"));
}

TEST(ExecutionFilterLimitTest, pauses_256_of_2560_calls_and_fails_the_others) {
  const ResourceCap cap(32);
  std::size_t query_count = 0;
  ExecGate gate(0, [&](const ExecQuery&) { ++query_count; });
  for (int task_id = 0; task_id < 2560; ++task_id) {
    const ExecCall call{fmt::format("/bin/tool{}", task_id), {"tool", Bytes(32 << 10, 'x')}};
    ASSERT_EQ(gate.admit_call(task_id, call, CallRisk::High, {}),
              task_id < 256 ? ExecAction::Pause : ExecAction::Fail);
  }
  EXPECT_EQ(query_count, ExecGate::kMaxOpenQueryCount);
}

}  // namespace
}  // namespace tocsin
