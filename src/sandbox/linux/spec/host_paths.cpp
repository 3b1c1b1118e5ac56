#include "sandbox/linux/spec/host_paths.h"

#include <dirent.h>
#include <elf.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "common/text.h"
#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::array kPackageDirectories = {"/usr/lib/x86_64-linux-gnu",
                                            "/usr/lib",
                                            "/usr/lib64",
                                            "/usr/libexec",
                                            "/usr/share",
                                            "/usr/local/lib",
                                            "/usr/local/share"};
constexpr std::array kSystemDirectories = {"/etc", "/lib", "/lib64", "/usr"};
// The package managers of Node and Python install into these, wherever the application is.
constexpr std::array kDependencyDirectoryNames = {"node_modules", "site-packages"};

// A program in PREFIX/bin keeps its library in PREFIX/lib.
std::vector<std::string> list_package_directories(const ReplicaSpec& spec) {
  std::vector<std::string> directories(kPackageDirectories.begin(), kPackageDirectories.end());
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Code) continue;
    const std::string_view parent = std::string_view(path).substr(0, path.rfind('/'));
    if (parent.ends_with("/bin")) directories.push_back(Path(parent).parent_path() / "lib");
  }
  return directories;
}

bool is_public(const Path& path) { return (read_file_metadata(path).mode & S_IROTH) != 0; }

}  // namespace

std::vector<std::string> split_argument(std::string_view argument) {
  return split_words(argument, " \t\n=;'\"<>");
}

bool is_kernel_path(const Path& path) {
  return is_within_any_directory(path.native(), std::array{"/proc", "/sys", "/dev"}) &&
         !is_within_directory(path.native(), "/dev/shm");
}

bool is_elf_file(int descriptor) { return read_open_file(descriptor, 0, SELFMAG) == ELFMAG; }

bool is_shared_library(int descriptor) {
  constexpr std::size_t kMaxSegmentCount = 64;
  Elf64_Ehdr header{};
  read_open_file(descriptor, 0, sizeof(header))
      .value_or("")
      .copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (!is_elf_file(descriptor) || header.e_type != ET_DYN || header.e_machine != EM_X86_64)
    return false;
  std::vector<Elf64_Phdr> segments(std::min<std::size_t>(header.e_phnum, kMaxSegmentCount));
  const std::size_t table_bytes = segments.size() * sizeof(Elf64_Phdr);
  read_open_file(descriptor, header.e_phoff, table_bytes)
      .value_or("")
      .copy(reinterpret_cast<char*>(segments.data()), table_bytes);
  // A few libraries can also be executed.
  return std::ranges::count(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type) == 0 ||
         has_library_name(read_descriptor_path(descriptor));
}

bool has_library_name(const Path& path) {
  const std::string name = path.filename();
  return name.ends_with(".so") || name.find(".so.") != std::string::npos;
}

std::vector<Path> list_library_aliases(const Path& path) {
  std::vector<Path> aliases;
  for (Path alias = path; alias.replace_extension().has_extension();) aliases.push_back(alias);
  return aliases;
}

bool is_libc_plugin(const Path& path) {
  const std::string name = path.filename();
  return name.starts_with("libnss_") || name.starts_with("libgcc_s.so") ||
         path.parent_path().filename() == "gconv";
}

bool has_library(const ReplicaSpec& spec, const Path& path) {
  const auto file = spec.files.find(path);
  return file != spec.files.end() &&
         (file->second.role != FileRole::Support || is_libc_plugin(path));
}

bool is_world_readable(const Path& path, unsigned mode) {
  if (is_kernel_path(path) || (mode & S_IROTH) == 0) return false;
  for (Path parent = path.parent_path(); parent.has_relative_path();
       parent = parent.parent_path()) {
    if ((read_file_metadata(parent).mode & S_IXOTH) == 0) return false;
  }
  return true;
}

bool is_public_system_file(const Path& path, int descriptor) {
  const Path real_path = read_descriptor_path(descriptor);
  return (is_within_directory(path.lexically_normal().native(), "/etc") ||
          is_within_directory(real_path.native(), "/etc")) &&
         is_world_readable(real_path, read_file_metadata(descriptor).mode);
}

std::int64_t read_creation_time_ns(const Path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_CTIME | STATX_BTIME, &status);
  const statx_timestamp time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime;
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

bool is_installed_file(int descriptor, std::uint32_t user_id, std::int64_t start_time_ns) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return false;
  const auto is_earlier = [&](const timespec& time) {
    return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec < start_time_ns;
  };
  const std::int64_t creation_time_ns =
      read_creation_time_ns(fmt::format("/proc/self/fd/{}", descriptor));
  // No writer can choose the creation time, so a future one means that the clock has gone back
  // since.
  if (creation_time_ns > get_unix_time_ns() + kNanosecondsPerSecond) return true;
  // A writer can choose the modification time, and a rename or an unlink updates the change time.
  if (creation_time_ns < start_time_ns &&
      (is_earlier(status.st_mtim) || is_earlier(status.st_ctim))) {
    return true;
  }
  return status.st_uid == 0 && (status.st_mode & S_IWOTH) == 0 &&
         (user_id != 0 ||
          is_within_any_directory(read_descriptor_path(descriptor), kSystemDirectories));
}

