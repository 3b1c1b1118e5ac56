#include "process_hooks/linux/module_holds.h"

#include "tests/process_hooks/linux/hook_environment.h"

namespace tocsin {
namespace {

using ModuleHoldsTest = HookEnvironment;

TEST_F(ModuleHoldsTest, lists_only_its_own_processes_from_several_batches) {
  const ModuleHolds own = require_value(ModuleHolds::open(pin_directory_, 1));
  const ModuleHolds other = require_value(ModuleHolds::open(pin_directory_, 2));
  EXPECT_TRUE(own.list_processes().marked.empty());
  std::set<int> expected_ids;
  for (int process_id = 1; process_id <= 1000; ++process_id) {
    const bool is_own = process_id % 3 != 0;
    ASSERT_TRUE((is_own ? own : other).mark_process(process_id));
    if (is_own) expected_ids.insert(process_id);
  }
  const ModuleHolds::ProcessIds ids = own.list_processes();
  EXPECT_EQ(ids.marked, expected_ids);
  EXPECT_TRUE(ids.held.empty());
}

}  // namespace
}  // namespace tocsin
