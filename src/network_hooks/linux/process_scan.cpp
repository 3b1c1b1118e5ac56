#include "network_hooks/linux/process_scan.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>
#include <fstream>

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// A service may create namespaces at will, and each costs the loader descriptors and a table.
constexpr std::size_t kMaxNamespaceCount = 8;

template <typename Number>
Number parse_number(std::string_view text) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

void scan_process(pid_t process_id, ProcessScan& scan) {
  constexpr std::string_view kSocketPrefix = "socket:[";
  const Path directory = find_task_directory(process_id);
  FileDescriptor file(open((directory / "ns/net").c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_valid() && scan.network_namespaces.size() < kMaxNamespaceCount) {
    const std::uint64_t inode = get_inode_number(file);
    scan.network_namespaces.try_emplace(inode, std::move(file));
  }
  visit_directory(directory / "fd", [&](const filesystem::directory_entry& entry) {
    std::error_code error;
    const std::string target = filesystem::read_symlink(entry.path(), error);
    if (!target.starts_with(kSocketPrefix)) return;
    scan.sockets.try_emplace(
        parse_number<std::uint64_t>(std::string_view(target).substr(kSocketPrefix.size())),
        ProcessScan::Holder{process_id, parse_number<int>(entry.path().filename().native())});
  });
}

void scan_cgroup(const Path& directory, const std::function<bool(std::uint64_t)>& is_other_service,
                 ProcessScan& scan) {
  const std::uint64_t cgroup_id = read_file_metadata(directory).inode;
  if (is_other_service(cgroup_id)) return;
  scan.cgroup_ids.insert(cgroup_id);
  std::ifstream processes(directory / "cgroup.procs");
  for (pid_t process_id = 0; processes >> process_id;) scan_process(process_id, scan);
  processes.close();
  visit_directory(directory, [&](const filesystem::directory_entry& entry) {
    std::error_code error;
    if (entry.is_directory(error)) scan_cgroup(entry.path(), is_other_service, scan);
  });
}

}  // namespace

bool visit_directory(const Path& directory,
                     const std::function<void(const filesystem::directory_entry&)>& visitor) {
  std::error_code error;
  for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error))
    visitor(*entry);
  return !error;
}

Path find_task_directory(pid_t process_id) {
  const auto is_running = [](const Path& task) {
    return read_file_metadata(task / "ns/net").inode != 0;
  };
  Path directory = Path("/proc") / std::to_string(process_id);
  if (is_running(directory)) return directory;
  visit_directory(directory / "task", [&](const filesystem::directory_entry& entry) {
    if (is_running(entry.path())) directory = entry.path();
  });
  return directory;
}

ProcessScan scan_processes(const Path& cgroup_directory,
                           const std::function<bool(std::uint64_t)>& is_other_service) {
  ProcessScan scan;
  scan_cgroup(cgroup_directory, is_other_service, scan);
  return scan;
}

FileDescriptor duplicate_socket(const ProcessScan::Holder& holder, std::uint64_t inode) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, holder.process_id, 0)));
  FileDescriptor socket(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), holder.descriptor, 0)));
  return get_inode_number(socket) == inode ? std::move(socket) : FileDescriptor();
}

std::uint64_t get_inode_number(const FileDescriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace tocsin
