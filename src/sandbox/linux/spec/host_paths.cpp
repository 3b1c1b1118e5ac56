#include "sandbox/linux/spec/host_paths.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "common/text.h"
#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::array kPackageDirectories = {
    "/usr/lib/x86_64-linux-gnu", "/usr/lib", "/usr/lib64", "/usr/share", "/usr/local/lib",
    "/usr/local/share"};
constexpr std::array kSystemDirectories = {"/etc", "/lib", "/lib64", "/usr"};
constexpr std::array kScriptAndConfigurationExtensions = {
    ".cfg", ".cnf",        ".conf", ".config", ".ini", ".jar", ".js",   ".lua",  ".php",
    ".pl",  ".properties", ".py",   ".rb",     ".sh",  ".tcl", ".toml", ".yaml", ".yml"};

// A program in PREFIX/bin keeps its library in PREFIX/lib.
std::vector<std::string> list_package_directories(const ReplicaSpec& spec) {
  std::vector<std::string> directories(kPackageDirectories.begin(), kPackageDirectories.end());
  for (const auto& [path, file] : spec.files) {
    const Path parent = file.role == FileRole::Code ? Path(path).parent_path() : Path();
    if (parent.filename() == "bin") directories.push_back(parent.parent_path() / "lib");
  }
  return directories;
}

bool is_public(const Path& path) { return (read_file_metadata(path).mode & S_IROTH) != 0; }

bool is_owned_and_writable(const ReplicaSpec& spec, const Path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && status.st_uid == spec.user_id &&
         (status.st_mode & S_IWUSR) != 0;
}

bool mentions_configuration(const std::string& text) {
  return std::ranges::any_of(
      std::array{"conf", "cfg", "cnf", "settings", "defaults"},
      [&](const char* word) { return text.find(word) != std::string::npos; });
}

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

bool is_script_or_configuration(const Path& path) {
  const auto& extensions = kScriptAndConfigurationExtensions;
  return std::find(extensions.begin(), extensions.end(), path.extension()) != extensions.end();
}

bool is_data_argument(const ReplicaSpec& spec, const Path& path) {
  return !is_public(spec.working_directory / path) && may_hold_data(spec, path);
}

bool may_hold_data(const ReplicaSpec& spec, const Path& path) {
  constexpr std::array kDataExtensions = {".ini", ".properties", ".toml", ".yaml", ".yml"};
  const Path absolute_path = (spec.working_directory / path).lexically_normal();
  if (std::ranges::count(kDataExtensions, path.extension().native()) == 0 ||
      !is_owned_and_writable(spec, absolute_path) ||
      absolute_path.native().find("/etc/") != std::string::npos ||
      mentions_configuration(absolute_path.parent_path().filename() / path.filename())) {
    return false;
  }
  const auto is_configuration_option = [&](const std::string& previous,
                                           const std::string& argument) {
    const std::size_t offset = argument.find(path.filename().native());
    if (offset == std::string::npos) return false;
    auto words = split_argument(previous + " " + argument.substr(0, offset));
    if (!words.empty() && words.back().ends_with('/')) {  // It may start with an option: "-c/srv/".
      words.back().resize(words.back().starts_with('-') ? words.back().find_first_of("./") : 0);
      if (words.back().empty()) words.pop_back();
    }
    const std::string option = words.empty() ? "" : words.back();
    return option == "-c" || option == "-C" || option == "-f" || option == "--ini" ||
           (option.starts_with('-') && mentions_configuration(option));
  };
  return std::ranges::adjacent_find(spec.arguments, is_configuration_option) ==
         spec.arguments.end();
}

bool is_listed_program(const ReplicaSpec& spec, const Path& path) {
  // Comparing file names lets a search of PATH proceed to the listed directory.
  const std::vector<std::string>& files = spec.settings.files;
  return std::any_of(files.begin(), files.end(), [&](const Path& listed) {
    return listed.filename() == path.filename() ||
           is_within_directory(path.native(), listed.native());
  });
}

std::optional<Path> find_runtime_directory(const ReplicaSpec& spec, const Path& path) {
  const Path parent = path.parent_path();
  for (const std::string& root : list_package_directories(spec)) {
    if (parent == root) break;
    if (is_within_directory(parent.native(), root))
      return root / *parent.lexically_relative(root).begin();
  }
  return std::nullopt;
}

std::set<std::string> find_data_paths(const Path& directory, std::uint32_t user_id,
                                      std::int64_t start_time_ns) {
  const auto is_new_file = [&](const filesystem::directory_entry& entry) {
    if (read_file_metadata(entry).change_time_ns < start_time_ns) return false;
    const auto file = open_regular_file(entry);
    return file && !is_installed_file(file->get(), user_id, start_time_ns);
  };
  const bool is_package_public = is_public(directory);
  const bool is_package_writable = can_write_file(directory);
  std::set<std::string> paths;
  std::error_code error;
  for (filesystem::recursive_directory_iterator
           entry(directory, filesystem::directory_options::skip_permission_denied, error),
       end;
       entry != end; entry.increment(error)) {
    if (entry->is_symlink(error)) continue;
    if ((is_package_public && !is_public(*entry)) ||
        (!is_package_writable && can_write_file(*entry)) || is_new_file(*entry)) {
      paths.insert(entry->path());
      entry.disable_recursion_pending();
    }
  }
  return paths;
}

std::optional<std::vector<Path>> list_copied_entries(const ReplicaSpec& spec, const Path& directory,
                                                     const std::set<std::string>& data_paths) {
  constexpr std::size_t kMaxEntryCount = 2048;
  constexpr std::uint64_t kMaxCopiedBytes = 8 << 20;
  constexpr std::uint64_t kMaxMountedBytes = 64 << 20;  // Such a file is copied once it is deleted.
  if (!is_owned_and_writable(spec, directory)) return std::nullopt;
  std::vector<Path> entries;
  if (!is_public(directory) && is_public(directory.parent_path())) return entries;
  // Root owns the system's packages too.
  if (spec.user_id == 0 && is_within_any_directory(directory.native(), kPackageDirectories))
    return std::nullopt;
  std::uint64_t copied_bytes = 0;
  std::uint64_t mounted_bytes = 0;
  std::error_code error;
  for (filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (data_paths.contains(entry->path())) {
      entry.disable_recursion_pending();
      continue;
    }
    const auto file = open_regular_file(*entry);
    const std::uint64_t size_bytes = file ? read_file_metadata(file->get()).size_bytes : 0;
    (size_bytes <= kMaxSnapshotBytes ? copied_bytes : mounted_bytes) += size_bytes;
    if (entries.size() == kMaxEntryCount || copied_bytes > kMaxCopiedBytes ||
        mounted_bytes > kMaxMountedBytes) {
      return std::nullopt;
    }
    entries.push_back(*entry);
  }
  return error ? std::nullopt : std::optional(entries);
}

}  // namespace tocsin
