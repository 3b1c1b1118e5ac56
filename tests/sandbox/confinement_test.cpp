#include <fcntl.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"
#include "platform/local_socket.h"
#include "tests/sandbox/fixture_pool.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kLauncherProcessId = 2;  // In the PID namespace of a confined owner.

class ConfinementTest : public testing::Test {
 protected:
  ConfinementTest() {
    require_value(write_file(key_path_, "secret"));
    std::filesystem::copy_file(kFixtureService, program_);
  }

  [[nodiscard]] std::unique_ptr<ReplicaPool> create_confined_pool(
      const std::string& mode = "single") const {
    return require_value(ReplicaPool::create(
        require_value(make_replica_spec({program_, mode, "{port}"}, Protocol::Tcp)),
        {.confine_caller = true}));
  }

  const TemporaryDirectory directory_;
  const std::string key_path_ = directory_.get_path() / "host.key";
  const std::string program_ = directory_.get_path() / "service";
  const FileDescriptor listener_ = require_value(listen_on_ipv4({"127.0.0.1", 0}));
  const Endpoint listener_endpoint_ = get_bound_endpoint(listener_.get()).value();
};

TEST_F(ConfinementTest, replica_cannot_read_an_unlisted_file_even_if_its_command_names_it) {
  FixturePool pool(
      require_value(make_replica_spec({program_, "single", "{port}", key_path_}, Protocol::Tcp)));
  for (const char* prefix :
       {"", "/..", "/proc/1/root", "/proc/self/root", "../../../../../../../.."}) {
    EXPECT_EQ(pool.run_command("read " + (prefix + key_path_)), "failed") << prefix;
  }
}

TEST_F(ConfinementTest, replica_writes_only_to_scratch_space) {
  FixturePool pool("single", {.files = {key_path_}}, program_);
  for (const std::string& path :
       {key_path_, program_, {"/marker"}, {"/etc/marker"}, {"/proc/self/comm"}}) {
    EXPECT_EQ(pool.run_command("write " + path), "failed") << path;
    EXPECT_EQ(pool.run_command("chmod " + path), "failed") << path;
    EXPECT_EQ(pool.run_command("remove " + path), "failed") << path;
  }
  EXPECT_EQ(pool.run_command("write /tmp/marker"), "ok");
  pool.run_command("write " + key_path_ + ".new");
  EXPECT_FALSE(std::filesystem::exists(key_path_ + ".new"));
  EXPECT_EQ(pool.run_command("read " + key_path_), "secret");
}

TEST_F(ConfinementTest, replica_cannot_reach_listeners_of_the_host) {
  const std::string socket_path = directory_.get_path() / "control.sock";
  const FileDescriptor local_listener = require_value(listen_local_socket(socket_path, 0666));
  FixturePool pool("single", {.files = {directory_.get_path()}});
  for (const std::string& destination : {to_string(listener_endpoint_), socket_path})
    EXPECT_EQ(pool.replay_session({"connect " + destination}).used_stub, destination);
  EXPECT_EQ(pool.run_command(fmt::format("socket {}", AF_VSOCK)), "failed");
  EXPECT_FALSE(wait_until_readable(listener_.get(), 0ms));
  EXPECT_FALSE(wait_until_readable(local_listener.get(), 0ms));
}

TEST_F(ConfinementTest, only_a_root_service_can_chroot_and_it_gains_no_file_of_the_host) {
  ReplicaSpec spec =
      require_value(make_replica_spec({program_, "single", "{port}"}, Protocol::Tcp));
  spec.user_id = 1000;
  EXPECT_EQ(FixturePool(spec).run_command("chroot /tmp"), "failed");
  spec.user_id = 0;
  spec.working_directory = "/";
  FixturePool pool(spec);
  // The working directory stays outside the new root, so ".." is no longer stopped there.
  const std::string prefix = "read ../../../../../../../..";
  EXPECT_THAT(pool.replay_session({"chroot /var/tmp", prefix + key_path_, prefix + "/etc/hostname",
                                   prefix + program_})
                  .replies,
              ElementsAre("ok", "failed", "failed", HasSubstr("ELF")));
  // CAP_NET_BIND_SERVICE and CAP_SYS_CHROOT.
  EXPECT_THAT(pool.run_command("read /proc/self/status"), HasSubstr("CapPrm:\t0000000000040400"));
  for (const char* command : {"unmount /", "trace 1", "read /proc/1/maps", "write /marker"})
    EXPECT_EQ(pool.run_command(command), "failed") << command;
}

