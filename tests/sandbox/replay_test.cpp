#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <sys/syscall.h>

#include <csignal>

#include "platform/files.h"
#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"
#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kBadReturn = fmt::format("return {}", kNonCanonicalAddress);

class ServerModelTest : public testing::TestWithParam<std::string> {};

TEST_P(ServerModelTest, delivers_each_message_in_its_own_read) {
  FixturePool pool(GetParam());
  const ReplayOutcome outcome = pool.replay_session({"echo first", "echo second", "count"});
  EXPECT_EQ(outcome.end, ReplayEnd::Completed);
  EXPECT_THAT(outcome.replies, ElementsAre("first", "second", "3"));
}

TEST_P(ServerModelTest, reports_violation_in_last_message_and_reuses_the_port) {
  FixturePool pool(GetParam());
  for (int index = 0; index < 3; ++index) {
    const ReplayOutcome outcome = pool.replay_session({"echo a", kBadReturn});
    ASSERT_EQ(outcome.end, ReplayEnd::BadControlTransfer);
    EXPECT_EQ(outcome.transfer->target, kNonCanonicalAddress);
    EXPECT_EQ(outcome.sent_message_count, 2);
    EXPECT_EQ(pool.run_command("count"), "1");
  }
}

INSTANTIATE_TEST_SUITE_P(Models, ServerModelTest,
                         testing::Values("single", "epoll", "threaded", "forking", "udp", "ipv6",
                                         "daemon", "leaderless", "delayed", "timer", "polling",
                                         "interrupted"),
                         [](const auto& parameter) { return parameter.param; });

TEST(ReplayTest, waits_for_a_polling_thread_that_handles_input_after_the_reply) {
  const ReplayOutcome outcome = FixturePool("queue").replay_session({kBadReturn});
  EXPECT_EQ(outcome.end, ReplayEnd::BadControlTransfer);
}

TEST(ReplayTest, never_ends_before_a_threaded_service_has_handled_its_input) {
  FixturePool pool("threaded");
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(pool.replay_session({"count", "at-end " + kBadReturn}).end,
              ReplayEnd::BadControlTransfer);
  }
}

// The rate limit stands for a kernel that leaves loopback delivery to a busy ksoftirqd.
TEST(ReplayTest, waits_for_a_reply_that_the_kernel_has_not_delivered) {
  FixturePool pool;
  Replica replica = require_value(pool.get_pool().acquire());
  const std::string command = fmt::format(
      "nsenter --net --target {} tc qdisc add dev lo root tbf rate 100kbit burst 100 limit 10000",
      replica.get_task_ids().at(0));
  if (require_value(ChildProcess::spawn({{"sh", "-c", command}})).wait_for_exit() != 0) {
    GTEST_SKIP() << "delaying packets needs root and the tbf module";
  }
  EXPECT_THAT(require_value(replica.replay({"echo a", "echo b"}, {.half_close = false})).replies,
              ElementsAre("a", "b"));
}

TEST(ReplayTest, reaches_end_of_stream_only_with_half_close) {
  FixturePool pool;
  const Session session = {"at-end " + kBadReturn};
  EXPECT_EQ(pool.replay_session(session).end, ReplayEnd::BadControlTransfer);
  EXPECT_EQ(pool.replay_session(session, {.half_close = false}).end, ReplayEnd::Completed);
}

TEST(ReplayTest, delivers_a_message_larger_than_the_socket_buffers) {
  const Session session = {Bytes(kMaxSessionBytes, 'x'), kBadReturn};
  EXPECT_EQ(FixturePool().replay_session(session).end, ReplayEnd::BadControlTransfer);
}

TEST(ReplayTest, completes_an_empty_session_and_one_that_the_service_abandons) {
  FixturePool pool("forking");
  EXPECT_EQ(pool.replay_session({}).end, ReplayEnd::Completed);
  EXPECT_EQ(pool.replay_session({"", "exit 0", "a", "b", "c"}).end, ReplayEnd::Completed);
  EXPECT_EQ(FixturePool().replay_session({"exit 1", "a"}).end, ReplayEnd::Completed);
}

