#include <fmt/ranges.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <random>

#include "execution_filter/linux/code/function_code.h"
#include "platform/linux/confinement/namespaces.h"
#include "sandbox/linux/binary/module_map.h"
#include "tests/execution_filter/checked_process.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using enum CheckKind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t kCapacity = 200;
const auto kBuilds = testing::Values("o0", "os", "o2", "o3", "v4", "hardened");

bool can_run_build(std::string_view build) {
  return build != "v4" ||
         (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"));
}

// Letters only, so that every overwritten pointer is an unmapped address.
Bytes make_text(std::size_t length) {
  std::minstd_rand generator(length);
  Bytes text;
  while (text.size() < length)
    text.append(1 + generator() % 5, static_cast<char>('B' + generator() % 20));
  text.resize(length);
  return text;
}

Bytes encode_word(std::int64_t value) { return {reinterpret_cast<char*>(&value), sizeof(value)}; }

Bytes repeat_word(std::int64_t value, std::size_t length) {
  Bytes text;
  while (text.size() < length) text += encode_word(value);
  return text;
}

TEST(Placement, needs_only_a_small_gap_near_the_module) {
  CheckedProcess process("o2", EnforcementMode::Live);
  ASSERT_EQ(process.run_command("reserve_addresses", ""), 0);
  process.set_checks(process.make_overflow_checks("stack", "memcpy"));
  ASSERT_THAT(process.get_enforcer().get_failures(), IsEmpty());
  EXPECT_TRUE(process.run_command("stack_memcpy", make_text(100)));
  EXPECT_EQ(process.run_command("stack_memcpy", make_text(1000)), std::nullopt);
  EXPECT_THAT(process.hits, ElementsAre(HitAction::EndedProcess));
}

class OverflowTest
    : public testing::TestWithParam<std::tuple<const char*, const char*, const char*>> {
 protected:
  void SetUp() override {
    if (!can_run_build(build_)) GTEST_SKIP() << "the processor lacks AVX-512";
  }

  std::vector<std::int64_t> run_benign_requests(CheckedProcess& process) {
    return process.run_client([&] {
      std::vector<std::int64_t> replies;
      for (std::size_t length = 8; length < kCapacity; length += length < 190 ? 13 : 1) {
        replies.push_back(process.get_client().run_command(command_, make_text(length)).value());
      }
      return replies;
    });
  }

  const std::string build_ = std::get<0>(GetParam());
  const std::string region_ = std::get<1>(GetParam());
  const std::string writer_ = std::get<2>(GetParam());
  const std::string command_ = region_ + "_" + writer_;
  // The first one passes the limit by little, and the last one passes the end of the stack.
  const std::vector<std::size_t> overflow_lengths_ = {kCapacity + (region_ == "heap" ? 1 : 250),
                                                      1000, 60000};
};

TEST_P(OverflowTest, ends_live_process_and_changes_no_benign_reply) {
  for (const std::size_t length : overflow_lengths_) {
    CheckedProcess process(build_, EnforcementMode::Live);
    const auto expected_replies = run_benign_requests(process);
    process.set_checks(process.make_overflow_checks(region_, writer_));
    ASSERT_THAT(process.get_enforcer().get_failures(), IsEmpty());
    EXPECT_EQ(run_benign_requests(process), expected_replies);
    EXPECT_EQ(process.run_command(command_, make_text(length)), std::nullopt) << length;
    EXPECT_THAT(process.hits, ElementsAre(HitAction::EndedProcess)) << length;
    EXPECT_THAT(process.faults, IsEmpty());
  }
}

TEST_P(OverflowTest, skips_write_in_screening_and_keeps_serving) {
  CheckedProcess process(build_, EnforcementMode::Screening);
  const auto expected_replies = run_benign_requests(process);
  process.set_checks(process.make_overflow_checks(region_, writer_));
  for (const std::size_t length : overflow_lengths_) {
    ASSERT_TRUE(process.run_command(command_, make_text(length))) << length;
    EXPECT_THAT(std::exchange(process.hits, {}), ElementsAre(HitAction::Skipped)) << length;
    EXPECT_EQ(run_benign_requests(process), expected_replies);
    EXPECT_THAT(process.hits, IsEmpty());
  }
}

TEST_P(OverflowTest, reports_consecutive_overflows_in_screening) {
  CheckedProcess process(build_, EnforcementMode::Screening);
  // As in a derived filter, the first writer check is for copies, of which a loop has none.
  std::vector<ExecutionCheck> checks;
  for (const ExecutionCheck& check : process.make_overflow_checks(region_, writer_)) {
    if (check.kind == StackStores || check.kind == HeapStores)
      checks.emplace_back(check).kind = check.kind == StackStores ? StackCopies : HeapCopies;
    checks.push_back(check);
  }
  process.set_checks(checks);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(process.run_command(command_, make_text(*overflow_lengths_.begin())));
    EXPECT_THAT(std::exchange(process.hits, {}), ElementsAre(HitAction::Skipped));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Writers, OverflowTest,
    testing::Combine(kBuilds, testing::Values("stack", "heap"),
                     testing::Values("memcpy", "strcpy", "strcat", "sprintf", "snprintf", "recv",
                                     "loop", "masked", "movs", "decoder", "helper", "zlib")),
    [](const auto& test) { return fmt::to_string(fmt::join(test.param, "_")); });

class BuildTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!can_run_build(GetParam())) GTEST_SKIP() << "the processor lacks AVX-512";
  }
};

