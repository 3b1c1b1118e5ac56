#include "sandbox/linux/spec/start_gaps.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// They hold packages, configuration, logs and the state of running processes, but no saved data.
constexpr std::array kSystemDirectories = {"/etc", "/usr", "/run", "/var/log"};
constexpr std::array kProcessFileExtensions = {".pid", ".lock", ".log"};
constexpr std::array kLookupSyscalls = {SYS_stat,   SYS_lstat,     SYS_newfstatat, SYS_statx,
                                        SYS_access, SYS_faccessat, SYS_faccessat2, SYS_getdents64};
constexpr std::string_view kJvmCounterPrefix = "/tmp/hsperfdata_";
constexpr std::size_t kMaxExaminedEntryCount = 256;

bool is_tcp_socket(int task_id, int descriptor) {
  std::array<char, 32> protocol{};
  return getxattr(fmt::format("/proc/{}/fd/{}", task_id, descriptor).c_str(),
                  "system.sockprotoname", protocol.data(), protocol.size() - 1) > 0 &&
         std::string_view(protocol.data()).starts_with("TCP");
}

bool is_data_file(const Path& path) {
  const unsigned mode = read_file_metadata(path).mode;
  return S_ISREG(mode) && (mode & 0111) == 0 && !has_library_name(path) &&
         !is_script_or_configuration(path) &&
         std::ranges::count(kProcessFileExtensions, path.extension().native()) == 0;
}

bool has_data_file(const ReplicaSpec& spec, const Path& directory) {
  std::error_code error;
  std::size_t entry_count = 0;
  for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (++entry_count > kMaxExaminedEntryCount ||
        (!spec.files.contains(entry->path()) && is_data_file(*entry)))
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
  if (registers.orig_rax == SYS_connect &&
      is_tcp_socket(task_id, static_cast<int>(registers.rdi))) {
    if (auto destination = read_destination(task_id, registers))
      return ReplicaGap{ResourceKind::BackEnd, std::move(*destination)};
  }
  const AccessKind kind = get_access_kind(registers);
  const bool is_update =
      kind == AccessKind::Update && (get_open_flags(registers) & (O_ACCMODE | O_EXCL)) == O_RDWR;
  if (!is_update && std::ranges::count(kLookupSyscalls, static_cast<int>(registers.orig_rax)) == 0)
    return std::nullopt;
  const std::optional<Path> argument = read_consulted_path(task_id, registers);
  if (!argument || is_kernel_path(argument->lexically_normal())) return std::nullopt;
  std::error_code error;
  const Path path = filesystem::canonical(*argument, error);
  if (error || is_kernel_path(path) || is_within_any_directory(path.native(), kSystemDirectories) ||
      path.native().starts_with(kJvmCounterPrefix) || find_runtime_directory(spec, path))
    return std::nullopt;
  const bool is_gap =
      registers.orig_rax == SYS_getdents64
          ? has_data_file(spec, path)
          : is_data_file(path) && (!is_update || read_file_metadata(path).size_bytes > 0);
  return is_gap ? std::optional(ReplicaGap{ResourceKind::File, path}) : std::nullopt;
}

std::optional<ReplicaGap> find_start_file_gap(const ReplicaSpec& spec) {
  if (!spec.unlisted_files.empty())
    return ReplicaGap{ResourceKind::File, *spec.unlisted_files.begin()};
  for (const std::string& path : spec.consulted_paths) {
    if (!spec.files.contains(path) && !has_build_file(spec, path))
      return ReplicaGap{ResourceKind::File, path};
  }
  return std::nullopt;
}

std::optional<ReplicaGap> find_start_back_end_gap(const ReplicaSpec& spec) {
  for (const std::string& destination : spec.start_back_ends) {
    if (!has_stub(spec, destination)) return ReplicaGap{ResourceKind::BackEnd, destination};
  }
  return std::nullopt;
}

bool has_stub(const ReplicaSpec& spec, const std::string& destination) {
  return std::ranges::any_of(spec.settings.backend_stubs, [&](const BackendStub& stub) {
    const std::string endpoint = to_string(stub.endpoint);
    // A dual-stack socket has the IPv4-mapped form.
    return destination == endpoint ||
           destination == fmt::format("[::ffff:{}]:{}", endpoint.substr(0, endpoint.find(':')),
                                      stub.endpoint.port);
  });
}

}  // namespace tocsin
