// A filter neither harms nor misses a service that no exploit has reached.
#include <bpf/bpf.h>
#include <linux/seccomp.h>
#include <sys/wait.h>

#include "observer/linux/cgroup_processes.h"
#include "platform/linux/process/threads.h"
#include "process_hooks/linux/module_holds_abi.h"
#include "tests/observer/linux/attached_filters_fixture.h"

namespace tocsin {
namespace {

using enum CheckKind;
using testing::IsEmpty;

class BenignRunsTest : public AttachedFiltersTest {
 protected:
  [[nodiscard]] auto start_command(const std::string& command, const std::string& text = {}) const {
    return std::async(std::launch::async, [=, this] { return run_command(command, text); });
  }

  // Unlike a reply, this shows that the observer has resumed every thread.
  void wait_for_idle_service() const {
    ASSERT_TRUE(wait_until([&] { return list_threads(get_service_id()).size() == 1; }));
    wait_for_accept(get_service_id());
    ASSERT_TRUE(wait_until([&] {
      return read_task_state(get_service_id()) == 'S' && read_task_state(observer_id_) == 'S';
    }));
  }

  [[nodiscard]] int wait_for_child() const {
    int child_id = 0;
    EXPECT_TRUE(wait_until([&] {
      for (const int process_id : list_cgroup_processes(cgroup_directory_)) {
        if (process_id != get_service_id()) child_id = process_id;
      }
      return child_id != 0;
    }));
    return child_id;
  }
};

TEST_F(BenignRunsTest, a_patched_process_outlives_its_observer_and_waits_for_the_next) {
  const Bytes original_code = read_code(program_);
  const Bytes libc_code = read_code(kLibcModule);
  program_checks_.push_back(make_check(CriticalCall, program_, "run_shell"));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  // Each successor has other checks than the patches that it finds.
  const std::vector heap_checks = {make_check(HeapStores, program_, "heap_loop")};
  for (const auto& checks : {program_checks_, heap_checks, {}}) {
    wait_for_idle_service();
    kill_observer();
    auto result = start_command("heap_loop", Bytes(150, 'B'));
    wait_for_hold();
    start_observer();
    EXPECT_THAT(set_checks(checks), IsEmpty());
    EXPECT_TRUE(result.get());
  }
  wait_for_detach(get_service_id());
  EXPECT_TRUE(read_code(program_) == original_code);
  EXPECT_TRUE(read_code(kLibcModule) == libc_code);
  EXPECT_EQ(run_command("run_pipeline", "x"), 0);
}

TEST_F(BenignRunsTest, input_after_the_death_of_the_observer_is_checked_by_the_next) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  wait_for_idle_service();
  kill_observer();
  auto result = start_command("stack_memcpy", Bytes(600, 'B'));
  wait_for_hold();
  start_observer(/*has_build=*/false);
  set_checks(program_checks_);
  EXPECT_EQ(wait_for_hit(), HitAction::EndedProcess);
  EXPECT_EQ(result.get(), std::nullopt);
}

TEST_F(BenignRunsTest, the_end_of_a_hold_leaves_no_blocked_signal) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  EXPECT_EQ(run_command("load_with_blocked_signals", library_.string()), 0);
}

TEST_F(BenignRunsTest, a_parent_sees_a_real_stop_but_no_hold) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  for (const bool is_in_container : {false, true}) {
    if (is_in_container) start_service({}, {"unshare", "--pid", "--fork", "--kill-child"});
    for (int count = 0; count < 20; ++count) {
      ASSERT_EQ(run_command("wait_for_stop_or_exit", library_.string()), 0);
      ASSERT_EQ(run_command("wait_for_stop_or_exit"), W_STOPCODE(SIGSTOP));
    }
  }
  ASSERT_EQ(run_command("load_library", library_.string()), 0);
  EXPECT_EQ(run_command("wait_for_stop_or_exit"), W_STOPCODE(SIGSTOP));
}

TEST_F(BenignRunsTest, threads_keep_loading_a_library_that_lacks_the_checked_code) {
  library_checks_[0].code_hash ^= 1;
  set_checks(library_checks_);
  // The threads are detached one by one, and the busy one maps the library again meanwhile.
  std::vector<FixtureClient> clients;
  while (clients.size() < 32) {
    clients.push_back(connect_client());
    ASSERT_TRUE(clients.back().run_command("stack_memcpy", "benign"));
  }
  for (const std::size_t index : {0, 16, 31})
    ASSERT_TRUE(clients[index].run_command("time_command", "stack_library 30 "));
}

TEST_F(BenignRunsTest, a_vfork_child_from_before_the_filter_runs_its_program) {
  auto result = start_command("spawn_after_input");
  const int child_id = wait_for_child();
  ASSERT_TRUE(wait_until([&] { return read_blocked_syscall(child_id).has_value(); }));
  program_checks_.push_back(make_check(CriticalCall, program_, "run_shell"));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  EXPECT_EQ(run_command("send_input"), 1);
  EXPECT_EQ(result.get(), 0);
  expect_checked("stack_memcpy");
}

