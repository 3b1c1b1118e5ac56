#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

struct HeldModule {
  std::string name;              // The file name, as in CodeAddress. If empty, any file matches.
  std::uint64_t size_bytes = 0;  // If not 0, a library of this size matches under any name.
  bool needs_tracer = false;     // It holds only a process that the caller traces already.
};

// Has the kernel stop a service's process that executes or maps one of a list of modules, before it
// runs that code. The process is then *held*: it gets a SIGSTOP with SI_KERNEL, and the service's
// ring gets a kModuleHoldEvent. Unless it is traced, it stops again after each further system call
// until take_hold. The lists and the holds are pinned, so they outlive every process of Tocsin.
// A tracee of the list's author also gets that signal, without a hold, after it has changed its
// action for SIGILL, SIGTRAP or SIGSEGV.
//
// The program runs after every system call of the machine, so it is attached only while some
// service has a list. Needs root. Not thread-safe; any number of processes may use one directory.
class ModuleHolds {
 public:
  // Loads and pins the program, after the maps of ProcessHooks. It replaces an attached one.
  [[nodiscard]] static Result<> load(const Path& pin_directory);
  static void unload(const Path& pin_directory);
  // Removes the service's list and continues its held processes. For use without an observer.
  static void remove_service(const Path& pin_directory, std::uint32_t service_id);

  [[nodiscard]] static Result<ModuleHolds> open(const Path& pin_directory,
                                                std::uint32_t service_id);

  // Replaces the list, which has at most kMaxHeldModuleCount entries. Holds remain.
  [[nodiscard]] Result<> set_modules(const std::vector<HeldModule>& modules) const;
  // The result can include processes that have ended.
  [[nodiscard]] std::set<int> list_held_processes() const;
  [[nodiscard]] bool has_hold(int process_id) const;
  // Ends a hold, but does not continue the process. Returns false if there was none.
  bool take_hold(int process_id) const;

 private:
  Path pin_directory_;
  std::uint32_t service_id_ = 0;
  FileDescriptor held_modules_;
  FileDescriptor held_processes_;
};

}  // namespace tocsin