bool is_listed_program(const ReplicaSpec& spec, const Path& path) {
  // Comparing file names lets a search of PATH proceed to the listed directory.
  const auto is_match = [&](const Path& listed) {
    return listed.filename() == path.filename() ||
           is_within_directory(path.native(), listed.native());
  };
  return std::ranges::any_of(spec.settings.files, is_match) ||
         is_within_any_directory(path.lexically_normal().native(), spec.helper_paths);
}

std::optional<Path> find_runtime_directory(const ReplicaSpec& spec, const Path& path) {
  const Path parent = path.parent_path();
  for (const std::string& root : list_package_directories(spec)) {
    if (parent == root) break;
    if (is_within_directory(parent.native(), root))
      return root / *parent.lexically_relative(root).begin();
  }
  Path directory;
  for (const Path& name : parent) {
    directory /= name;
    if (std::ranges::count(kDependencyDirectoryNames, name.native()) != 0) return directory;
  }
  return std::nullopt;
}

std::set<std::string> find_data_paths(const Path& directory, std::uint32_t user_id,
                                      std::int64_t start_time_ns) {
  const bool is_package_public = is_public(directory);
  const bool is_package_writable = can_write_file(directory);
  const auto is_data = [&](const Path& parent_path, int parent, const char* name,
                           const struct stat& status) {
    if ((is_package_public && (status.st_mode & S_IROTH) == 0) ||
        (!is_package_writable && faccessat(parent, name, W_OK, 0) == 0))
      return true;
    const Duration change_time =
        std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
    if (change_time.count() < start_time_ns || !S_ISREG(status.st_mode)) return false;
    const auto file = open_regular_file(parent_path / name);
    return file && !is_installed_file(file->get(), user_id, start_time_ns);
  };
  // The C library's directories alone have over 10,000 entries, so each gets one relative look-up.
  std::set<std::string> paths;
  for (std::vector<std::string> pending_paths{directory}; !pending_paths.empty();) {
    const Path parent_path = pending_paths.back();
    pending_paths.pop_back();
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(parent_path.c_str()), closedir);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
    while (const dirent* entry = stream ? readdir(stream.get()) : nullptr) {
      const std::string_view name = entry->d_name;
      struct stat status {};
      if (name == "." || name == ".." || entry->d_type == DT_LNK) continue;
      const bool has_status =
          fstatat(dirfd(stream.get()), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) == 0;
      if (has_status && S_ISLNK(status.st_mode)) continue;
      if (is_data(parent_path, dirfd(stream.get()), entry->d_name, status)) {
        paths.insert(parent_path / name);
      } else if (S_ISDIR(status.st_mode)) {
        pending_paths.push_back(parent_path / name);
      }
    }
  }
  return paths;
}

bool is_own_package(const ReplicaSpec& spec, const Path& directory) {
  struct stat status {};
  // Root owns the system's packages too.
  return stat(directory.c_str(), &status) == 0 && status.st_uid == spec.user_id &&
         (status.st_mode & S_IWUSR) != 0 &&
         (spec.user_id != 0 || !is_within_any_directory(directory.native(), kSystemDirectories));
}

bool is_private_package(const Path& directory) {
  return !is_public(directory) && is_public(directory.parent_path());
}

std::vector<Path> list_copied_entries(const Path& directory,
                                      const std::set<std::string>& data_paths) {
  constexpr std::size_t kMaxEntryCount = 2048;
  constexpr std::uint64_t kMaxCopiedBytes = 8 << 20;
  constexpr std::uint64_t kMaxMountedBytes = 64 << 20;  // Such a file is copied once it is deleted.
  std::vector<Path> entries = {directory};
  std::uint64_t copied_bytes = 0;
  std::uint64_t mounted_bytes = 0;
  std::error_code error;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (!filesystem::is_directory(filesystem::symlink_status(entries[index], error))) continue;
    for (filesystem::directory_iterator entry(entries[index], error), end;
         !error && entry != end && entries.size() < kMaxEntryCount; entry.increment(error)) {
      if (data_paths.contains(entry->path())) continue;
      const FileMetadata metadata = read_file_metadata(entry->path());
      const std::uint64_t size_bytes = S_ISREG(metadata.mode) ? metadata.size_bytes : 0;
      const bool is_mounted = size_bytes > kMaxSnapshotBytes;
      std::uint64_t& total_bytes = is_mounted ? mounted_bytes : copied_bytes;
      if (total_bytes + size_bytes > (is_mounted ? kMaxMountedBytes : kMaxCopiedBytes)) continue;
      total_bytes += size_bytes;
      entries.push_back(*entry);
    }
  }
  return entries;
}

std::vector<std::string> list_mount_points() {
  std::vector<std::string> paths;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  std::array<char, 4 * PATH_MAX> buffer{};
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size());)
    paths.emplace_back(entry.mnt_dir);
  return paths;
}

}  // namespace tocsin
