#include "sandbox/linux/confinement/failure_log.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cctype>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/spec/path_arguments.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFailedCallCount = 6;
constexpr std::size_t kMaxLogMessageCount = 2;
constexpr std::size_t kMaxTextBytes = 200;
constexpr std::array kSandboxErrors = {ENOENT, EACCES, EPERM,  EROFS,        ENOSYS,      ENOSPC,
                                       ENOMEM, EFBIG,  EMFILE, ECONNREFUSED, ENETUNREACH, EBUSY};

void append_entry(std::deque<std::string>& entries, std::string entry, std::size_t max_count) {
  std::erase(entries, entry);
  entries.push_back(std::move(entry));
  if (entries.size() > max_count) entries.pop_front();
}

// Returns the text of a syslog message, which starts with "<PRIORITY>", or of a write to a log
// file.
Bytes read_log_message(int task_id, const Registers& registers) {
  if (registers.orig_rax != SYS_sendto && registers.orig_rax != SYS_write) return {};
  const Bytes text =
      read_task_memory(task_id, registers.rsi, std::min<std::size_t>(registers.rdx, kMaxTextBytes));
  if (registers.orig_rax == SYS_sendto)
    return text.starts_with('<') && text.size() > 1 && std::isdigit(text[1] & 0x7f) != 0 ? text
                                                                                         : Bytes();
  const std::string path = read_task_link(task_id, fmt::format("fd/{}", registers.rdi));
  return path.find("/log/") != std::string::npos || path.ends_with(".log") ? text : Bytes();
}

}  // namespace

void FailureLog::observe_syscall_stop(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers || !is_at_syscall_exit(task_id)) return;
  if (const Bytes text = read_log_message(task_id, *registers); !text.empty())
    append_entry(log_messages_, '"' + escape_bytes(text, kMaxTextBytes) + '"', kMaxLogMessageCount);
  const std::int64_t error_number = static_cast<std::int64_t>(-registers->rax);
  if (std::ranges::count(kSandboxErrors, error_number) == 0) return;
  const Path path = read_path_argument(task_id, *registers).value_or(Path());
  // Callers of clone3 fall back to clone, and libraries do without the kernel's files.
  if (absent_paths_->contains(path) || registers->orig_rax == SYS_clone3 ||
      path.native().starts_with("/sys/"))
    return;
  append_entry(failed_calls_,
               fmt::format("{}({}): {}", get_syscall_name(static_cast<int>(registers->orig_rax)),
                           escape_bytes(path.native(), kMaxTextBytes),
                           strerrorname_np(static_cast<int>(error_number))),
               kMaxFailedCallCount);
}

std::string FailureLog::describe_failures() const {
  std::string description;
  if (!log_messages_.empty())
    description += fmt::format("; it logged {}", fmt::join(log_messages_, ", "));
  if (!failed_calls_.empty())
    description += fmt::format("; its last failed calls were {}", fmt::join(failed_calls_, ", "));
  return description;
}

}  // namespace tocsin