TEST_P(BuildTest, frame_check_alone_stops_return_to_marker) {
  for (const char* const command : {"stack_helper", "stack_zlib", "stack_realigned"}) {
    CheckedProcess process(GetParam(), EnforcementMode::Live);
    const auto expected_reply = process.run_command(command, make_text(kCapacity));
    process.set_checks({process.make_check(Frame, command)});
    EXPECT_EQ(process.run_command(command, make_text(kCapacity)), expected_reply);
    const std::int64_t marker = process.run_command("get_marker_address", "").value();
    EXPECT_EQ(process.run_command(command, repeat_word(marker, 512)), std::nullopt);
    EXPECT_THAT(process.hits, ElementsAre(HitAction::EndedProcess)) << command;
  }
}

TEST_P(BuildTest, ends_screening_process_after_unchecked_write) {
  CheckedProcess process(GetParam(), EnforcementMode::Screening);
  process.set_checks(process.make_overflow_checks("stack", "sscanf"));
  EXPECT_EQ(process.run_command("stack_sscanf", make_text(400)), std::nullopt);
  EXPECT_THAT(process.hits, ElementsAre(HitAction::EndedProcess));
}

TEST_P(BuildTest, undoes_overflow_of_proven_call_of_unknown_function_in_screening) {
  CheckedProcess process(GetParam(), EnforcementMode::Screening);
  const auto expected_reply = process.run_command("stack_sscanf", make_text(kCapacity - 1));
  ExecutionCheck check = process.make_check(Frame, "stack_sscanf");
  const ModuleImage& image = *process.get_images().find_module(check.location.module);
  for (const Instruction& call : require_value(decode_fragment(image, check.location.offset))) {
    if (find_imported_callee(image, call).ends_with("sscanf")) check.location.offset = call.offset;
  }
  process.set_checks({check});
  for (const std::size_t length : {400, 2000}) {
    ASSERT_TRUE(process.run_command("stack_sscanf", make_text(length)));
    EXPECT_EQ(process.run_command("stack_sscanf", make_text(kCapacity - 1)), expected_reply);
    EXPECT_THAT(std::exchange(process.hits, {}), ElementsAre(HitAction::Skipped));
  }
}

TEST_P(BuildTest, checks_frame_that_is_older_than_filter) {
  for (const bool is_benign : {true, false}) {
    CheckedProcess process(GetParam(), EnforcementMode::Live);
    const std::int64_t marker = process.run_command("get_marker_address", "").value();
    ASSERT_EQ(process.run_command("stack_session", ""), 0);
    process.set_checks({process.make_check(Frame, "stack_session")});
    const Bytes input = repeat_word(marker, is_benign ? kCapacity : 512);
    EXPECT_EQ(
        process.run_client([&] { return process.get_client().exchange_bytes(input); }).has_value(),
        is_benign);
    EXPECT_EQ(process.hits.size(), is_benign ? 0 : 1);
  }
}

