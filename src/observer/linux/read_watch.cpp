#include "observer/linux/read_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/fanotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxDirectoryCount = 1024;
constexpr std::size_t kMaxPathCount = 16384;  // As many as the kernel queues.
// Python reads only NAME.TAG.pyc in this directory if that is as new as NAME.py.
constexpr const char* kBytecodeDirectory = "/__pycache__";
constexpr std::uint64_t kWriteEvents = FAN_CLOSE_WRITE | FAN_MOVED_TO;

// Returns a file_handle with its bytes, or nothing.
Bytes read_handle(const Path& path) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount_id, 0) != 0) return {};
  return {buffer.data(), sizeof(file_handle) + handle->handle_bytes};
}

Bytes read_cgroups(int process_id) {
  return read_file(fmt::format("/proc/{}/cgroup", process_id)).value_or("");
}

}  // namespace

void ReadWatch::update(const Path& root, const std::set<std::string>& directories, int server_id) {
  root_ = root;
  // Each user has only 128 groups by default, so a service without such files takes none.
  if (!group_.is_valid() && !directories.empty()) {
    group_ = FileDescriptor(fanotify_init(
        FAN_CLASS_NOTIF | FAN_REPORT_DFID_NAME | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY));
  }
  if (!group_.is_valid()) return;
  for (const std::string& path : directories) {
    mark_directory(path);
    mark_directory(path + kBytecodeDirectory);
  }
  consume_events(server_id);
}

void ReadWatch::mark_directory(const std::string& path) {
  if (!directories_.contains(path) && directories_.size() == kMaxDirectoryCount) return;
  const Path host_path = root_ / Path(path).relative_path();
  const std::uint64_t inode = read_file_metadata(host_path).inode;
  const std::pair identity(inode, inode == 0 ? 0 : read_creation_time_ns(host_path));
  const auto [entry, is_added] = directories_.try_emplace(path);
  if (!is_added && entry->second.identity == identity) return;
  const Bytes handle = read_handle(host_path);
  std::erase_if(paths_by_handle_, [&](const auto& known) { return known.second == path; });
  // Two file systems can have equal handles.
  const bool is_marked =
      inode == 0 ||
      (!handle.empty() && paths_by_handle_.try_emplace(handle, path).second &&
       fanotify_mark(group_.get(), FAN_MARK_ADD | FAN_MARK_ONLYDIR | FAN_MARK_DONT_FOLLOW,
                     FAN_OPEN | kWriteEvents | FAN_EVENT_ON_CHILD, AT_FDCWD,
                     host_path.c_str()) == 0);
  entry->second = {identity, is_marked, /*is_new=*/true};
}

// With FAN_REPORT_DFID_NAME, the metadata precede a fanotify_event_info_fid, the directory's
// file_handle and the name.
std::string ReadWatch::decode_path(ByteView event) const {
  constexpr std::size_t kHandleOffset =
      sizeof(fanotify_event_metadata) + sizeof(fanotify_event_info_fid);
  if (event.size() < kHandleOffset + sizeof(file_handle)) return {};
  event.remove_prefix(kHandleOffset);
  std::uint32_t handle_bytes = 0;
  std::memcpy(&handle_bytes, event.data(), sizeof(handle_bytes));
  const ByteView handle = event.substr(0, sizeof(file_handle) + handle_bytes);
  const auto entry = paths_by_handle_.find(Bytes(handle));
  if (entry == paths_by_handle_.end()) return {};
  event.remove_prefix(handle.size());
  const Path directory = entry->second;
  const std::string name(event.substr(0, event.find('\0')));
  if (!entry->second.ends_with(kBytecodeDirectory)) return directory / name;
  return directory.parent_path() / (name.substr(0, name.find('.')) + ".py");
}

void ReadWatch::consume_events(int server_id) {
  const Bytes service_cgroups = read_cgroups(server_id);
  std::map<int, bool> is_service_process;
  std::array<char, 16 << 10> buffer{};
  for (std::size_t event_count = 0; event_count < kMaxPathCount;) {
    const ssize_t length = read(group_.get(), buffer.data(), buffer.size());
    if (length <= 0) return;
    fanotify_event_metadata event{};
    for (ByteView rest(buffer.data(), length); rest.size() >= sizeof(event);
         rest.remove_prefix(event.event_len), ++event_count) {
      std::memcpy(&event, rest.data(), sizeof(event));
      has_overflowed_ |= (event.mask & FAN_Q_OVERFLOW) != 0 || read_paths_.size() == kMaxPathCount;
      // A process that has ended, such as a test of the configuration, serves no client.
      const auto [process, is_new] = is_service_process.try_emplace(event.pid);
      if (is_new)
        process->second = !service_cgroups.empty() && read_cgroups(event.pid) == service_cgroups;
      const std::string path = decode_path(rest.substr(0, event.event_len));
      if ((event.mask & kWriteEvents) != 0) written_paths_.erase(path);
      if (!process->second) continue;
      if ((event.mask & kWriteEvents) != 0 && written_paths_.size() < kMaxPathCount)
        written_paths_.insert(path);
      if ((event.mask & FAN_OPEN) != 0 && !has_overflowed_) read_paths_.insert(path);
    }
  }
}

void ReadWatch::clear_reads() {
  read_paths_.clear();
  has_overflowed_ = false;
  for (auto& [path, directory] : directories_) directory.is_new = false;
}

bool ReadWatch::is_watched(const Path& path) const {
  const auto is_complete = [&](const std::string& directory) {
    const auto entry = directories_.find(directory);
    return entry != directories_.end() && entry->second.is_marked && !entry->second.is_new;
  };
  const std::string directory = path.parent_path();
  if (has_overflowed_ || !is_complete(directory) ||
      (path.extension() == ".py" && !is_complete(directory + kBytecodeDirectory)))
    return false;
  // The events of a mounted file go to the directory of its source.
  struct statx status {};
  statx(AT_FDCWD, (root_ / path.relative_path()).c_str(), 0, 0, &status);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
}

bool ReadWatch::has_read(const Path& path) const { return read_paths_.contains(path); }

bool ReadWatch::has_written(const Path& path) const { return written_paths_.contains(path); }

}  // namespace tocsin
