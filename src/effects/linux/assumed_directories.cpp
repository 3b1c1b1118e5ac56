#include "effects/linux/assumed_directories.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

#include "effects/directories.h"
#include "effects/input_text.h"
#include "effects/library_load/library_load.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kRedZoneBytes = 128;

// The first argument of each is the path of a file that must exist. For the second list it is that
// path's directory.
constexpr std::array kLookupCalls = {SYS_open,  SYS_stat,     SYS_lstat,  SYS_access,
                                     SYS_chdir, SYS_readlink, SYS_unlink, SYS_rmdir,
                                     SYS_chmod, SYS_rename,   SYS_link};
constexpr std::array kRelativeLookupCalls = {
    SYS_openat,   SYS_newfstatat, SYS_statx,     SYS_faccessat, SYS_faccessat2, SYS_readlinkat,
    SYS_unlinkat, SYS_fchmodat,   SYS_utimensat, SYS_renameat,  SYS_renameat2,  SYS_linkat};
constexpr std::array kArgumentRegisters = {&Registers::rdi, &Registers::rsi, &Registers::rdx,
                                           &Registers::r10};

Path get_access_path(int task_id, std::string_view path) {
  return fmt::format("/proc/{}/root{}", task_id, path);
}

bool has_any_text(const Session& messages, std::initializer_list<ByteView> markers) {
  for (const Bytes& message : messages) {
    for (const InputText& text : InputText::list_decodings(message)) {
      for (const ByteView marker : markers) {
        if (text.get_text().find(marker) != ByteView::npos) return true;
      }
    }
  }
  return false;
}

}  // namespace

bool AssumedDirectories::is_needed(const Session& messages) {
  return has_any_text(messages, {"../", "..\\", kLibraryMagic});
}

bool AssumedDirectories::observe_event(const TaskEvent& event) {
  const bool is_seccomp_stop = event.kind == TaskEventKind::Seccomp;
  if (!is_seccomp_stop && event.kind != TaskEventKind::Syscall) return false;
  std::optional<Registers> registers = read_registers(event.task_id);
  if (!registers) return false;
  if (is_seccomp_stop || !is_at_syscall_exit(event.task_id)) {
    redirect_call(event.task_id, *registers, is_seccomp_stop);
  } else if (const auto entry = registers_by_task_.extract(event.task_id)) {
    for (const auto member : kArgumentRegisters) (*registers).*member = entry.mapped().*member;
    write_registers(event.task_id, *registers);
  }
  return false;
}

// A write waits for its Seccomp stop, at which the other probes have seen its own arguments.
void AssumedDirectories::redirect_call(int task_id, const Registers& original,
                                       bool is_seccomp_stop) {
  const WriteCall* const write = find_write_call(task_id, original);
  if ((write != nullptr) != is_seccomp_stop || read_task_link(task_id, "root") != "/") return;
  Registers registers = original;
  std::uint64_t address = original.rsp - kRedZoneBytes;
  const auto replace_path = [&](int path_index, const std::string& path) {
    if (path.empty() || !write_task_memory(task_id, address -= path.size() + 1, path + '\0'))
      return;
    registers.*kArgumentRegisters.at(path_index) = address;
    registers_by_task_[task_id] = original;
    write_registers(task_id, registers);
    if (Checkpoint* const checkpoint = sandbox_->get_checkpoint()) checkpoint->invalidate();
  };
  const auto number = static_cast<int>(original.orig_rax);
  const int path_index = std::ranges::count(kRelativeLookupCalls, number) > 0 ? 1
                         : std::ranges::count(kLookupCalls, number) > 0       ? 0
                                                                              : -1;
  if (path_index >= 0 && (write == nullptr || write->path_index != path_index))
    replace_path(path_index, find_written_file(task_id, original, path_index - 1, path_index));
  if (write != nullptr) replace_path(write->path_index, prepare_write(task_id, original));
}

std::string AssumedDirectories::prepare_write(int task_id, const Registers& registers) {
  const std::optional<ResolvedPath> file = resolve_written_path(task_id, registers);
  if (!file || is_below_directory(file->path, "/proc")) return {};
  const bool is_writable =
      is_below_any_directory(file->path, sandbox_->get_context().spec.scratch_directories);
  std::string path = is_writable ? file->path : std::string(kShadowDirectory) + file->path;
  std::error_code error;
  std::filesystem::create_directories(get_access_path(task_id, get_parent_directory(path)), error);
  has_written_ = true;
  return error || (is_writable && file->absent_directory.empty()) ? "" : path;
}

std::string AssumedDirectories::find_written_file(int task_id, const Registers& registers,
                                                  int directory_index, int path_index) const {
  const std::uint64_t address = get_syscall_arguments(registers).at(path_index);
  if (!has_written_ && read_task_string(task_id, address, PATH_MAX).find("/..") == Bytes::npos)
    return {};
  const std::optional<ResolvedPath> file =
      resolve_path_argument(task_id, registers, directory_index, path_index, false);
  if (!file) return {};
  // A directory that the client has named, in whole or in part, is absent on the host too.
  if (!file->absent_directory.empty() &&
      has_any_text(messages_, {file->absent_directory.back() + Bytes("/..")}))
    return {};
  std::string shadow = std::string(kShadowDirectory) + file->path;
  if (!S_ISDIR(file->mode) && read_file_metadata(get_access_path(task_id, shadow)).mode != 0)
    return shadow;
  return file->mode != 0 && !file->absent_directory.empty() ? file->path : "";
}

}  // namespace tocsin
