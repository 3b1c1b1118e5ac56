#pragma once

#include <sys/syscall.h>

#include "sandbox/linux/binary/module_map.h"
#include "tests/observer/linux/filter_environment.h"

namespace tocsin {

inline constexpr std::int64_t kBlockingWriteBytes = 4 << 20;

class AttachedFiltersTest : public FilterEnvironment {
 protected:
  void SetUp() override {
    FilterEnvironment::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    program_checks_ = {make_check(CheckKind::Frame, program_, "stack_memcpy"),
                       make_check(CheckKind::StackCopies, program_, "stack_memcpy")};
    library_checks_ = {make_check(CheckKind::Frame, library_, "copy_in_library")};
    start_service();
    ASSERT_TRUE(run_command("stack_memcpy", "benign"));
    start_observer();
  }

  void wait_for_hold() const {
    ASSERT_TRUE(wait_until([&] { return read_task_state(get_service_id()) == 'T'; }));
  }
  static void wait_for_accept(int process_id) {
    ASSERT_TRUE(wait_until([&] {
      return read_blocked_syscall(process_id).value_or(BlockedSyscall{}).number == SYS_accept4;
    }));
  }
  void wait_for_detach(int process_id) const {
    ASSERT_TRUE(wait_until([&] { return list_traced_threads(process_id).empty(); }));
  }
  [[nodiscard]] bool is_hook_attached() const {
    return std::filesystem::exists(pin_directory_ / "module_hold_link");
  }

  // Returns once a thread of the service is blocked in that call.
  [[nodiscard]] auto start_blocking_command(const std::string& command, long number,
                                            const std::string& text = {}) const {
    auto result = std::async(std::launch::async, [=, this] { return run_command(command, text); });
    EXPECT_TRUE(wait_until([&] {
      const std::filesystem::directory_iterator tasks(
          fmt::format("/proc/{}/task", get_service_id()));
      return std::any_of(begin(tasks), end(tasks), [&](const auto& entry) {
        const auto call = read_blocked_syscall(std::stoi(entry.path().filename()));
        return call && call->number == number && call->arguments[2] != 0 &&
               (number != SYS_write || call->arguments[2] == kBlockingWriteBytes);
      });
    }));
    return result;
  }

  // `disturb` runs while one thread waits in epoll_wait, and another is halfway through a write.
  void expect_intact_blocking_calls(const std::function<void()>& disturb) const {
    auto wait_result = start_blocking_command("wait_in_epoll", SYS_epoll_wait);
    auto write_result = start_blocking_command("write_blocking", SYS_write);
    disturb();
    EXPECT_EQ(run_command("end_blocking_calls"), kBlockingWriteBytes);
    EXPECT_EQ(wait_result.get(), 1);
    EXPECT_EQ(write_result.get(), kBlockingWriteBytes);
  }

  [[nodiscard]] Bytes read_code(const Path& module, int process_id = 0) const {
    if (process_id == 0) process_id = get_service_id();
    Bytes code;
    for (const MemoryMapping& mapping : read_memory_mappings(process_id)) {
      if (mapping.is_executable && get_module_name(mapping) == module.filename())
        code += read_task_memory(process_id, mapping.start, mapping.end - mapping.start);
    }
    return code;
  }

  std::vector<ExecutionCheck> program_checks_;
  std::vector<ExecutionCheck> library_checks_;
};

}  // namespace tocsin
