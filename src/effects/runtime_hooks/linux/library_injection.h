#pragma once

#include <map>
#include <optional>

#include "common/result.h"
#include "effects/runtime_hooks/hook_message.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

[[nodiscard]] ByteView get_hook_library_image();

// Makes one task of a live process load the hook library from a file in memory, and install the
// hooks of one type. The task calls functions of its C library, each of which returns to the
// `syscall` instruction at which the task has stopped. So no signal is raised, the other tasks keep
// running, and the task finally makes its own system call. It must stop at each system call
// meanwhile.
class LibraryInjection {
 public:
  // The task is stopped at the entry of a system call, and holds no lock of its C library.
  [[nodiscard]] static Result<LibraryInjection> start_injection(int task_id, int process_id,
                                                                const Registers& registers,
                                                                hooks::HookType type);

  [[nodiscard]] int get_task_id() const { return task_id_; }
  // Call it at each Syscall stop of the task. Returns true if one of the functions has returned.
  [[nodiscard]] bool handle_stop();
  // Set once the task has its own state again.
  [[nodiscard]] const std::optional<Result<hooks::InstallResult>>& get_result() const {
    return result_;
  }

 private:
  enum class Step : std::uint8_t { FindLoaded, CreateFile, Load, CloseFile, FindEntry, Install };

  void call_function(Step step, std::uint64_t address, std::uint64_t first_argument,
                     std::uint64_t second_argument = 0);
  // Returns the address of a copy of `text` on the task's stack. It replaces the previous one.
  [[nodiscard]] std::uint64_t push_text(const std::string& text) const;
  void advance_step(std::uint64_t return_value);
  void restore_task(Result<hooks::InstallResult> result);

  int task_id_ = 0;
  int process_id_ = 0;
  hooks::HookType type_ = hooks::HookType::ClassLoading;
  std::map<std::string, std::uint64_t> functions_;
  Registers saved_registers_{};
  Bytes saved_extended_state_;
  std::uint64_t saved_signal_mask_ = 0;
  std::uint64_t stack_address_ = 0;  // The stack pointer when a function has returned.
  Step step_ = Step::FindLoaded;
  int descriptor_ = -1;
  std::optional<Result<hooks::InstallResult>> result_;
};

}  // namespace tocsin
