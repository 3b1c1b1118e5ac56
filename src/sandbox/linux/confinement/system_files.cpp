#include "sandbox/linux/confinement/system_files.h"

#include <sys/stat.h>

#include <array>

#include "common/text.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr const char* kMountDirectory = ".system";
constexpr std::array kSystemDirectories = {"/bin",
                                           "/sbin",
                                           "/usr/bin",
                                           "/usr/sbin",
                                           "/lib64",
                                           "/usr/lib64",
                                           "/etc/alternatives",
                                           "/lib/x86_64-linux-gnu",
                                           "/usr/lib/x86_64-linux-gnu"};
constexpr int kMaxSymlinkCount = 8;

std::map<std::string, Path> resolve_system_directories() {
  std::map<std::string, Path> canonical_paths;
  for (const char* directory : kSystemDirectories) {
    std::error_code error;
    if (const Path path = filesystem::canonical(directory, error); !error)
      canonical_paths[directory] = path;
  }
  return canonical_paths;
}

// A package's directory among the libraries can hold a service's data. An unreadable file covers
// it, because after a whiteout the host would seem to lack it.
Result<> mount_without_subdirectories(const Path& source, const Path& target) {
  const Path layer = target.native() + ".whiteouts";
  std::error_code error;
  filesystem::create_directory(layer, error);
  for (filesystem::directory_iterator entry(source, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->is_symlink(error) && !entry->is_regular_file(error))
      TOCSIN_RETURN_IF_ERROR(write_file(layer / entry->path().filename(), "", 0));
  }
  if (error) return make_error("cannot read directory={}: {}", source.string(), error.message());
  return mount_overlay({layer, source}, target);
}

}  // namespace

SystemFiles::SystemFiles(const ReplicaSpec& spec, bool will_be_confined)
    : has_selinux_(read_file_metadata("/sys/fs/selinux/enforce").mode != 0) {
  const Path root = will_be_confined ? Path("/") / kMountDirectory : "/";
  for (const auto& [directory, canonical_path] : resolve_system_directories())
    mount_points_by_directory_[directory] = root / canonical_path.relative_path();
  std::string search_path = "/usr/local/bin:/usr/local/sbin:";  // A shell's default PATH has these.
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with("PATH=")) search_path += variable.substr(variable.find('=') + 1);
  }
  for (const std::string& directory : split_words(search_path, ":")) {
    if (!directory.starts_with('/') || mount_points_by_directory_.contains(directory)) continue;
    std::set<std::string> names = {"", ".", ".."};
    std::error_code error;
    for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      names.insert(entry->path().filename());
    }
    if (!error || error == std::errc::no_such_file_or_directory)
      names_by_search_directory_[directory] = std::move(names);
  }
}

void SystemFiles::mount_directories(const Path& root) {
  for (const auto& [directory, source] : resolve_system_directories()) {
    const Path target = root / kMountDirectory / source.relative_path();
    std::error_code error;
    if (!filesystem::create_directories(target, error)) continue;
    const bool holds_libraries = directory.find("/lib") != std::string::npos;
    // Without its mount point, a directory's files are unknown instead of absent.
    if (!(holds_libraries ? mount_without_subdirectories : bind_mount_read_only)(source, target))
      filesystem::remove(target, error);
  }
}

std::optional<Path> SystemFiles::translate_path(const Path& path) const {
  const auto entry = mount_points_by_directory_.find(path.parent_path());
  if (entry == mount_points_by_directory_.end() || read_file_metadata(entry->second).mode == 0)
    return std::nullopt;
  return entry->second / path.filename();
}

Result<FileDescriptor> SystemFiles::open_file(const Path& path) const {
  Path resolved_path = path;
  for (int link_count = 0; link_count < kMaxSymlinkCount; ++link_count) {
    const std::optional<Path> source = translate_path(resolved_path);
    if (!source) break;
    std::error_code error;
    if (const Path target = filesystem::read_symlink(*source, error); !error) {
      resolved_path = (resolved_path.parent_path() / target).lexically_normal();
    } else if ((read_file_metadata(*source).mode & (S_IROTH | S_ISUID | S_ISGID)) == S_IROTH) {
      return open_regular_file(*source);
    } else {
      break;
    }
  }
  return make_error("path={} is not a public system file", path.string());
}

bool SystemFiles::is_absent(const Path& path) const {
  std::error_code error;
  if (const std::optional<Path> source = translate_path(path))
    return filesystem::symlink_status(*source, error).type() == filesystem::file_type::not_found;
  const auto entry = names_by_search_directory_.find(path.parent_path());
  return entry != names_by_search_directory_.end() && !entry->second.contains(path.filename());
}

}  // namespace tocsin
