#pragma once

#include <optional>

#include "platform/files.h"
#include "sandbox/linux/spec/replica_spec.h"

// Examines the host's code and packages. file_classification.h covers the other files.
namespace tocsin {

// Larger files are held open instead of copied, so an edit in place reaches replicas.
inline constexpr std::uint64_t kMaxSnapshotBytes = std::uint64_t{1} << 20;

// Splits an argument into the words that may be paths, also within "--name=value" and shell
// commands.
[[nodiscard]] std::vector<std::string> split_argument(std::string_view argument);

// True for /proc, /sys and /dev, which replicas never share with the host.
[[nodiscard]] bool is_kernel_path(const Path& path);
[[nodiscard]] bool is_elf_file(int descriptor);
// False for a program, also if it is position-independent. It reads the ELF headers only.
[[nodiscard]] bool is_shared_library(int descriptor);
[[nodiscard]] bool has_library_name(const Path& path);
// A library is conventionally opened through a symlink with fewer version components. Returns those
// paths, for a library whose open was not observed.
[[nodiscard]] std::vector<Path> list_library_aliases(const Path& path);
// glibc loads these on demand, or according to the host's name service and locale settings.
[[nodiscard]] bool is_libc_plugin(const Path& path);
// False for a library that the spec has merely as a file of a copied package.
[[nodiscard]] bool has_library(const ReplicaSpec& spec, const Path& path);
// True if `mode` and the directories above the canonical `path` let every user read it.
[[nodiscard]] bool is_world_readable(const Path& path, unsigned mode);
// True for a world-readable file in /etc, or one that a symlink there names.
[[nodiscard]] bool is_public_system_file(const Path& path, int descriptor);
// In Unix time. A file system without birth times gives the time of the latest change.
[[nodiscard]] std::int64_t read_creation_time_ns(const Path& path);
// False if a service that has run as user_id since start_time_ns (Unix time), or one of its
// clients, may have written the file. A newer file is installed only if it is root's and, for a
// service that is root too, lies in a directory of the system's packages.
[[nodiscard]] bool is_installed_file(int descriptor, std::uint32_t user_id,
                                     std::int64_t start_time_ns);
// True if spec.settings.files or spec.helper_paths lets a replica execute `path`.
[[nodiscard]] bool is_listed_program(const ReplicaSpec& spec, const Path& path);

// Returns the directory directly below a package directory that holds the canonical `path`.
[[nodiscard]] std::optional<Path> find_runtime_directory(const ReplicaSpec& spec, const Path& path);
// A package's files have the permissions of its directory. An entry is data if, unlike `directory`,
// it is not world-readable or the caller, who has the service's user, can write it. So is a file
// that is_installed_file rejects.
[[nodiscard]] std::set<std::string> find_data_paths(const Path& directory, std::uint32_t user_id,
                                                    std::int64_t start_time_ns);
// A service can put data into a package directory of its own at any time, so it is never shared.
[[nodiscard]] bool is_own_package(const ReplicaSpec& spec, const Path& directory);
// A private directory among public packages holds data.
[[nodiscard]] bool is_private_package(const Path& directory);
// Returns as many entries of a package as a replica can hold, the topmost first, without
// data_paths.
[[nodiscard]] std::vector<Path> list_copied_entries(const Path& directory,
                                                    const std::set<std::string>& data_paths);
[[nodiscard]] std::vector<std::string> list_mount_points();

}  // namespace tocsin
