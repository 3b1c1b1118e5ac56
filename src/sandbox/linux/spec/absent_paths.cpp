#include "sandbox/linux/spec/absent_paths.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/binary/elf_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

bool is_partial_plugin_directory(const ReplicaSpec& build, const Path& directory) {
  if (is_within_any_directory(directory.native(), build.runtime_directories) ||
      build.files.contains(directory / "libc.so.6"))
    return false;
  return std::ranges::any_of(build.files, [&](const auto& entry) {
    return entry.second.role == FileRole::Code && has_library_name(entry.first) &&
           Path(entry.first).parent_path() == directory;
  });
}

}  // namespace

bool can_load_libraries(const ReplicaSpec& spec) {
  return std::ranges::any_of(spec.files, [](const auto& entry) {
    const auto& [path, file] = entry;
    const std::string name = Path(path).filename();
    if (file.role != FileRole::Code || !file.descriptor || name == "libc.so.6" ||
        name.starts_with("ld-linux")) {
      return false;
    }
    const auto elf = ElfFile::open(fmt::format("/proc/self/fd/{}", file.descriptor->get()));
    const ByteView names = elf ? elf->get_section_content(".dynstr") : "";
    // A static program, or one without section headers, does not show its imports.
    return names.empty() || names.find("dlopen") != ByteView::npos ||
           names.find("dlmopen") != ByteView::npos;
  });
}

std::optional<Path> AbsentPathObserver::read_absent_path(int task_id) const {
  const auto registers = read_registers(task_id);
  if (!registers) return std::nullopt;
  if (static_cast<std::int64_t>(registers->rax) == -ENOENT)
    return read_path_argument(task_id, *registers);
  if (registers->orig_rax == SYS_getdents64) {
    const Path directory =
        read_task_link(task_id, fmt::format("fd/{}", static_cast<int>(registers->rdi)));
    return is_partial_plugin_directory(build_, directory) ? std::optional(directory) : std::nullopt;
  }
  if (!includes_mapped_files_ || registers->orig_rax != SYS_mmap ||
      (registers->rdx & PROT_EXEC) == 0)
    return std::nullopt;
  const Path path = read_task_link(task_id, fmt::format("fd/{}", static_cast<int>(registers->r8)));
  if (!path.is_absolute() || has_library(build_, path)) return std::nullopt;
  return path;
}

StopAction AbsentPathObserver::handle_event(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Syscall) return StopAction::Default;
  const std::optional<Path> path = read_absent_path(event.task_id);
  if (!path || std::ranges::count(paths_, path->native()) != 0) return StopAction::Default;
  if (paths_.size() == kMaxReportedPathCount) {
    const auto other = std::ranges::find_if_not(paths_, has_library_name);
    paths_.erase(other == paths_.end() ? paths_.begin() : other);
  }
  paths_.push_back(*path);
  return StopAction::Default;
}

}  // namespace tocsin
