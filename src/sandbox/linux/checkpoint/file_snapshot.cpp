#include "sandbox/linux/checkpoint/file_snapshot.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFileCount = 16;
constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;

Path get_own_path(const FileDescriptor& directory) {
  return fmt::format("/proc/self/fd/{}", directory.get());
}

Path read_opened_path(int task_id, const SystemCall& call) {
  const std::string name = read_task_string(task_id, call.arguments[1], PATH_MAX);
  const auto descriptor = static_cast<int>(call.arguments[0]);
  if (name.starts_with('/')) return fmt::format("/proc/{}/root{}", task_id, name);
  if (descriptor == AT_FDCWD) return fmt::format("/proc/{}/cwd/{}", task_id, name);
  return fmt::format("/proc/{}/fd/{}/{}", task_id, descriptor, name);
}

}  // namespace

bool FileSnapshot::record_open(int task_id, const SystemCall& call) {
  using std::filesystem::file_type;
  const Path path = read_opened_path(task_id, call);
  std::error_code ignored_error;  // The type shows it.
  const file_type type = std::filesystem::symlink_status(path, ignored_error).type();
  if (type == file_type::character) return true;
  FileDescriptor directory(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  // An absolute symlink in the path leads into the caller's own root, which is read-only.
  if ((type != file_type::regular && type != file_type::not_found) || !directory.is_valid() ||
      !is_on_writable_mount(get_own_path(directory)))
    return false;
  const std::pair key(read_file_metadata(directory.get()).inode, path.filename().string());
  if (files_.contains(key)) return true;
  SavedFile file{std::move(directory)};
  if (type == file_type::regular) {
    // A second name would save the file again, with what the run has written meanwhile.
    Result<Bytes> content = read_file(path, kMaxFileBytes);
    if (!content || std::filesystem::hard_link_count(path, ignored_error) != 1) return false;
    file.content = std::move(*content);
  }
  files_.emplace(key, std::move(file));
  return files_.size() <= kMaxFileCount;
}

bool FileSnapshot::restore_files() {
  return std::ranges::all_of(std::exchange(files_, {}), [](const auto& entry) {
    const auto& [directory, content] = entry.second;
    const Path path = get_own_path(directory) / entry.first.second;
    if (content) return write_file(path, *content).has_value();
    std::error_code error;
    std::filesystem::remove(path, error);
    return !error;
  });
}

}  // namespace tocsin
