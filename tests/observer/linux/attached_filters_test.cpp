#include <linux/seccomp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>

#include "tests/observer/linux/attached_filters_fixture.h"

namespace tocsin {
namespace {

using enum CheckKind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

TEST_F(AttachedFiltersTest, does_not_touch_the_service_without_a_filter) {
  wait_for_accept(get_service_id());
  const int switch_count = read_status_number(get_service_id(), "voluntary_ctxt_switches");
  EXPECT_THAT(set_checks({}), IsEmpty());
  EXPECT_FALSE(is_hook_attached());
  EXPECT_THAT(list_traced_threads(get_service_id()), IsEmpty());
  EXPECT_EQ(read_status_number(get_service_id(), "voluntary_ctxt_switches"), switch_count);
  EXPECT_EQ(run_command("stack_memcpy", Bytes(600, 'B')), std::nullopt);
  EXPECT_EQ(service_->wait_for_exit(kTestTimeout), 128 + SIGSEGV);
}

TEST_F(AttachedFiltersTest, checks_a_running_process_and_each_restart) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  for (int count = 0; count < 5; ++count) {
    expect_checked("stack_memcpy");
    remove_cgroup(cgroup_directory_);  // As systemd does.
    start_service();
  }
}

TEST_F(AttachedFiltersTest, checks_a_forked_child) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  EXPECT_EQ(run_command("fork_and_copy", Bytes(100, 'B')), 0);
  EXPECT_EQ(run_command("fork_and_copy", Bytes(600, 'B')), SIGKILL);
  EXPECT_EQ(wait_for_hit(), HitAction::EndedProcess);
}

TEST_F(AttachedFiltersTest, patches_the_workers_that_are_older_than_the_filter) {
  const Bytes original_code = read_code(program_);
  std::vector<int> worker_ids(8);
  for (int& worker_id : worker_ids)
    worker_id = static_cast<int>(run_command("fork_confined_child").value());
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  for (const int worker_id : worker_ids) {
    EXPECT_THAT(list_traced_threads(worker_id), ElementsAre(worker_id));
    EXPECT_TRUE(read_code(program_, worker_id) != original_code);
  }
}

TEST_F(AttachedFiltersTest, checks_the_init_process_of_a_container) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  start_service({}, {"unshare", "--pid", "--fork", "--mount-proc"});
  EXPECT_TRUE(run_command("stack_memcpy", "benign"));
  EXPECT_THAT(list_traced_threads(get_service_id()), IsEmpty());
  EXPECT_EQ(run_command("stack_memcpy", Bytes(600, 'B')), std::nullopt);
  EXPECT_EQ(wait_for_hit(), HitAction::EndedProcess);
}

TEST_F(AttachedFiltersTest, checks_a_process_that_executes_its_updated_program) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  replace_file(program_);
  EXPECT_EQ(run_command("execute_again", program_.string()), std::nullopt);
  wait_for_accept(get_service_id());
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, checks_a_process_that_runs_a_replaced_file) {
  kill_observer();
  replace_file(program_);
  start_observer();
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, checks_an_updated_library_that_is_loaded_late) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  EXPECT_THAT(list_traced_threads(get_service_id()), IsEmpty());
  replace_file(library_);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(run_command("stack_library", "benign"));
  expect_checked("stack_library");
}

TEST_F(AttachedFiltersTest, checks_a_copy_of_a_library_under_a_new_name) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  const Path copy = library_.parent_path() / "extracted-4711.so";
  std::filesystem::copy_file(library_, copy);
  ASSERT_EQ(run_command("load_library", copy.string()), 0);
  expect_checked("call_loaded_library");
}

TEST_F(AttachedFiltersTest, patches_libc_after_a_restart_without_holding_other_programs) {
  const auto mappings = read_memory_mappings(get_service_id());
  const Path libc = std::ranges::find(mappings, kLibcModule, get_module_name)->path;
  const Bytes original_code = read_code(libc);
  program_checks_.push_back(make_check(HeapStores, libc, "swab"));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  start_service();
  EXPECT_TRUE(run_command("heap_swab", "benign"));
  EXPECT_TRUE(read_code(libc) != original_code);
  expect_checked("stack_memcpy");
  kill_observer();
  EXPECT_EQ(start_in_cgroup(cgroup_directory_, {"/bin/true"}).wait_for_exit(kTestTimeout), 0);
}