TEST_F(BenignRunsTest, patches_a_process_that_has_an_io_uring_thread) {
  if (run_command("start_polling_ring") != 0) GTEST_SKIP() << "io_uring is not available";
  ASSERT_TRUE(wait_until([&] { return list_threads(get_service_id()).size() == 2; }));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  EXPECT_THAT(list_traced_threads(get_service_id()), testing::ElementsAre(get_service_id()));
  expect_checked("stack_memcpy");
}

TEST_F(BenignRunsTest, a_wait_needs_no_restart_syscall_where_seccomp_forbids_it) {
  start_service(
      {fmt::format("{} {} {}", SYS_seccomp, SYS_restart_syscall, SECCOMP_RET_KILL_PROCESS)});
  auto result = start_blocking_command("wait_in_poll", SYS_poll, "600000");
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  // Restarts do not postpone a timeout for ever.
  auto timed_result = start_command("wait_in_poll", "200");
  for (bool is_checked = false;
       timed_result.wait_for(Duration::zero()) != std::future_status::ready;) {
    is_checked = !is_checked;
    ASSERT_THAT(set_checks(is_checked ? std::vector{program_checks_[0]} : program_checks_),
                IsEmpty());
  }
  EXPECT_EQ(timed_result.get(), 0);
  EXPECT_EQ(run_command("send_input"), 1);
  EXPECT_EQ(result.get(), POLLIN);
}

TEST_F(BenignRunsTest, an_observer_that_cannot_suspend_seccomp_injects_nothing) {
  start_service({fmt::format("{} {} {} 4", SYS_seccomp, SYS_mprotect, SECCOMP_RET_KILL_PROCESS)});
  ASSERT_TRUE(run_command("stack_memcpy", "benign"));
  kill_observer();
  start_observer(/*has_build=*/true, /*has_seccomp_filter=*/true);
  EXPECT_THAT(set_checks(program_checks_),
              testing::ElementsAre(testing::Pair(BugId(), testing::HasSubstr("seccomp filter"))));
  EXPECT_TRUE(run_command("stack_memcpy", "benign"));
}

TEST_F(BenignRunsTest, ignored_signals_end_no_blocking_call_of_another_thread) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  expect_intact_blocking_calls([&] {
    auto other_result = start_command("run_children");
    EXPECT_EQ(run_command("run_children"), 0);
    EXPECT_EQ(other_result.get(), 0);
  });
}

// The tracer would resume it, so one that a socket's timeout has ended would wait again.
TEST_F(BenignRunsTest, a_transfer_that_no_signal_has_ended_causes_no_stop) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  EXPECT_THAT(run_command("count_short_receive_switches"),
              testing::Optional(testing::AllOf(testing::Ge(0), testing::Lt(100))));
}

TEST_F(BenignRunsTest, a_library_that_is_overwritten_in_place_is_planned_again) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  const Bytes original = require_value(read_file(library_));
  constexpr ByteView kReturnSeven = "\x6a\x07\x58\xc3";  // push 7; pop rax; ret
  Bytes fixed = original;
  fixed.replace(library_checks_[0].location.offset, kReturnSeven.size(), kReturnSeven);
  require_value(write_file(library_, fixed));
  EXPECT_EQ(run_command("stack_library", Bytes(600, 'B')), 7);
  wait_for_detach(get_service_id());
  require_value(write_file(library_, original));
  expect_checked("stack_library");
}

TEST_F(BenignRunsTest, checks_a_renamed_program) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  const Path new_path = program_.string() + ".old";
  std::filesystem::rename(program_, new_path);
  service_.reset();
  std::filesystem::create_symlink(new_path, program_);
  start_service();
  expect_checked("stack_memcpy");
}

TEST_F(BenignRunsTest, checks_each_release_of_a_library_that_is_mapped) {
  const Path directory = directory_.get_path() / "release";
  std::filesystem::create_directory(directory);
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  for (const Path& copy : {directory / library_.filename(), directory / "copy.so"}) {
    std::filesystem::copy_file(library_, copy);
    for (const char* command : {"call_loaded_library", "stack_library"}) {
      start_service();
      ASSERT_EQ(run_command("load_library", library_.string()), 0);
      ASSERT_EQ(run_command("load_library", copy.string()), 0);
      expect_checked(command);
    }
  }
}

TEST_F(BenignRunsTest, removal_does_not_continue_another_process_with_the_id_of_a_hold) {
  kill_observer();
  service_->send_signal(SIGSTOP);
  wait_for_hold();
  const FileDescriptor map(bpf_obj_get((pin_directory_ / "held_processes").c_str()));
  const HeldProcess key{kServiceId, static_cast<std::uint32_t>(get_service_id())};
  const std::uint64_t start_time = 1;
  ASSERT_EQ(bpf_map_update_elem(map.get(), &key, &start_time, BPF_ANY), 0);
  ModuleHolds::remove_service(pin_directory_, kServiceId);
  EXPECT_EQ(read_task_state(get_service_id()), 'T');
}

}  // namespace
}  // namespace tocsin
