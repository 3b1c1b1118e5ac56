#include "platform/private_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>
#include <tuple>
#include <vector>

namespace tocsin {
namespace {

Path get_parent_directory(const Path& path) {
  return path.has_parent_path() ? path.parent_path() : Path(".");
}

Result<> fill_and_link_file(int descriptor, const Path& temporary_path, const Path& path,
                            ByteView content) {
  struct stat directory {};
  if (geteuid() == 0 && stat(get_parent_directory(path).c_str(), &directory) == 0 &&
      fchown(descriptor, directory.st_uid, directory.st_gid) != 0 &&
      errno != EINVAL) {  // The directory's owner is not mapped in this user namespace.
    return make_system_error("cannot set the owner of {}", path.string());
  }
  TOCSIN_RETURN_IF_ERROR(write_all(descriptor, content));
  // Unlike rename, link never replaces a file.
  if (fsync(descriptor) != 0 ||
      (link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST)) {
    return make_system_error("cannot create {}", path.string());
  }
  return {};
}

}  // namespace

Result<> create_private_directory(const Path& path) {
  std::error_code error;
  std::vector<Path> changed_directories;
  for (Path missing = path; missing.has_relative_path() && !exists(missing, error);
       missing = missing.parent_path()) {
    changed_directories.push_back(get_parent_directory(missing));
  }
  const bool is_new = std::filesystem::create_directories(path, error);
  // An existing parent may be unreadable.
  for (const Path& directory : changed_directories) std::ignore = sync_file(directory);
  if (is_new) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error("cannot create directory {}: {}", path.string(), error.message());
  }
  return {};
}

Result<> create_private_file(const Path& path, ByteView content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error("cannot create {}", path.string());
  }
  const Result<> result = fill_and_link_file(file.get(), temporary_path, path, content);
  unlink(temporary_path.c_str());
  TOCSIN_RETURN_IF_ERROR(result);
  return sync_file(get_parent_directory(path));
}

Result<> check_file_is_private(const Path& path) {
  std::error_code error;
  const auto mode = static_cast<unsigned>(std::filesystem::status(path, error).permissions());
  if ((mode & 0077) == 0) return {};
  return make_error("{} has mode={:04o}, expected 0600", path.string(), mode);
}

Result<FileDescriptor> lock_directory(const Path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A process that was just killed holds its lock until the kernel has freed its memory.
  constexpr int kAttemptCount = 100;
  for (int attempt = 0; directory.is_valid() && attempt < kAttemptCount; ++attempt) {
    if (attempt > 0) usleep(20'000);
    if (flock(directory.get(), LOCK_EX | LOCK_NB) == 0) return directory;
    if (errno != EWOULDBLOCK) break;
  }
  if (errno == EWOULDBLOCK) {
    return make_error("directory {} is in use by another agent", path.string());
  }
  return make_system_error("cannot lock directory {}", path.string());
}

}  // namespace tocsin