TEST_P(BuildTest, leaves_other_callers_of_shared_helpers_alone) {
  for (const EnforcementMode mode : {EnforcementMode::Live, EnforcementMode::Screening}) {
    CheckedProcess process(GetParam(), mode);
    // The second text imitates the size words of a chain of heap chunks.
    const std::array texts = {make_text(8000), repeat_word(0x21, 4000)};
    const auto run_requests = [&] {
      std::ignore = process.run_command("stack_helper", make_text(10));
      return std::pair(process.run_command("use_large_buffers", texts[0]).value(),
                       process.run_command("use_large_buffers", texts[1]).value());
    };
    const auto expected_replies = run_requests();
    std::vector<ExecutionCheck> checks;
    for (const char* const region : {"stack", "heap"}) {
      for (const char* const writer : {"decoder", "helper", "zlib"}) {
        std::ranges::copy(process.make_overflow_checks(region, writer), back_inserter(checks));
      }
    }
    process.set_checks(checks);
    ASSERT_THAT(process.get_enforcer().get_failures(), IsEmpty());
    EXPECT_EQ(run_requests(), expected_replies);
    EXPECT_THAT(process.hits, IsEmpty());
  }
}

TEST_P(BuildTest, lets_exceptions_unwind_recursive_checked_frames) {
  for (const HookEntry entry : {HookEntry::Jump, HookEntry::Breakpoint}) {
    CheckedProcess process(GetParam(), EnforcementMode::Live, entry);
    const auto run_requests = [&] {
      return std::array{process.run_command("recurse", "ab?cde!").value(),
                        process.run_command("recurse", "abcdefghij").value(),
                        process.run_command("recurse", "?a?b!").value()};
    };
    const auto expected_replies = run_requests();
    process.set_checks(
        {process.make_check(Frame, "recurse"), process.make_check(HeapStores, "recurse")});
    ASSERT_THAT(process.get_enforcer().get_failures(), IsEmpty());
    EXPECT_EQ(run_requests(), expected_replies);
  }
}

TEST_P(BuildTest, allows_only_branch_targets_that_program_uses) {
  for (const char* const command : {"call_pointer", "jump_to_pointer"}) {
    CheckedProcess process(GetParam(), EnforcementMode::Screening);
    const auto run_requests = [&] {
      return std::array{process.run_command(command, "sum"), process.run_command(command, "count"),
                        process.run_command(command, "libc")};
    };
    const auto expected_replies = run_requests();
    const std::int64_t marker = process.run_command("get_marker_address", "").value();
    ASSERT_LE(process.run_command(command, repeat_word(marker, 24)).value(), 0);
    process.set_checks({process.make_check(Transfer, command)});
    for (const std::int64_t target :
         {marker, process.run_command("get_symbol_address", "getppid").value(),
          process.run_command("get_symbol_address", "get_symbol_address").value() + 1,
          std::int64_t{0x414243444546}, std::int64_t{0x4142434445464748}}) {
      EXPECT_EQ(run_requests(), expected_replies);
      ASSERT_TRUE(process.run_command(command, repeat_word(target, 24)));
      EXPECT_THAT(std::exchange(process.hits, {}), ElementsAre(HitAction::Skipped)) << target;
    }
  }
}

TEST_P(BuildTest, fails_execve_only_if_client_adds_shell_command) {
  CheckedProcess process(GetParam(), EnforcementMode::Live);
  process.set_checks({process.make_check(CriticalCall, "run_pipeline")},
                     {{"sh", "true"}, {"sh", "true", "cat"}});
  for (const char* const text : {"text", "pipe", "p; true | cat $(true) `true`\ntrue", "x' 'y"}) {
    EXPECT_EQ(process.run_command("run_pipeline", text), 0) << text;
    EXPECT_THAT(std::exchange(process.hits, {}), IsEmpty()) << text;
  }
  for (const char* const text : {"x'; marker_token '", "x';true '", "p'\ntrue '", "x'$(true)'",
                                 "a'`true`'", "p'||cat '", "x'&tr''ue '"}) {
    EXPECT_EQ(process.run_command("run_pipeline", text), 1) << text;
    EXPECT_THAT(std::exchange(process.hits, {}), ElementsAre(HitAction::FailedCall)) << text;
  }
  EXPECT_EQ(process.run_command("run_program", make_text(16) + "/marker_token"), ENOENT);
}

TEST_P(BuildTest, fails_unexplained_execve_of_the_proven_function) {
  CheckedProcess process(GetParam(), EnforcementMode::Live);
  process.set_checks({process.make_check(CriticalCall, "run_program")});
  EXPECT_EQ(process.run_command("run_pipeline", "pipe"), 0);
  for (const char* const program : {"/bin/false", "/marker_token", "/bin/../bin/false", "q"}) {
    EXPECT_EQ(process.run_command("run_program", make_text(16) + program), EPERM) << program;
  }
  process.set_checks({});
  EXPECT_EQ(process.run_command("run_program", make_text(16) + "/marker_token"), ENOENT);
}