TEST(ReplayTest, completes_when_the_service_kills_its_own_child) {
  FixturePool pool;
  for (const std::string method : {"kill", "raise", "tkill", "sigqueue", "parent-death"}) {
    EXPECT_TRUE(require_value(pool.get_pool().acquire()).replay({"kill-child " + method}))
        << method;
  }
}

TEST(ReplayTest, gives_every_replica_the_same_addresses) {
  FixturePool pool;
  EXPECT_EQ(pool.run_command("layout"), pool.run_command("layout"));
}

TEST(ReplayTest, reports_syscall_stops_to_the_stop_handler) {
  struct SyscallCounter : StopHandler {
    StopAction handle_event(const TaskEvent& event) override {
      if (event.kind == TaskEventKind::Syscall) ++stop_count;
      return StopAction::Default;
    }
    int stop_count = 0;
  } counter;
  const auto outcome =
      FixturePool("forking").replay_session({"echo a"}, {.stop_handler = &counter});
  EXPECT_THAT(outcome.replies, ElementsAre("a"));
  EXPECT_GE(counter.stop_count, 8);
}

TEST(ReplayTest, runs_a_service_behind_a_shell_script) {
  const TemporaryDirectory directory;
  const Path script = directory.get_path() / "start";
  require_value(write_file(script, "#!/bin/sh\nexec \"$1\" single \"$2\"\n", 0755));
  FixturePool pool(
      require_value(make_replica_spec({script, kFixtureService, "{port}"}, Protocol::Tcp)));
  EXPECT_EQ(pool.run_command("echo a"), "a");
}

TEST(ReplicaPoolTest, refuses_a_second_replay_on_one_replica) {
  FixturePool pool;
  Replica replica = require_value(pool.get_pool().acquire());
  require_value(replica.replay({"count"}));
  EXPECT_TRUE(has_error(replica.replay({"count"}), "already been used"));
}

TEST(ReplicaPoolTest, reports_an_error_when_a_replica_is_killed_from_outside) {
  FixturePool pool;
  Replica replica = require_value(pool.get_pool().acquire());
  signal_process(replica.get_task_ids().at(0), SIGKILL);
  EXPECT_FALSE(replica.replay({kBadReturn}));
}

TEST(ReplicaPoolTest, reports_an_error_when_the_replica_has_closed_its_listener) {
  FixturePool pool("closed");
  EXPECT_TRUE(has_error(pool.get_pool().acquire().and_then(
                            [](Replica replica) { return replica.replay({kBadReturn}); }),
                        "refused"));
}

TEST(ReplicaPoolTest, starts_a_replica_while_the_user_has_many_descriptors_in_flight) {
  raise_descriptor_limit();
  const auto [sender, receiver] = require_value(create_socket_pair());
  const FileDescriptor file = require_value(create_memory_file(""));
  for (int index = 0; index < 5; ++index) {
    require_value(send_with_descriptors(sender.get(), "x", std::vector(250, file.get())));
  }
  EXPECT_EQ(FixturePool().run_command("count"), "1");
}

