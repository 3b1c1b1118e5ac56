#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

struct HeldModule {
  std::string name;              // The file name, as in CodeAddress. If empty, any file matches.
  std::uint64_t size_bytes = 0;  // If not 0, a file of this size matches under any name.
  bool needs_tracer = false;     // It holds only a process that the caller traces already.
};

// Has the kernel stop a service's process that executes or maps one of a list of modules, before it
// runs that code. The process is then *held*: it gets a SIGSTOP with SI_KERNEL, and the service's
// ring gets a kModuleHoldEvent. Unless it is traced, it stops again after each further system call
// until take_hold. The lists and the holds are pinned, so they outlive every process of Tocsin.
// A process is also held after a wait that has reported a child's SIGSTOP, and after any system
// call if it is marked as traced but has no tracer.
//
// A tracee of the list's author gets that signal without a hold: after such a wait, a change of its
// action for SIGILL, SIGTRAP or SIGSEGV, a failed mlockall, or a call that a signal may have ended.
//
// The program runs after every system call of the machine, so it is attached only while some
// service has a list. Needs root. Not thread-safe; any number of processes may use one directory.
class ModuleHolds {
 public:
  struct ProcessIds {
    std::set<int> held;
    std::set<int> marked;
  };

  // Loads and pins the program, after the maps of ProcessHooks. It replaces an attached one.
  [[nodiscard]] static Result<> load(const Path& pin_directory);
  static void unload(const Path& pin_directory);
  // Removes the service's list and continues its held processes. For use without an observer.
  static void remove_service(const Path& pin_directory, std::uint32_t service_id);
  // Whether a process is held or marked. Only an observer can remove the checks of a marked one.
  [[nodiscard]] static bool has_processes(const Path& pin_directory, std::uint32_t service_id);

  [[nodiscard]] static Result<ModuleHolds> open(const Path& pin_directory,
                                                std::uint32_t service_id);

  // Replaces the list, which has at most kMaxHeldModuleCount entries. Holds remain.
  [[nodiscard]] Result<> set_modules(const std::vector<HeldModule>& modules) const;
  // The result can include processes that have ended.
  [[nodiscard]] ProcessIds list_processes() const;
  [[nodiscard]] bool has_hold(int process_id) const;
  // Ends a hold, but does not continue the process. Returns false if there was none.
  bool take_hold(int process_id) const;

  // Returns false if the process was marked already.
  bool mark_process(int process_id) const;
  void unmark_process(int process_id) const;

 private:
  [[nodiscard]] std::optional<std::uint64_t> read_start_time(int process_id) const;

  Path pin_directory_;
  std::uint32_t service_id_ = 0;
  FileDescriptor held_modules_;
  FileDescriptor held_processes_;
};

}  // namespace tocsin