TEST_F(ConfinementTest, replica_cannot_leave_the_monitor_or_affect_other_processes) {
  FixturePool pool;
  for (const char* command :
       {"unshare", "clone-untraced", "unmount /", "trace 1", "limit 1", "read /proc/1/maps"}) {
    EXPECT_EQ(pool.run_command(command), "failed") << command;
  }
  EXPECT_EQ(pool.run_command("signal -1"), "failed");  // No other process can be signalled.
}

TEST_F(ConfinementTest, next_replica_sees_nothing_that_the_previous_one_left) {
  FixturePool pool("single", {.scratch_directories = {"/tmp/spool"}});
  for (const char* command :
       {"write /tmp/spool/marker", "remove /tmp/spool", "chmod /tmp/spool",
        "rename /tmp/spool /tmp/other", "create-segment", "create-queue", "fork 3"}) {
    SCOPED_TRACE(command);
    EXPECT_EQ(pool.run_command(command), "ok");
    EXPECT_THAT(pool.replay_session({"read /tmp/spool/marker", "write /tmp/spool/new",
                                     "create-segment", "create-queue", "signal -1"})
                    .replies,
                ElementsAre("failed", "ok", "ok", "ok", "failed"));
  }
}

TEST_F(ConfinementTest, replica_does_not_outlive_its_limits) {
  const std::vector<std::tuple<std::string, ReplicaLimits, ReplayEnd, std::string>> cases = {
      {"spin", {.replay_cpu_limit = 30ms}, ReplayEnd::LimitExceeded, "cpu_limit=30ms"},
      {"allocate", {.max_memory_bytes = 32 << 20}, ReplayEnd::LimitExceeded, "max_memory_bytes"},
      {"fork 64", {.max_task_count = 16}, ReplayEnd::LimitExceeded, "max_task_count=16"},
      {"sleep 60000", {.replay_timeout = 50ms}, ReplayEnd::Timeout, "timeout=50ms"}};
  for (const auto& [command, limits, expected_end, expected_detail] : cases) {
    FixturePool pool("single", {.limits = limits});
    std::optional<Replica> replica = require_value(pool.get_pool().acquire());
    const ReplayOutcome outcome = require_value(replica->replay({command}));
    EXPECT_EQ(outcome.end, expected_end) << command;
    EXPECT_THAT(outcome.detail, HasSubstr(expected_detail));
    const std::vector<int> task_ids = replica->get_task_ids();
    replica.reset();
    require_value(pool.get_pool().replenish());
    for (const int task_id : task_ids) EXPECT_FALSE(is_unreaped_task(task_id));
  }
}