TEST(ReplicaPoolTest, starts_no_replica_if_socket_diagnostics_do_not_answer) {
  const auto acquire_replica = [](const char* model) {
    // This stands for a kernel without the module. Only the requests have this length.
    SeccompPolicy policy(kAllowSyscall);
    policy.add_rule(SyscallAction::return_error(ENOENT), SYS_sendto,
                    {{2, ArgumentCondition::Kind::Equal, NLMSG_LENGTH(sizeof(inet_diag_req_v2))}});
    require_value(require_value(policy.compile()).install());
    std::_Exit(has_error(FixturePool(model).get_pool().acquire(), "_diag") ? 0 : 1);
  };
  EXPECT_EXIT(acquire_replica("single"), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(acquire_replica("udp"), testing::ExitedWithCode(0), "");
}

TEST(ReplicaPoolTest, names_a_program_that_cannot_be_executed) {
  EXPECT_TRUE(has_error(FixturePool(ReplicaSpec{"/absent", {"absent"}}).get_pool().acquire(),
                        "program=/absent"));
}

TEST(ReplicaPoolTest, quotes_the_output_of_a_service_that_fails_to_start) {
  FixturePool pool(require_value(make_replica_spec({kFixtureService}, Protocol::Tcp)));
  EXPECT_TRUE(has_error(pool.get_pool().acquire(), "exited with status=2"));
  EXPECT_TRUE(has_error(pool.get_pool().replenish(), "expected MODEL and PORT"));
}

TEST(ReplicaPoolTest, times_out_when_the_service_listens_on_another_port) {
  const ReplicaSettings settings{.limits = {.startup_timeout = 100ms}};
  FixturePool pool(
      require_value(make_replica_spec({kFixtureService, "single", "80"}, Protocol::Tcp, settings)));
  EXPECT_TRUE(has_error(pool.get_pool().acquire(), "startup_timeout=100ms"));
}

TEST(ReplicaPoolTest, stops_replenishing_when_the_interrupt_descriptor_is_readable) {
  FixturePool pool;
  const auto [reader, writer] = require_value(create_socket_pair());
  require_value(send_all(writer.get(), "x"));
  require_value(pool.get_pool().replenish(reader.get()));
  EXPECT_EQ(pool.get_pool().get_warm_count(), 0);
  require_value(pool.get_pool().replenish());
  EXPECT_EQ(pool.get_pool().get_warm_count(), 1);
}

TEST(ReplicaPoolTest, offers_the_spare_only_while_the_usual_replica_awaits_its_restore) {
  const auto pool = require_value(ReplicaPool::create(
      require_value(make_replica_spec({kFixtureService, "single", "{port}"}, Protocol::Tcp, {})),
      {.has_spare = true}));
  const auto run_session = [](Replica replica) {
    EXPECT_EQ(require_value(replica.replay({"\n"})).end, ReplayEnd::Completed);
    return replica.get_task_ids();
  };
  const std::vector<int> usual_ids =
      run_session(require_value(pool->acquire(ReplicaUse::Restorable)));
  require_value(pool->replenish());
  EXPECT_FALSE(pool->acquire_spare());
  for (int index = 0; index < 2; ++index)
    EXPECT_EQ(run_session(require_value(pool->acquire(ReplicaUse::Restorable))), usual_ids);
  EXPECT_NE(run_session(pool->acquire_spare().value()), usual_ids);
  EXPECT_FALSE(pool->acquire_spare());

  // A final use takes the unused replica first, and then a restored one instead of a new one.
  EXPECT_NE(run_session(require_value(pool->acquire(ReplicaUse::Final))), usual_ids);
  EXPECT_EQ(run_session(require_value(pool->acquire(ReplicaUse::Final))), usual_ids);
  EXPECT_NE(run_session(require_value(pool->acquire(ReplicaUse::Restorable))), usual_ids);
}

TEST(ReplicaSettingsTest, restores_seed_data_for_each_replica) {
  const TemporaryDirectory directory;
  require_value(write_file(directory.get_path() / "rows", "seeded"));
  FixturePool pool("single", {.seed_data = {{directory.get_path(), "/var/lib/fixture"}}});
  const Session session = {"read /var/lib/fixture/rows", "write /var/lib/fixture/rows",
                           "read /var/lib/fixture/rows"};
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(pool.replay_session(session).replies, ElementsAre("seeded", "ok", "marker"));
  }
  EXPECT_EQ(read_file(directory.get_path() / "rows"), "seeded");
}

TEST(ReplicaSettingsTest, serves_a_backend_stub_at_an_address_of_the_private_network) {
  FixturePool pool("single", {.backend_stubs = {{{"192.0.2.7", 543}, "hello,", "row"}}});
  EXPECT_EQ(pool.run_command("query 192.0.2.7:543"), "hello,row");
  EXPECT_EQ(pool.run_command("query 192.0.2.7:543"), "hello,row");
}

TEST(ReplicaSettingsTest, names_a_listed_file_that_is_missing) {
  const auto spec =
      make_replica_spec({kFixtureService}, Protocol::Tcp, {.files = {"/absent.conf"}});
  ASSERT_FALSE(spec);
  EXPECT_THAT(spec.error().message, HasSubstr("/absent.conf"));
}

}  // namespace
}  // namespace tocsin