TEST_P(BuildTest, applies_and_removes_checks_while_threads_run_and_fork) {
  CheckedProcess process(GetParam(), EnforcementMode::Screening);
  const Bytes text = make_text(kCapacity);
  std::vector<ExecutionCheck> checks;
  for (const char* const writer : {"memcpy", "helper", "loop"}) {
    std::ranges::copy(process.make_overflow_checks("stack", writer), back_inserter(checks));
  }
  std::atomic<bool> is_running = true;
  std::vector<std::future<void>> clients;
  for (const char* const command :
       {"fork_and_copy", "stack_loop", "stack_helper", "time_command"}) {
    const bool is_timed = std::string_view(command) == "time_command";
    const Bytes request = is_timed ? "stack_loop 2000 " + make_text(150) : text;
    const auto expected_reply = process.run_command(command, request);
    clients.push_back(std::async(std::launch::async, [=, &process, &is_running] {
      FixtureClient client(process.get_endpoint());
      while (is_running) {
        const auto reply = client.run_command(command, request);
        ASSERT_TRUE(reply && (is_timed || reply == expected_reply)) << command;
      }
    }));
  }
  for (int round = 0; round <= 60; ++round) {
    process.set_checks(round % 2 == 0 ? checks : std::vector<ExecutionCheck>());
    EXPECT_THAT(process.get_enforcer().get_failures(), IsEmpty());
    for (int count = 0; count < 10; ++count) process.handle_events();
  }
  is_running = false;
  process.run_client([&] { std::ranges::for_each(clients, &std::future<void>::get); });
  EXPECT_THAT(process.hits, IsEmpty());
  EXPECT_TRUE(WIFEXITED(process.run_command("fork_and_copy", make_text(1000)).value()));
  EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped, HitAction::Skipped));
  EXPECT_THAT(process.faults, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Builds, BuildTest, kBuilds, [](const auto& test) { return test.param; });

TEST(EnforcerTest, runs_benign_requests_without_traps) {
  CheckedProcess process("o3", EnforcementMode::Screening);
  for (const std::string writer : {"sprintf", "loop", "helper"}) {
    process.set_checks(process.make_overflow_checks("stack", writer));
    EXPECT_TRUE(process.run_command("stack_" + writer, make_text(199)));
  }
  EXPECT_EQ(process.trap_count, 0);
}

TEST(EnforcerTest, restores_original_code_on_removal) {
  CheckedProcess process("o2", EnforcementMode::Screening);
  const std::int64_t address = process.run_command("get_symbol_address", "stack_loop").value();
  const auto read_code = [&] { return read_task_memory(process.get_process_id(), address, 512); };
  const Bytes original_code = read_code();
  process.set_checks(process.make_overflow_checks("stack", "loop"));
  EXPECT_NE(read_code(), original_code);
  for (const MemoryMapping& mapping : read_memory_mappings(process.get_process_id())) {
    EXPECT_FALSE(mapping.is_writable && mapping.is_executable);
  }
  process.set_checks({});
  EXPECT_EQ(read_code(), original_code);
}

TEST(EnforcerTest, patches_process_that_may_not_make_memory_executable) {
  CheckedProcess process("o3", EnforcementMode::Screening);
  if (process.run_command("deny_write_execute", "") != 0) GTEST_SKIP() << "it needs Linux 6.3";
  process.set_checks(process.make_overflow_checks("stack", "memcpy"));
  EXPECT_TRUE(process.run_command("stack_memcpy", make_text(1000)));
  EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped));
}

TEST(EnforcerTest, checks_a_program_that_was_renamed_while_it_runs) {
  const Path path = fmt::format("{}renamed_service_{}", testing::TempDir(), getpid());
  const Path old_path = path.native() + ".old";
  std::filesystem::copy_file(CheckedProcess::get_build_path("o3"), path);
  CheckedProcess process(path, EnforcementMode::Screening);
  std::filesystem::rename(path, old_path);
  process.set_checks(process.make_overflow_checks("stack", "memcpy"));
  EXPECT_TRUE(process.run_command("stack_memcpy", make_text(1000)));
  process.set_checks({process.make_check(CriticalCall, "run_pipeline")}, {{"sh", "true"}});
  EXPECT_EQ(process.run_command("run_pipeline", "x"), 0);
  EXPECT_EQ(process.run_command("run_pipeline", "x';toy_marker '"), 1);
  EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped, HitAction::FailedCall));
  std::filesystem::remove(old_path);
}

