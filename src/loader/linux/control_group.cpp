#include "loader/linux/control_group.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "common/digest.h"
#include "common/text.h"
#include "platform/linux/process/service_cgroup_name.h"

namespace tocsin {
namespace {

FileDescriptor lock_directory(const Path& directory, int operation) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_valid() && flock(lock.get(), operation | LOCK_NB) != 0) lock.reset();
  return lock;
}

}  // namespace

Result<Path> find_cgroup_mount() {
  for (const char* path : {"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}) {
    struct statfs status {};
    if (statfs(path, &status) == 0 && status.f_type == CGROUP2_SUPER_MAGIC) return path;
  }
  return make_error("cgroup v2 is mounted neither at /sys/fs/cgroup nor at /sys/fs/cgroup/unified");
}

Result<Path> find_own_cgroup() {
  TOCSIN_ASSIGN_OR_RETURN(mount_point, find_cgroup_mount());
  TOCSIN_ASSIGN_OR_RETURN(text, read_file("/proc/self/cgroup"));
  constexpr std::string_view kPrefix = "0::/";
  for (const std::string& line : split_words(text, "\n")) {
    if (line.starts_with("0::/.."))
      return make_error("this process is outside the root of its cgroup namespace");
    if (line == kPrefix) return mount_point;
    if (line.starts_with(kPrefix)) return mount_point / line.substr(kPrefix.size());
  }
  return make_error("/proc/self/cgroup names no cgroup v2");
}

bool has_cgroup_processes(const Path& directory) {
  return read_file(directory / "cgroup.events").value_or("").find("populated 1") != Bytes::npos;
}

Result<> kill_cgroup(const Path& directory) { return write_file(directory / "cgroup.kill", "1"); }

Result<ServiceCgroup> create_service_cgroup(const Path& data_directory,
                                            std::string_view service_name) {
  constexpr std::size_t kHashDigitCount = 12;
  TOCSIN_ASSIGN_OR_RETURN(parent, find_own_cgroup());
  const Path directory =
      parent /
      fmt::format("{}{}-{}", kServiceCgroupPrefix, service_name,
                  compute_sha256(data_directory.native()).to_hex().substr(0, kHashDigitCount));
  if (mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST)
    return make_system_error("cannot create cgroup={}", directory.native());
  FileDescriptor lock = lock_directory(directory, LOCK_SH);
  if (!lock.is_valid() ||
      !read_file_metadata(lock.get()).is_same_file(read_file_metadata(directory)))
    return make_error("cgroup={} is being removed", directory.native());
  return ServiceCgroup{directory, std::move(lock)};
}

bool remove_abandoned_cgroup(const Path& directory) {
  const FileDescriptor lock = lock_directory(directory, LOCK_EX);
  return lock.is_valid() ? rmdir(directory.c_str()) == 0 : read_file_metadata(directory).mode == 0;
}

}  // namespace tocsin
