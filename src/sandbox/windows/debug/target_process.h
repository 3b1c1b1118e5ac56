#pragma once

#include <map>

#include "common/violation.h"
#include "platform/windows/process/process_launch.h"
#include "sandbox/branch_analysis.h"
#include "sandbox/windows/debug/pe_image.h"

namespace tocsin {

struct LoadedModule {
  std::uint64_t base = 0;
  std::string path;
  std::string name;                // In lower case. Bytes that are not ASCII are escaped.
  bool is_system_library = false;  // It is in the system directory or in WinSxS.
  std::shared_ptr<const PeImage> image;
};

using ImagesByName = std::map<std::string, std::shared_ptr<const PeImage>>;

struct TargetThread {
  HANDLE handle = nullptr;  // The debug API owns it.
  // Stacks are randomised, but a frame's distance from this is the same in every process.
  std::uint64_t initial_stack_pointer = 0;
  std::uint64_t serial_number = 0;  // Unlike the ID, it is never reused.
};

struct StoppedThread {
  DWORD id = 0;
  std::uint64_t initial_stack_pointer = 0;
  CONTEXT registers{};
};

[[nodiscard]] BranchRegisters to_branch_registers(const CONTEXT& registers);

[[nodiscard]] bool is_system_path(const Path& path);

// The memory, modules and threads of a process under a Debugger. Not thread-safe.
class TargetProcess {
 public:
  [[nodiscard]] int get_process_id() const { return launched_.process_id; }
  [[nodiscard]] HANDLE get_handle() const { return to_handle(launched_.process); }
  [[nodiscard]] const std::map<DWORD, TargetThread>& get_threads() const { return threads_; }
  [[nodiscard]] std::uint64_t get_created_thread_count() const {
    return next_thread_serial_number_;
  }
  [[nodiscard]] const std::map<std::uint64_t, LoadedModule>& get_modules() const {
    return modules_;
  }
  [[nodiscard]] const LoadedModule* find_module(std::uint64_t address) const;
  [[nodiscard]] const LoadedModule* find_module(std::string_view name) const;
  [[nodiscard]] CodeAddress to_code_address(std::uint64_t address) const;

  // The result ends at the first unreadable page.
  [[nodiscard]] Bytes read_memory(std::uint64_t address, std::size_t length) const;
  [[nodiscard]] std::optional<std::uint64_t> read_word(std::uint64_t address) const;
  [[nodiscard]] std::wstring read_wide_string(std::uint64_t address) const;
  [[nodiscard]] std::uint64_t read_standard_output_handle() const;
  [[nodiscard]] Path read_working_directory() const;
  [[nodiscard]] std::wstring read_command_line() const;
  [[nodiscard]] std::vector<std::string> read_environment() const;
  [[nodiscard]] MemoryReader make_memory_reader() const;
  bool write_memory(std::uint64_t address, ByteView data) const;
  [[nodiscard]] bool is_executable(std::uint64_t address) const;
  // Returns the address of an executable, read-only copy of `data` in the process, or 0.
  [[nodiscard]] std::uint64_t add_constant(const Bytes& data);

  // Ends the process and its descendants.
  void kill_process() const;

 private:
  friend class Debugger;
  // Returns null if the file is not an x86-64 image.
  const LoadedModule* add_module(const FileDescriptor& file, std::uint64_t base);
  const TargetThread& add_thread(DWORD thread_id, HANDLE handle);
  // Returns the word at `offset` in RTL_USER_PROCESS_PARAMETERS, or 0.
  [[nodiscard]] std::uint64_t read_process_parameter(std::uint64_t offset) const;

  LaunchedProcess launched_;
  std::map<DWORD, TargetThread> threads_;
  std::uint64_t next_thread_serial_number_ = 0;
  std::map<std::uint64_t, LoadedModule> modules_;  // By base address.
  std::map<Bytes, std::uint64_t> constants_;
  std::uint64_t next_constant_address_ = 0;
  std::size_t free_constant_bytes_ = 0;
};

}  // namespace tocsin