TEST(EnforcerTest, reports_a_process_whose_mappings_it_cannot_read) {
  // Capabilities and tracing both belong to one thread.
  const SignalReceiver signals{SIGCHLD};
  std::async(std::launch::async, [] {
    CheckedProcess process("o3", EnforcementMode::Live);
    ASSERT_EQ(process.run_command("forbid_dumps", ""), 0);
    require_value(drop_all_capabilities());
    process.set_checks(process.make_overflow_checks("stack", "memcpy"));
    EXPECT_THAT(process.get_enforcer().get_failures(),
                ElementsAre(testing::Pair(BugId(), HasSubstr("CAP_SYS_PTRACE"))));
  }).get();
}

std::string format_seccomp_rule(int installer, int number,
                                unsigned action = SECCOMP_RET_KILL_PROCESS) {
  return fmt::format("{} {} {}", installer, number, action);
}

int fork_confined_child(CheckedProcess& process, const std::string& rule) {
  const int child_id = static_cast<int>(process.run_command("fork_confined_child", rule).value());
  while (read_blocked_syscall(child_id).value_or(BlockedSyscall{}).number != SYS_pause)
    process.handle_events();
  return child_id;
}

TEST(EnforcerTest, injects_no_call_that_an_own_or_inherited_seccomp_filter_forbids) {
  for (const int installer : {SYS_prctl, SYS_seccomp}) {
    for (const unsigned action :
         {SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_KILL_THREAD, SECCOMP_RET_TRAP, SECCOMP_RET_ERRNO}) {
      const std::string rule = format_seccomp_rule(installer, SYS_mmap, action);
      SCOPED_TRACE(rule);
      CheckedProcess process("o3", EnforcementMode::Screening);
      ASSERT_EQ(process.run_command("install_seccomp_filter", rule), 0);
      const int child_id = fork_confined_child(process, "");
      process.set_checks(process.make_overflow_checks("stack", "memcpy"));
      EXPECT_TRUE(process.run_command("stack_memcpy", make_text(10)));
      EXPECT_TRUE(is_unreaped_task(child_id) && read_task_state(child_id) != 'Z');
      EXPECT_THAT(process.get_enforcer().get_failures(),
                  ElementsAre(testing::Pair(BugId(), HasSubstr("seccomp"))));
    }
  }
}

TEST(EnforcerTest, patches_a_process_whose_seccomp_filter_allows_mmap) {
  for (const int forbidden_number : {SYS_mprotect, SYS_execve}) {
    CheckedProcess process("o3", EnforcementMode::Screening);
    const std::string rule = format_seccomp_rule(SYS_seccomp, forbidden_number);
    ASSERT_EQ(process.run_command("install_seccomp_filter", rule), 0);
    process.set_checks(process.make_overflow_checks("stack", "memcpy"));
    EXPECT_TRUE(process.run_command("stack_memcpy", make_text(1000)));
    EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped));
    EXPECT_THAT(process.get_enforcer().get_failures(), IsEmpty());
  }
}

TEST(EnforcerTest, patches_the_parent_and_reports_confined_children_until_they_exit) {
  CheckedProcess process("o3", EnforcementMode::Screening);
  std::vector<int> child_ids(5);
  for (int& child_id : child_ids)
    child_id = fork_confined_child(process, format_seccomp_rule(SYS_prctl, SYS_mmap));
  process.set_checks(process.make_overflow_checks("stack", "memcpy"));
  EXPECT_TRUE(process.run_command("stack_memcpy", make_text(1000)));
  EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped));
  std::erase_if(child_ids,
                [](int id) { return !is_unreaped_task(id) || read_task_state(id) == 'Z'; });
  EXPECT_EQ(child_ids.size(), 5);
  EXPECT_THAT(process.get_enforcer().get_failures(),
              ElementsAre(testing::Pair(BugId(), HasSubstr("seccomp"))));

  for (const int child_id : child_ids) signal_process(child_id, SIGKILL);
  while (std::ranges::any_of(child_ids, is_unreaped_task)) process.handle_events();
  EXPECT_THAT(process.get_enforcer().get_failures(), IsEmpty());
}