TEST_F(AttachedFiltersTest, holds_the_restarted_service_until_the_next_observer_has_filters) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  kill_observer();
  start_service();
  wait_for_hold();
  for (int count = 0; count < 3; ++count) {
    service_->send_signal(SIGCONT);
    wait_for_hold();
  }
  EXPECT_FALSE(is_listening());
  start_observer(/*has_build=*/false);
  set_checks(program_checks_);
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, holds_a_late_load_without_an_observer) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  kill_observer();
  ASSERT_TRUE(run_command("stack_memcpy", "not traced, so not killed"));
  auto result =
      std::async(std::launch::async, [&] { return run_command("stack_library", Bytes(600, 'B')); });
  wait_for_hold();
  start_observer(/*has_build=*/false);
  set_checks(library_checks_);
  EXPECT_EQ(wait_for_hit(), HitAction::EndedProcess);
  EXPECT_EQ(result.get(), std::nullopt);
}

TEST_F(AttachedFiltersTest, neither_traces_nor_holds_other_programs) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  const int child_id = static_cast<int>(run_command("fork_and_execute", "exec sleep 600").value());
  ASSERT_TRUE(wait_until([&] { return read_status_field(child_id, "Name") == "sleep"; }));
  EXPECT_THAT(list_traced_threads(child_id), IsEmpty());
  kill_observer();
  EXPECT_EQ(start_in_cgroup(cgroup_directory_, {"/bin/true"}).wait_for_exit(kTestTimeout), 0);
  EXPECT_TRUE(wait_until([&] { return read_task_state(child_id) == 'S'; }));
}

TEST_F(AttachedFiltersTest, does_not_hold_the_same_program_outside_the_cgroup) {
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  kill_observer();
  const ChildProcess other = start_in_cgroup(cgroup_root_ / "other", {program_, "0"});
  wait_for_accept(other.get_pid());
}

TEST_F(AttachedFiltersTest, detaches_from_a_process_that_lacks_the_checked_code) {
  program_checks_[0].code_hash ^= 1;
  EXPECT_THAT(set_checks(program_checks_), ElementsAre(Pair(BugId(), HasSubstr("does not have"))));
  wait_for_detach(get_service_id());
  start_service();
  EXPECT_TRUE(run_command("stack_memcpy", "benign"));
  wait_for_detach(get_service_id());
}

TEST_F(AttachedFiltersTest, seizing_and_detaching_keep_blocking_calls_intact) {
  expect_intact_blocking_calls([&] {
    for (int count = 0; count < 3; ++count) {
      EXPECT_THAT(set_checks(program_checks_), IsEmpty());
      EXPECT_THAT(set_checks({}), IsEmpty());
    }
  });
  wait_for_detach(get_service_id());
}

TEST_F(AttachedFiltersTest, a_hold_keeps_the_blocking_calls_of_other_threads_intact) {
  ASSERT_THAT(set_checks(library_checks_), IsEmpty());
  expect_intact_blocking_calls(
      [&] { EXPECT_EQ(run_command("load_library", library_.string()), 0); });
  expect_checked("call_loaded_library");
}

TEST_F(AttachedFiltersTest, fails_no_request_while_checks_come_and_go_under_load) {
  std::vector checks = program_checks_;
  checks.push_back(library_checks_[0]);
  checks.push_back(make_check(HeapStores, program_, "heap_loop"));
  std::atomic is_running = true;
  std::atomic reply_count = 0;
  std::vector<std::future<void>> clients;
  for (const char* command : {"stack_memcpy", "heap_loop", "heap_loop", "fork_and_copy",
                              "stack_library", "run_pipeline"}) {
    const std::string text = command == std::string("run_pipeline") ? "x" : Bytes(150, 'B');
    clients.push_back(std::async(std::launch::async, [&, command, text] {
      const std::int64_t expected = run_command(command, text).value();
      for (; is_running; ++reply_count) ASSERT_EQ(run_command(command, text), expected) << command;
    }));
  }
  for (int count = 0; count < 60 && !HasFailure(); ++count) {
    EXPECT_THAT(set_checks(count % 2 == 0 ? checks : std::vector<ExecutionCheck>()), IsEmpty());
    const int expected_count = reply_count + 20;
    EXPECT_TRUE(wait_until([&] { return reply_count >= expected_count || HasFailure(); }));
  }
  is_running = false;
  clients.clear();
  ASSERT_THAT(set_checks(checks), IsEmpty());
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, removal_restores_the_code_and_lets_the_observer_exit) {
  const Bytes program_code = read_code(program_);
  const Bytes libc_code = read_code(kLibcModule);
  program_checks_.push_back(make_check(CriticalCall, program_, "run_shell"));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  ASSERT_TRUE(read_code(program_) != program_code);
  ASSERT_THAT(set_checks({}), IsEmpty());
  wait_for_detach(get_service_id());
  EXPECT_TRUE(read_code(program_) == program_code);
  EXPECT_TRUE(read_code(kLibcModule) == libc_code);
  EXPECT_FALSE(is_hook_attached());
  kill_observer();
  EXPECT_EQ(run_command("run_pipeline", "x"), 0);
  start_service();
  EXPECT_TRUE(run_command("stack_memcpy", "benign"));
}