// A stall of the machine looks the same: one late sample, with all that time as the replica's.
TEST_F(ConfinementTest, stall_of_the_worker_is_charged_to_the_replica_only_in_part) {
  FixturePool pool("single", {.limits = {.replay_timeout = 1min, .replay_cpu_limit = 200ms}});
  Replica replica = require_value(pool.get_pool().acquire());
  const auto previous_handler = signal(SIGALRM, [](int /*number*/) { poll(nullptr, 0, 1000); });
  const itimerval timer{.it_value = {.tv_usec = 50'000}};
  setitimer(ITIMER_REAL, &timer, nullptr);
  const ReplayOutcome outcome = require_value(replica.replay({"spin"}));
  alarm(0);
  std::ignore = signal(SIGALRM, previous_handler);
  EXPECT_EQ(outcome.end, ReplayEnd::LimitExceeded);
  EXPECT_LT(outcome.cpu_time, 400ms);
}

TEST_F(ConfinementTest, memory_limit_applies_after_the_main_thread_has_exited) {
  FixturePool pool("leaderless", {.limits = {.max_memory_bytes = 32 << 20}});
  EXPECT_THAT(pool.replay_session({"allocate"}).detail, HasSubstr("max_memory_bytes"));
}

TEST_F(ConfinementTest, next_replica_can_open_its_output_after_a_mode_change) {
  FixturePool pool;
  EXPECT_EQ(pool.run_command("chmod /dev/stdout"), "ok");
  EXPECT_EQ(pool.run_command("write /dev/stdout"), "ok");
}

TEST_F(ConfinementTest, owner_keeps_no_scratch_file_open) {
  ReplicaSpec spec = require_value(
      make_replica_spec({kStaticFixtureService, "single", "{port}"}, Protocol::Tcp,
                        {.seed_data = {{kStaticFixtureService, "/tmp/scratch-program"}}}));
  spec.program = "/tmp/scratch-program";
  FixturePool pool(spec);
  EXPECT_EQ(pool.run_command("exec /bin/true"), "ok");
  for (const MemoryMapping& mapping : read_memory_mappings(getpid())) {
    EXPECT_THAT(mapping.path, testing::Not(HasSubstr("scratch-program")));
  }
}

// A notification takes precedence over SECCOMP_RET_TRACE, and its listener can let the call run.
TEST_F(ConfinementTest, replica_accepts_a_seccomp_filter_but_no_listener) {
  FixturePool pool;
  EXPECT_EQ(pool.run_command("seccomp 0"), "ok");
  EXPECT_EQ(pool.run_command(fmt::format("seccomp {}", SECCOMP_FILTER_FLAG_NEW_LISTENER)),
            "failed");
}

TEST_F(ConfinementTest, replica_sends_no_ioctl_to_a_file_system_of_the_host) {
  FixturePool pool("single", {}, program_);
  EXPECT_EQ(pool.run_command(fmt::format("ioctl {} {}", FIONREAD, program_)), "ok");
  EXPECT_EQ(pool.run_command(fmt::format("ioctl {} {}", FIGETBSZ, program_)), "failed");
}

// With a limit of 0 instead of 1, a core dump starts the program in the host's core_pattern.
TEST_F(ConfinementTest, replica_keeps_its_core_limit_and_stays_dumpable) {
  rlimit own_limit{};
  getrlimit(RLIMIT_CORE, &own_limit);
  FixturePool pool;
  for (const std::int64_t ignored_bits : {0L, 1L << 32}) {
    EXPECT_EQ(pool.run_command(fmt::format("disable-core {}", ignored_bits | PR_SET_DUMPABLE)),
              fmt::format("limit={} dumpable=1", std::min<rlim_t>(own_limit.rlim_max, 1)));
  }
}

TEST_F(ConfinementTest, scratch_space_is_bounded) {
  FixturePool pool("single", {.limits = {.max_scratch_bytes = 4096}});
  EXPECT_THAT(pool.replay_session({"write /tmp/first", "write /tmp/second"}).replies,
              ElementsAre("ok", "failed"));
}

TEST_F(ConfinementTest, work_limit_counts_both_running_and_sleeping) {
  FixturePool pool;
  for (const char* command : {"spin", "sleep 60000"}) {
    EXPECT_EQ(pool.replay_session({command}, {.work_limit = 20ms}).detail, "work_limit=20ms");
  }
}

TEST_F(ConfinementTest, work_limit_excludes_time_in_which_the_worker_cannot_run) {
  FixturePool pool;
  require_value(pool.get_pool().replenish());
  // The handler stands for preemption: it suspends this process for 30 ms after each 500 us.
  static constexpr itimerval kTimeSlice{.it_value = {.tv_usec = 500}};
  static std::atomic<int> remaining_count;
  remaining_count = 30;
  std::ignore = std::signal(SIGALRM, [](int) {
    poll(nullptr, 0, 30);
    if (--remaining_count > 0) setitimer(ITIMER_REAL, &kTimeSlice, nullptr);
  });
  setitimer(ITIMER_REAL, &kTimeSlice, nullptr);
  Session session(10, "echo a");
  session.emplace_back("sleep 2");
  const ReplayOutcome outcome = pool.replay_session(session, {.work_limit = 20ms});
  std::ignore = std::signal(SIGALRM, SIG_IGN);
  EXPECT_EQ(outcome.end, ReplayEnd::Completed) << outcome.detail;
}

TEST_F(ConfinementTest, replicas_run_the_original_build_after_the_file_is_replaced) {
  FixturePool pool("single", {.files = {key_path_}}, program_);
  EXPECT_EQ(pool.run_command("echo before"), "before");
  require_value(write_file_atomically(program_, "not a program", 0755));
  require_value(write_file(key_path_, "edited"));
  EXPECT_EQ(pool.run_command("read " + key_path_), "secret");
  EXPECT_EQ(FixturePool(pool.get_pool().get_spec()).run_command("echo after"), "after");
}

TEST_F(ConfinementTest, confined_owner_replays_but_reaches_nothing_of_the_host) {
  const auto run_confined = [&, host_process_id = getpid()] {
    const auto pool = create_confined_pool("forking");
    const bool can_signal = kill(host_process_id, 0) == 0;
    const auto outcome = require_value(require_value(pool->acquire()).replay({"fill 64"}));
    const FileDescriptor client = require_value(create_replay_client(Protocol::Tcp));
    fmt::print(stderr, "{} at {}; read={} write={} connect={} signal={}", to_string(outcome.end),
               outcome.code_location, read_file(key_path_).has_value(),
               write_file("/tmp/marker", "").has_value(),
               connect_to_ipv4(client.get(), listener_endpoint_).has_value(), can_signal);
    std::_Exit(7);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(7),
              "hardening abort at service.*; read=false write=false connect=false signal=false");
}

TEST_F(ConfinementTest, confined_owner_can_neither_mount_nor_control_its_launcher) {
  const auto run_confined = [&] {
    const auto pool = create_confined_pool();
    fmt::print(stderr, "mount={} unmount={} chroot={} unshare={} clone={} ",
               mount("proc", "/proc", "proc", 0, nullptr) == 0, umount2("/", MNT_DETACH) == 0,
               chroot("/proc") == 0, unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0,
               fork_into_namespaces(NamespaceSet::All).has_value());
    const Path launcher = fmt::format("/proc/{}", kLauncherProcessId);
    fmt::print(stderr, "launcher={} trace={} memory={} max_mnt_namespaces={}", exists(launcher),
               seize_process(kLauncherProcessId).has_value(),
               open((launcher / "mem").c_str(), O_RDONLY | O_CLOEXEC) >= 0,
               require_value(read_file("/proc/sys/user/max_mnt_namespaces")));
    std::_Exit(0);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(0),
              "mount=false unmount=false chroot=false unshare=false clone=false "
              "launcher=true trace=false memory=false max_mnt_namespaces=0");
}

TEST_F(ConfinementTest, confined_owner_reaches_no_host_file_through_any_root) {
  const auto run_confined = [&] {
    const auto pool = create_confined_pool();
    require_value(pool->replenish());
    int readable_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      for (const char* prefix : {"root", "root/..", "root/../..", "cwd/../../../../../../../.."})
        readable_count += read_file((entry.path() / prefix).string() + key_path_) ? 1 : 0;
    }
    std::_Exit(readable_count);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(0), "");
}

TEST_F(ConfinementTest, job_interrupts_a_stalled_creation_of_a_sandbox) {
  const auto run_confined = [&] {
    const auto pool = create_confined_pool();
    const FileDescriptor job(timerfd_create(CLOCK_MONOTONIC, 0));
    const itimerspec delay{.it_value = {.tv_nsec = 100'000'000}};
    if (timerfd_settime(job.get(), 0, &delay, nullptr) != 0) std::_Exit(2);
    signal_process(kLauncherProcessId, SIGSTOP);
    require_value(pool->replenish(job.get()));
    signal_process(kLauncherProcessId, SIGCONT);
    std::_Exit(pool->acquire() ? 0 : 1);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(0), "");
}

TEST_F(ConfinementTest, confined_owner_exits_when_its_launcher_is_lost) {
  const auto run_confined = [&] {
    const auto pool = create_confined_pool();
    signal_process(kLauncherProcessId, SIGKILL);
    std::ignore = pool->acquire();
    std::_Exit(0);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(EXIT_FAILURE), "");
}

TEST_F(ConfinementTest, confined_owner_creates_a_sandbox_after_the_program_is_deleted) {
  const auto run_confined = [&] {
    const FileDescriptor directory(open(directory_.get_path().c_str(), O_PATH | O_CLOEXEC));
    const auto pool = create_confined_pool();
    const int status = unlinkat(directory.get(), "service", 0);
    fmt::print(stderr, "{}",
               require_value(require_value(pool->acquire()).replay({"echo running"})).replies[0]);
    std::_Exit(status);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(0), "running");
}

TEST_F(ConfinementTest, no_replica_survives_sigkill_of_its_owner) {
  const auto kill_owner = [&] {
    FixturePool pool;
    const Replica replica = require_value(pool.get_pool().acquire());
    require_value(write_file(key_path_, std::to_string(replica.get_task_ids().at(0))));
    raise(SIGKILL);
  };
  EXPECT_EXIT(kill_owner(), testing::KilledBySignal(SIGKILL), "");
  const int task_id = std::stoi(require_value(read_file(key_path_)));
  EXPECT_TRUE(wait_until([&] { return read_task_link(task_id, "exe") != kFixtureService; }));
}

TEST_F(ConfinementTest, replica_holds_no_lock_on_a_file_that_it_shares_with_the_host) {
  FixturePool pool("single", {}, program_);
  Replica replica = require_value(pool.get_pool().acquire());
  const Session session = {"lock " + program_, "lock-record " + program_, "lease " + program_};
  EXPECT_THAT(require_value(replica.replay(session)).replies, ElementsAre("ok", "ok", "failed"));
  const FileDescriptor file(open(program_.c_str(), O_RDONLY | O_CLOEXEC));
  EXPECT_EQ(flock(file.get(), LOCK_EX | LOCK_NB), 0);
  struct flock conflict = {.l_type = F_WRLCK};
  ASSERT_EQ(fcntl(file.get(), F_GETLK, &conflict), 0);
  EXPECT_EQ(conflict.l_type, F_UNLCK);
}

TEST_F(ConfinementTest, thread_with_its_own_descriptor_table_holds_no_lock_on_a_shared_file) {
  FixturePool pool("single", {}, program_);
  Replica replica = require_value(pool.get_pool().acquire());
  EXPECT_THAT(require_value(replica.replay({"lock-in-thread " + program_})).replies,
              ElementsAre("ok"));
  EXPECT_EQ(flock(require_value(open_regular_file(program_)).get(), LOCK_EX | LOCK_NB), 0);
}

TEST_F(ConfinementTest, locks_on_scratch_files_exclude_each_other) {
  for (const char* model : {"single", "leaderless"}) {
    EXPECT_THAT(
        FixturePool(model).replay_session({"write /tmp/a", "lock /tmp/a", "lock /tmp/a"}).replies,
        ElementsAre("ok", "ok", "failed"))
        << model;
  }
}

TEST_F(ConfinementTest, runtime_directory_that_became_a_symlink_is_not_shared) {
  const TemporaryDirectory prefix;
  const Path library = prefix.get_path() / "library";
  std::filesystem::create_symlink(directory_.get_path(), library);
  ReplicaSpec spec = FixturePool().get_pool().get_spec();
  spec.runtime_directories.insert(library);
  EXPECT_EQ(FixturePool(spec).run_command("read " + (library / "host.key").native()), "failed");
}

TEST_F(ConfinementTest, descriptor_without_read_access_does_not_share_its_file) {
  ReplicaSpec spec = FixturePool().get_pool().get_spec();
  spec.files[key_path_].descriptor =
      std::make_shared<FileDescriptor>(open(key_path_.c_str(), O_PATH | O_CLOEXEC));
  EXPECT_TRUE(has_error(FixturePool(spec).get_pool().acquire(), "cannot read descriptor"));
}

}  // namespace
}  // namespace tocsin