TEST(EnforcerTest, leaves_stopped_process_stopped_and_patches_it_when_it_continues) {
  CheckedProcess process("o3", EnforcementMode::Screening);
  signal_process(process.get_process_id(), SIGSTOP);
  while (process.group_stop_count == 0) process.handle_events();
  process.set_checks(process.make_overflow_checks("stack", "memcpy"));
  auto reply = std::async(std::launch::async, [&] {
    return process.get_client().run_command("stack_memcpy", make_text(1000));
  });
  EXPECT_EQ(process.run_client([&] { return reply.wait_for(std::chrono::milliseconds(100)); }),
            std::future_status::timeout);
  signal_process(process.get_process_id(), SIGCONT);
  EXPECT_TRUE(process.run_client([&] { return reply.get(); }));
  EXPECT_THAT(process.hits, ElementsAre(HitAction::Skipped));
}

TEST(EnforcerTest, keeps_generated_code_intact_in_screening_before_and_after_it_has_run) {
  CheckedProcess process("o2", EnforcementMode::Screening);
  const auto expected_reply = process.run_command("run_generated_code", make_text(kCapacity));
  ExecutionCheck entry = process.make_check(Transfer, "run_generated_code");
  entry.kind = CodeEntry;
  process.set_checks({entry, process.make_check(CodeOverwrite, "decode_shared")});
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(process.run_command("run_generated_code", Bytes(300, '\xcc' ^ 1)));
    EXPECT_THAT(std::exchange(process.hits, {}), testing::Contains(HitAction::Skipped));
    EXPECT_EQ(process.run_command("run_generated_code", make_text(kCapacity)), expected_reply);
    EXPECT_THAT(process.hits, IsEmpty());
  }
}

TEST(EnforcerTest, finds_allocation_limit_in_large_heap) {
  CheckedProcess process("o2", EnforcementMode::Screening);
  process.set_checks(process.make_overflow_checks("heap", "memcpy"));
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(process.run_command("heap_memcpy", make_text(kCapacity)));
    EXPECT_EQ(process.hits.size(), round);
    EXPECT_TRUE(process.run_command("heap_memcpy", make_text(kCapacity + 17)));
    EXPECT_EQ(process.hits.size(), round + 1);
    EXPECT_TRUE(process.run_command("grow_heap", ""));
  }
}

TEST(EnforcerTest, reports_other_crash_at_its_original_instruction) {
  CheckedProcess process("o2", EnforcementMode::Live);
  const ExecutionCheck check = process.make_check(HeapStores, "decode_shared");
  process.set_checks({check, process.make_check(Frame, "store_at_null")});
  EXPECT_EQ(process.run_command("store_at_null", make_text(20)), std::nullopt);
  EXPECT_THAT(process.hits, IsEmpty());
  ASSERT_EQ(process.faults.size(), 1);
  EXPECT_EQ(process.faults[0].module, check.location.module);
  EXPECT_LT(process.faults[0].offset - check.location.offset, 64);
}

TEST(EnforcerTest, refuses_checks_that_do_not_match_code) {
  CheckedProcess process("o3", EnforcementMode::Live);
  const auto [kind, location, hash] = process.make_check(Frame, "stack_memcpy");
  const auto& [module, offset] = location;
  const std::vector<std::pair<ExecutionCheck, std::string>> cases = {
      {{kind, location, hash + 1}, "does not have the code"},
      {{kind, {"../" + module, offset}, hash}, "does not have the code"},
      {{kind, {module, offset + 1}, hash}, "no instruction starts there"},
      {{kind, {module, 0}, hash_function_code(*process.get_images().find_module(module), 0)},
       "no call frame information"},
      {{Transfer, location, hash}, "not an indirect call or jump"}};
  const std::size_t mapping_count = read_memory_mappings(process.get_process_id()).size();
  for (const auto& [check, expected_reason] : cases) {
    process.set_checks({process.make_check(Frame, "stack_strcpy"), check});
    EXPECT_THAT(process.get_enforcer().get_failures(),
                ElementsAre(testing::Pair(BugId(), HasSubstr(expected_reason))));
    EXPECT_EQ(read_memory_mappings(process.get_process_id()).size(), mapping_count);
  }
}

}  // namespace
}  // namespace tocsin