TEST_F(AttachedFiltersTest, removal_continues_a_held_process) {
  for (const bool has_observer : {true, false}) {
    ASSERT_THAT(set_checks(program_checks_), IsEmpty());
    kill_observer();
    start_service();
    wait_for_hold();
    if (has_observer) {
      start_observer();
      EXPECT_THAT(set_checks({}), IsEmpty());
    } else {
      ModuleHolds::remove_service(pin_directory_, kServiceId);
    }
    EXPECT_TRUE(run_command("stack_memcpy", "benign"));
    wait_for_detach(get_service_id());
    EXPECT_FALSE(is_hook_attached());
  }
}

TEST_F(AttachedFiltersTest, leaves_a_stopped_process_stopped_and_checks_it_when_it_continues) {
  service_->send_signal(SIGSTOP);
  wait_for_hold();
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  ASSERT_TRUE(wait_until([&] { return read_task_state(get_service_id()) == 't'; }));
  service_->send_signal(SIGCONT);
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, patches_a_process_whose_seccomp_filter_kills_for_executable_mappings) {
  start_service({fmt::format("{} {} {} 4", SYS_seccomp, SYS_mprotect, SECCOMP_RET_KILL_PROCESS)});
  ASSERT_TRUE(run_command("stack_memcpy", "benign"));
  ASSERT_THAT(set_checks(program_checks_), IsEmpty());
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, a_trap_keeps_a_signal_handler_from_before_or_after_the_seizure) {
  ASSERT_EQ(run_command("handle_sigtrap"), 0);
  ASSERT_THAT(set_checks({make_check(Transfer, program_, "call_pointer")}), IsEmpty());
  // The first call of a target asks the tracer.
  EXPECT_EQ(run_command("call_with_blocked_signals", "sum"), 1);
  start_service();
  ASSERT_EQ(run_command("handle_sigtrap"), 0);
  EXPECT_EQ(run_command("call_with_blocked_signals", "sum"), 1);
}

TEST_F(AttachedFiltersTest, reports_a_process_that_has_another_tracer_until_that_is_gone) {
  ASSERT_EQ(ptrace(PTRACE_SEIZE, get_service_id(), nullptr, 0), 0);
  EXPECT_THAT(set_checks(program_checks_), ElementsAre(Pair(BugId(), HasSubstr("already traced"))));
  interrupt_task(get_service_id());
  ASSERT_EQ(waitpid(get_service_id(), nullptr, __WALL), get_service_id());
  ASSERT_EQ(ptrace(PTRACE_DETACH, get_service_id(), nullptr, nullptr), 0);
  EXPECT_THAT(wait_for_report().failures, IsEmpty());
  expect_checked("stack_memcpy");
}

TEST_F(AttachedFiltersTest, a_call_check_without_a_module_follows_a_restart_but_no_helper) {
  ASSERT_THAT(set_checks({{CriticalCall}}, {{"sh", "true"}, {"sh", "sleep"}}), IsEmpty());
  start_service();
  EXPECT_EQ(run_command("run_pipeline", "x'; unknownprogram '"), 1);
  EXPECT_EQ(wait_for_hit(), HitAction::FailedCall);
  const int child_id = static_cast<int>(run_command("fork_and_execute", "sleep 600").value());
  ASSERT_TRUE(wait_until([&] { return read_status_field(child_id, "Name") != "service"; }));
  wait_for_detach(child_id);
  EXPECT_NE(read_task_state(child_id), 'Z');
}

TEST_F(AttachedFiltersTest, checks_an_execve_whose_number_is_no_constant) {
  ASSERT_THAT(set_checks({{CriticalCall}}), IsEmpty());
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run_command("execute_directly", "/bin/true"), EPERM);
    start_service();
  }
  ASSERT_THAT(set_checks({}), IsEmpty());
  EXPECT_EQ(run_command("execute_directly", "/bin/true"), 0);
}

TEST_F(AttachedFiltersTest, fails_an_execve_only_if_the_client_adds_a_shell_command) {
  ASSERT_THAT(set_checks({make_check(CriticalCall, program_, "run_shell")},
                         {{"sh", "true"}, {"sh", "true", "cat"}}),
              IsEmpty());
  const Path marker = directory_.get_path() / "marker";
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run_command("run_pipeline", "plain"), 0);
    EXPECT_EQ(run_command("run_pipeline", "x'; touch '" + marker.string()), 1);
    EXPECT_EQ(wait_for_hit(), HitAction::FailedCall);
    start_service();
  }
  EXPECT_FALSE(std::filesystem::exists(marker));
}

}  // namespace
}  // namespace tocsin
