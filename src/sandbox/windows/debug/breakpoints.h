#pragma once

#include <functional>

#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

// The int3 instructions of one process. After a hit, the thread runs a copy of the replaced
// instruction. If that depends on its address, the thread steps over the original while the others
// are suspended. So no thread can miss a breakpoint.
class Breakpoints {
 public:
  // Runs before the instruction, which it skips by changing Rip. It must not change this object.
  using Handler = std::function<void(StoppedThread&)>;

  explicit Breakpoints(TargetProcess& process) : process_(process) {}

  // `address` is the start of an instruction of a module.
  [[nodiscard]] Result<> add_breakpoint(std::uint64_t address, const void* owner, Handler handler);
  [[nodiscard]] Result<> add_export_breakpoint(const LoadedModule& module, std::string_view name,
                                               const void* owner, Handler handler);
  void remove_breakpoints(const void* owner);
  // The only change that a handler may make.
  void remove_breakpoints_after_hit(const void* owner) { expired_owners_.push_back(owner); }
  void forget_module(const LoadedModule& module);

  // Both return false if the exception has another cause.
  [[nodiscard]] bool handle_hit(StoppedThread& thread, std::uint64_t address);
  [[nodiscard]] bool finish_step(DWORD thread_id);

  // For a thread at the entry of a function: makes it return `value`.
  void skip_function(StoppedThread& thread, std::uint64_t value);
  // For a handler: suspends the thread, which hits the same breakpoint again once it is resumed.
  void suspend_before_hit(StoppedThread& thread);

 private:
  struct Breakpoint {
    Bytes instruction;
    std::uint64_t copy_address = 0;  // 0 if the instruction depends on its address.
    // Empty after removal. The entry remains, because a thread may have hit it already.
    std::vector<std::pair<const void*, Handler>> handlers;
    std::size_t stepping_thread_count = 0;
  };

  bool write_first_byte(std::uint64_t address) const;
  void update_suspensions();

  TargetProcess& process_;
  std::map<std::uint64_t, Breakpoint> breakpoints_;
  std::map<DWORD, std::uint64_t> steps_;  // The breakpoint over which each thread is stepping.
  std::vector<const void*> expired_owners_;
  std::vector<DWORD> suspended_thread_ids_;
};

}  // namespace tocsin
