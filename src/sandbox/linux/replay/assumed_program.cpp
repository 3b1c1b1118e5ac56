#include "sandbox/linux/replay/assumed_program.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <utility>

#include "platform/files.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

// The indices of a syscall's arguments.
struct LookupSyscall {
  std::uint64_t number = 0;
  std::size_t path_index = 0;
  std::size_t detail_index = 0;  // The mode of access, or the result of stat.
};

constexpr std::array<LookupSyscall, 9> kLookupSyscalls = {{{SYS_access, 0, 1},
                                                           {SYS_faccessat, 1, 2},
                                                           {SYS_faccessat2, 1, 2},
                                                           {SYS_stat, 0, 1},
                                                           {SYS_lstat, 0, 1},
                                                           {SYS_newfstatat, 1, 2},
                                                           {SYS_statx, 1, 4},
                                                           {SYS_readlink, 0, 1},
                                                           {SYS_readlinkat, 1, 2}}};
constexpr std::uint16_t kProgramMode = S_IFREG | 0755;
constexpr int kProgramBytes = 1 << 16;
// A program of the distribution that the replicas of every dynamically linked service have.
constexpr ByteView kSubstitutePath = "/lib64/ld-linux-x86-64.so.2";
constexpr std::uint64_t kRedZoneBytes = 128;

template <typename Value>
bool write_task_value(int task_id, std::uint64_t address, const Value& value) {
  return write_task_memory(task_id, address,
                           Bytes(reinterpret_cast<const char*>(&value), sizeof(value)));
}

// Answers as for a program of the distribution, which root owns.
bool describe_program(int task_id, std::uint64_t number, std::uint64_t detail) {
  if (number == SYS_access || number == SYS_faccessat || number == SYS_faccessat2)
    return (detail & W_OK) == 0;
  if (number == SYS_statx) {
    const struct statx status = {.stx_mask = STATX_BASIC_STATS,
                                 .stx_nlink = 1,
                                 .stx_mode = kProgramMode,
                                 .stx_size = kProgramBytes};
    return write_task_value(task_id, detail, status);
  }
  const struct stat status = {.st_nlink = 1, .st_mode = kProgramMode, .st_size = kProgramBytes};
  return write_task_value(task_id, detail, status);
}

}  // namespace

bool AssumedProgram::is_named_by_input(const std::string& path) const {
  const std::string name = path.substr(path.rfind('/') + 1);
  return path.starts_with('/') && !name.empty() && contains_name_(input_, name);
}

void AssumedProgram::redirect_open(int task_id, Registers registers, std::size_t exec_call_count) {
  if (const auto entry = path_addresses_by_task_.extract(task_id)) {
    registers.rsi = entry.mapped();
    return write_registers(task_id, registers);
  }
  const std::string path = read_task_string(task_id, registers.rsi, PATH_MAX);
  const std::uint64_t address = registers.rsp - kRedZoneBytes - kSubstitutePath.size() - 1;
  if (is_at_syscall_exit(task_id) ||
      (registers.rdx & (O_ACCMODE | O_CREAT | O_DIRECTORY)) != O_RDONLY ||
      !is_named_by_input(path) || path_.value_or(path) != path ||
      read_file_metadata(Path(fmt::format("/proc/{}/root{}", task_id, path))).mode != 0 ||
      !write_task_memory(task_id, address, Bytes(kSubstitutePath) + '\0'))
    return;
  if (!std::exchange(path_, path)) preceding_call_count_ = exec_call_count;
  is_described_ = true;
  path_addresses_by_task_[task_id] = std::exchange(registers.rsi, address);
  write_registers(task_id, registers);
}

void AssumedProgram::observe_syscall_stop(int task_id, std::size_t exec_call_count) {
  auto registers = read_registers(task_id);
  if (registers && registers->orig_rax == SYS_openat && assumption_ == ProgramAssumption::Content)
    return redirect_open(task_id, *registers, exec_call_count);
  if (!registers || static_cast<std::int64_t>(registers->rax) != -ENOENT) return;
  const auto* const lookup =
      std::ranges::find(kLookupSyscalls, registers->orig_rax, &LookupSyscall::number);
  if (lookup == kLookupSyscalls.end()) return;
  const auto arguments = get_syscall_arguments(*registers);
  const std::string path = read_task_string(task_id, arguments.at(lookup->path_index), PATH_MAX);
  if (!is_named_by_input(path)) return;
  // realpath asks for each component, from the root down, whether it is a symbolic link.
  const bool reads_link = lookup->number == SYS_readlink || lookup->number == SYS_readlinkat;
  if (reads_link && assumption_ < ProgramAssumption::MetadataAndLinks) return;
  const bool is_parent = reads_link && path_ && path_->starts_with(path + '/');
  const bool is_child = !is_described_ && path_ && path.starts_with(*path_ + '/');
  if (!is_parent) {
    if ((!is_child && path_.value_or(path) != path) ||
        (!reads_link &&
         !describe_program(task_id, lookup->number, arguments.at(lookup->detail_index))))
      return;
    if (!std::exchange(path_, path)) preceding_call_count_ = exec_call_count;
    is_described_ |= !reads_link;
  }
  registers->rax = reads_link ? -EINVAL : 0;
  write_registers(task_id, *registers);
}

void AssumedProgram::remove_dependent_calls(std::vector<ObservedExec>& calls) const {
  if (!path_ || calls.size() <= preceding_call_count_) return;
  std::string& next_path = calls[preceding_call_count_].path;
  if (assumption_ == ProgramAssumption::Content &&
      Path(next_path).filename() == Path(kSubstitutePath).filename())
    next_path = *path_;
  calls.resize(preceding_call_count_ + (next_path == *path_ ? 1 : 0));
}

}  // namespace tocsin
