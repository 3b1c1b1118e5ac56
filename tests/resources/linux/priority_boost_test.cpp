#include "resources/priority_boost.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "platform/child_process.h"
#include "platform/linux/process/priority_inheritance.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

int read_nice_value(int process_id) { return getpriority(PRIO_PROCESS, process_id); }

class RaisedPriority : public testing::Test {
 protected:
  void SetUp() override {
    if (read_nice_value(0) != 0 || setpriority(PRIO_PROCESS, process_id_, -1) != 0)
      GTEST_SKIP() << "the test needs CAP_SYS_NICE and a nice value of 0";
    setpriority(PRIO_PROCESS, process_id_, 0);
  }

  ChildProcess process_ = require_value(ChildProcess::spawn({{"/bin/sleep", "600"}}));
  int process_id_ = process_.get_pid();
};

TEST_F(RaisedPriority, ends_with_its_boost) {
  std::optional<PriorityBoost> boost(process_id_);
  EXPECT_EQ(read_nice_value(process_id_), -10);
  boost.reset();
  EXPECT_EQ(read_nice_value(process_id_), 0);
}

TEST_F(RaisedPriority, does_not_replace_the_nice_value_of_an_operator) {
  setpriority(PRIO_PROCESS, process_id_, 3);
  std::optional<PriorityBoost> boost(process_id_);
  EXPECT_EQ(read_nice_value(process_id_), 3);
  boost.reset();
  EXPECT_EQ(read_nice_value(process_id_), 3);
}

TEST_F(RaisedPriority, is_inherited_by_an_awaited_task_which_then_gets_its_own_value_back) {
  setpriority(PRIO_PROCESS, process_id_, 3);
  std::optional<PriorityInheritance> inheritance(process_id_);
  EXPECT_EQ(read_nice_value(process_id_), 3);
  const PriorityBoost own_boost(getpid());
  inheritance.emplace(process_id_);
  EXPECT_EQ(read_nice_value(process_id_), -10);
  inheritance.reset();
  EXPECT_EQ(read_nice_value(process_id_), 3);
}

}  // namespace
}  // namespace tocsin
