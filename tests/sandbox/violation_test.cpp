#include <csignal>

#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class ViolationTest : public testing::TestWithParam<std::string> {
 protected:
  BadControlTransfer replay_branch(std::string_view command, std::uint64_t target) {
    const ReplayOutcome outcome = pool_.replay_session({fmt::format("{} {}", command, target)});
    EXPECT_EQ(outcome.end, ReplayEnd::BadControlTransfer);
    EXPECT_EQ(outcome.transfer.value().target, target);
    return outcome.transfer.value();
  }

  FixturePool pool_{"single", {}, GetParam()};
};

TEST_P(ViolationTest, describes_canonical_and_non_canonical_targets_alike) {
  for (const auto& [command, kind] : {std::pair{"return", BranchKind::Return},
                                      {"call", BranchKind::Call},
                                      {"jump", BranchKind::Jump}}) {
    SCOPED_TRACE(command);
    const BadControlTransfer at_branch = replay_branch(command, kNonCanonicalAddress);
    const BadControlTransfer at_target = replay_branch(command, kUnmappedAddress);
    EXPECT_EQ(at_branch.kind, kind);
    EXPECT_EQ(at_target.kind, kind);
    EXPECT_EQ(at_branch.stack_pointer, at_target.stack_pointer);
    EXPECT_THAT(at_branch.code_location, StartsWith("fixture_service"));
    EXPECT_EQ(at_target.code_location, kind == BranchKind::Call ? at_branch.code_location : "");
  }
}

TEST_P(ViolationTest, reports_a_bad_store_as_a_plain_crash) {
  for (const std::uint64_t address : {kUnmappedAddress, kNonCanonicalAddress}) {
    EXPECT_EQ(pool_.replay_session({fmt::format("store {}", address)}).end, ReplayEnd::Crash);
  }
}

TEST_P(ViolationTest, reports_traps_with_their_code) {
  const ReplayOutcome outcome = pool_.replay_session({"int3 1234"});
  EXPECT_EQ(outcome.end, ReplayEnd::Trap);
  EXPECT_THAT(outcome.trap_code, StartsWith("\xcc"));
  EXPECT_THAT(pool_.replay_session({"ud2"}).trap_code, StartsWith("\x0f\x0b"));
}

TEST_P(ViolationTest, sees_through_the_signal_handler_of_the_service) {
  EXPECT_EQ(pool_.replay_session({"handle-faults", "call 4096"}).end,
            ReplayEnd::BadControlTransfer);
  EXPECT_EQ(pool_.replay_session({"handle-faults", "store 0"}).end, ReplayEnd::Crash);
  EXPECT_EQ(pool_.run_command("recover"), "ok");
}

TEST_P(ViolationTest, gives_each_hardening_check_its_own_stable_code_location) {
  const ReplayOutcome protector = pool_.replay_session({"fill 48"});
  const ReplayOutcome fortify = pool_.replay_session({"copy " + std::string(32, 'A')});
  for (const ReplayOutcome& outcome : {protector, fortify}) {
    EXPECT_EQ(outcome.end, ReplayEnd::HardeningAbort);
    EXPECT_THAT(outcome.code_location, StartsWith("fixture_service"));
  }
  EXPECT_NE(protector.code_location, fortify.code_location);
  EXPECT_EQ(pool_.replay_session({"fill 400"}).code_location, protector.code_location);
  EXPECT_EQ(pool_.run_command("copy " + std::string(31, 'A')), "ok");
}

TEST_P(ViolationTest, reports_abort_as_a_plain_crash_even_after_an_echoed_hardening_message) {
  for (const char* command :
       {"abort", "log-and-abort *** |stack smashing detected| ***: terminated\n",
        "log-and-abort *** %s ***: terminated\n|buffer overflow detected|\n"}) {
    const ReplayOutcome outcome = pool_.replay_session({command});
    EXPECT_EQ(outcome.end, ReplayEnd::Crash);
    EXPECT_EQ(outcome.signal_number, SIGABRT);
  }
}

TEST_P(ViolationTest, records_exec_calls_without_running_them_and_continues) {
  const ReplayOutcome outcome =
      pool_.replay_session({"system exit 1", "exec /bin/false", "system true"});
  EXPECT_THAT(outcome.replies, ElementsAre("ok", "ok", "ok"));
  const std::vector<ObservedExec>& calls = outcome.exec_calls;
  ASSERT_EQ(calls.size(), 3);
  EXPECT_EQ(calls[0].path, "/bin/sh");
  EXPECT_EQ(calls[0].arguments.back(), "exit 1");
  EXPECT_THAT(calls[1].arguments, ElementsAre("/bin/false", "token"));
  EXPECT_THAT(calls[0].code_location, StartsWith("fixture_service"));
  EXPECT_THAT(calls[1].code_location, StartsWith("fixture_service"));
  EXPECT_NE(calls[0].code_location, calls[1].code_location);
  EXPECT_EQ(calls[0].code_location, calls[2].code_location);
}

TEST_P(ViolationTest, runs_a_listed_program) {
  FixturePool pool("single", {.files = {"/bin/false", "/bin/true"}}, GetParam());
  EXPECT_EQ(pool.run_command("exec /bin/false"), "failed");
  EXPECT_EQ(pool.run_command("exec /bin/true"), "ok");
}

INSTANTIATE_TEST_SUITE_P(Linking, ViolationTest,
                         testing::Values(kFixtureService, kStaticFixtureService),
                         [](const auto& parameter) {
                           return parameter.index == 0 ? "dynamic" : "static";
                         });

}  // namespace
}  // namespace tocsin
