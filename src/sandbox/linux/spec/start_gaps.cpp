#include "sandbox/linux/spec/start_gaps.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// They hold packages, configuration, logs and the state of running processes, but no saved data.
constexpr std::array kSystemDirectories = {"/usr", "/var/log", "/dev/shm"};
// Likewise, but a listing of these can select the service's features.
constexpr std::array kSettingDirectories = {"/etc", "/run"};
constexpr std::array kLookupSyscalls = {SYS_stat,   SYS_lstat,     SYS_newfstatat, SYS_statx,
                                        SYS_access, SYS_faccessat, SYS_faccessat2, SYS_getdents64};
constexpr std::string_view kJvmCounterPrefix = "/tmp/hsperfdata_";
constexpr std::size_t kMaxExaminedEntryCount = 256;

bool is_data_file(const Path& path) {
  const unsigned mode = read_file_metadata(path).mode;
  return S_ISREG(mode) && (mode & 0111) == 0 && !has_library_name(path) &&
         !is_script_or_configuration(path) && !is_optional_file(path);
}

bool has_file(const ReplicaSpec& spec, const Path& path) {
  return spec.files.contains(path) || spec.data_files.contains(path) ||
         spec.symlinks.contains(path);
}

bool has_data_file(const ReplicaSpec& spec, const Path& directory) {
  std::error_code error;
  std::size_t entry_count = 0;
  for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (++entry_count > kMaxExaminedEntryCount || (!has_file(spec, *entry) && is_data_file(*entry)))
      return true;
  }
  return false;
}

// An interpreter lists the directories of its scripts to find modules.
bool has_build_file(const ReplicaSpec& spec, const std::string& directory) {
  return std::ranges::any_of(spec.files, [&](const auto& entry) {
    const auto& [path, file] = entry;
    return (file.role == FileRole::Code || file.role == FileRole::Configuration) &&
           is_within_directory(path, directory);
  });
}

}  // namespace

std::optional<ReplicaGap> read_start_gap(const ReplicaSpec& spec, int task_id,
                                         const Registers& registers) {
  const AccessKind kind = get_access_kind(registers);
  const bool is_update =
      kind == AccessKind::Update && (get_open_flags(registers) & (O_ACCMODE | O_EXCL)) == O_RDWR;
  if (!is_update && std::ranges::count(kLookupSyscalls, static_cast<int>(registers.orig_rax)) == 0)
    return std::nullopt;
  const std::optional<Path> argument = read_consulted_path(task_id, registers);
  if (!argument || is_kernel_path(argument->lexically_normal())) return std::nullopt;
  std::error_code error;
  const Path path = filesystem::canonical(*argument, error);
  const bool is_listing = registers.orig_rax == SYS_getdents64;
  // GapObserver reports the lookups there.
  const bool is_exempt =
      is_within_any_directory(path.native(), kSystemDirectories) ||
      (!is_listing && is_within_any_directory(path.native(), kSettingDirectories));
  if (error || is_kernel_path(path) || is_exempt || path.native().starts_with(kJvmCounterPrefix) ||
      find_runtime_directory(spec, path))
    return std::nullopt;
  const bool is_gap =
      is_listing ? has_data_file(spec, path)
                 : is_data_file(path) && (is_update ? read_file_metadata(path).size_bytes > 0
                                                    : !spec.data_files.contains(path));
  return is_gap ? std::optional(ReplicaGap{ResourceKind::File, path}) : std::nullopt;
}

bool is_substitute_path(const ReplicaSpec& spec, const Path& path) {
  const auto file = spec.data_files.find(path);
  return (file != spec.data_files.end() && file->second.size_bytes > 0) ||
         is_within_any_directory(path.native(), spec.substituted_paths);
}

std::optional<ReplicaGap> find_start_file_gap(const ReplicaSpec& spec) {
  if (!spec.unlisted_files.empty())
    return ReplicaGap{ResourceKind::File, *spec.unlisted_files.begin()};
  // The state of an initialiser. GapObserver reports a single database once it is opened.
  for (const std::string& path : spec.substituted_paths) {
    if (!spec.files.contains(path)) return ReplicaGap{ResourceKind::File, path};
  }
  for (const std::string& path : spec.consulted_paths) {
    if (!spec.files.contains(path) && !has_build_file(spec, path))
      return ReplicaGap{ResourceKind::File, path};
  }
  return std::nullopt;
}

}  // namespace tocsin
