#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/time.h"
#include "platform/file_descriptor.h"

// Observes other processes through /proc. A process can exit at any moment, so each function has
// an empty result.
namespace tocsin {

struct MemoryMapping {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t file_offset = 0;
  std::uint64_t inode = 0;
  bool is_writable = false;
  bool is_executable = false;
  bool is_shared = false;
  std::string path;  // Empty, "[stack]" and the like, or a path without the " (deleted)" suffix.
  bool is_inaccessible = false;
  std::uint64_t device = 0;

  [[nodiscard]] bool is_reservation() const {
    return is_inaccessible && !is_shared && path.empty();
  }
};

// The mappings are sorted by address.
[[nodiscard]] std::vector<MemoryMapping> read_memory_mappings(int task_id);

struct AddressRange {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
};

// Returns the parts of the page-aligned ranges that are resident, swapped out or cannot be
// examined.
[[nodiscard]] std::vector<AddressRange> list_populated_ranges(int task_id,
                                                              std::span<const AddressRange> ranges);
// Counts the minor and major faults of all threads that the process has had.
[[nodiscard]] std::uint64_t read_page_fault_count(int process_id);
[[nodiscard]] std::vector<int> list_task_descriptors(int task_id);

struct BlockedSyscall {
  std::int64_t number = 0;
  std::array<std::uint64_t, 6> arguments{};
  std::uint64_t stack_pointer = 0;
};

// Returns the state letter of proc(5), such as 'R' or 'S', or 'X' if the task does not exist.
[[nodiscard]] char read_task_state(int task_id);
enum class WaitKind : std::uint8_t {
  Unknown,      // The task may be running.
  Event,        // It is blocked on a futex, a socket, a pipe, epoll or a child.
  PollOrSleep,  // It is blocked in poll, select or nanosleep.
};
[[nodiscard]] WaitKind read_wait_kind(const FileDescriptor& wchan_file);
// Returns the clock ticks from the boot to the task's start, or 0.
[[nodiscard]] std::uint64_t read_start_ticks(int task_id);
// Whether the kernel runs the thread for its process, as for io_uring. It never enters user mode.
[[nodiscard]] bool is_kernel_worker(int task_id);
// Returns the initial program break, or 0.
[[nodiscard]] std::uint64_t read_heap_start(int task_id);
// Returns std::nullopt unless the task sleeps or is stopped inside a syscall.
[[nodiscard]] std::optional<BlockedSyscall> read_blocked_syscall(int task_id);
// For repeated reads, with the results of open_task_file.
[[nodiscard]] char read_task_state(const FileDescriptor& stat_file);
[[nodiscard]] std::optional<BlockedSyscall> read_blocked_syscall(
    const FileDescriptor& syscall_file);
[[nodiscard]] FileDescriptor open_task_file(int task_id, std::string_view name);
// Returns the value of a field of /proc/ID/status, such as "TracerPid".
[[nodiscard]] std::string read_status_field(int task_id, std::string_view field_name);
// False also for a zombie, which has lost its tracer, and if the status cannot be read.
[[nodiscard]] bool is_untraced_process(int process_id);
// Like read_status_field for a numeric field. Returns 0 if the task does not exist.
[[nodiscard]] int read_status_number(int task_id, std::string_view field_name);
// Returns the target of /proc/ID/LINK_NAME, such as "cwd" or "fd/3".
[[nodiscard]] std::string read_task_link(int task_id, std::string_view link_name);
// Returns the NUL-terminated strings of /proc/ID/FILE_NAME: "cmdline" or "environ".
[[nodiscard]] std::vector<std::string> read_task_strings(int task_id, std::string_view file_name);
// Returns a status field such as "SigBlk", in which bit n - 1 stands for signal n.
[[nodiscard]] std::uint64_t read_signal_set(int task_id, std::string_view field_name);
[[nodiscard]] bool has_signal_handler(int task_id, int signal_number);

[[nodiscard]] Duration read_process_cpu_time(int process_id);
// Covers the task's process. Returns 0 for a task that has exited, even if other threads remain.
[[nodiscard]] std::uint64_t read_resident_bytes(int task_id);

}  // namespace tocsin
