#include "effects/linux/path_resolution.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "common/text.h"
#include "effects/directories.h"
#include "platform/files.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr int kMaxSymlinkCount = 40;  // As in the kernel.

// The root directory is the empty string.
class PathWalk {
 public:
  PathWalk(int task_id, bool follows_last_symlink)
      : task_id_(task_id), follows_last_symlink_(follows_last_symlink) {}

  std::optional<ResolvedPath> resolve_path(int directory_descriptor, std::string argument) {
    const bool is_relative = !argument.starts_with('/');
    current_ = !is_relative ? root_
               : directory_descriptor == AT_FDCWD
                   ? read_directory("cwd")
                   : read_directory(fmt::format("fd/{}", directory_descriptor));
    push_components(argument);
    result_.argument = std::move(argument);
    result_.mode = S_IFDIR;
    while (!pending_.empty()) {
      const std::string name = std::move(pending_.back());
      pending_.pop_back();
      if (name == "..") {
        leave_directory();
      } else if (name != "." && !enter_entry(name)) {
        return std::nullopt;
      }
    }
    result_.path = current_.empty() ? "/" : remove_shadow_directory(std::move(current_));
    return std::move(result_);
  }

 private:
  [[nodiscard]] std::string read_directory(std::string_view link_name) const {
    std::string path = read_task_link(task_id_, link_name);
    return path == "/" ? "" : path;
  }

  void push_components(std::string_view path) {
    std::vector<std::string> names = split_words(path, "/");
    pending_.insert(pending_.end(), names.rbegin(), names.rend());
  }

  // In the tracer, /proc/self would be the tracer.
  [[nodiscard]] std::string get_access_path() const {
    const std::string_view path = std::string_view(current_).substr(root_.size());
    for (const std::string_view own : {"/proc/self", "/proc/thread-self"}) {
      if (is_below_directory(path, own))
        return fmt::format("/proc/{}{}", task_id_, path.substr(own.size()));
    }
    return fmt::format("/proc/{}/root{}", task_id_, path);
  }

  void leave_directory() {
    if (result_.branch_directory.empty() && pending_.size() < argument_rest_count_)
      result_.branch_directory = current_.empty() ? "/" : current_;
    if (absent_depth_ > 0 && result_.absent_directory.empty()) result_.absent_directory = current_;
    absent_depth_ = std::max(absent_depth_ - 1, 0);
    result_.mode = absent_depth_ > 0 ? 0 : S_IFDIR;
    if (current_ != root_) current_.resize(std::min(current_.rfind('/'), current_.size()));
  }

  bool enter_entry(const std::string& name) {
    const std::size_t parent_length = current_.size();
    current_.append("/").append(name);
    struct stat status {};
    if (absent_depth_ > 0 || !current_.starts_with(root_) ||
        lstat(get_access_path().c_str(), &status) != 0)
      ++absent_depth_;
    result_.mode = status.st_mode;
    if (!S_ISLNK(status.st_mode) || (pending_.empty() && !follows_last_symlink_)) return true;
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(get_access_path(), error);
    current_.resize(parent_length);
    if (target.starts_with('/')) current_ = root_;
    if (argument_rest_count_ > pending_.size()) argument_rest_count_ = pending_.size();
    push_components(target);
    return !error && ++symlink_count_ <= kMaxSymlinkCount;
  }

  int task_id_;
  bool follows_last_symlink_;
  std::string root_ = read_directory("root");
  std::string current_;
  std::vector<std::string> pending_;            // The last is the next.
  std::size_t argument_rest_count_ = SIZE_MAX;  // The entries beyond it come from a symlink.
  int absent_depth_ = 0;
  int symlink_count_ = 0;
  ResolvedPath result_;
};

// Returns the flags of an open, and O_CREAT | O_EXCL for a call that only creates.
std::uint64_t read_flags(int task_id, const Registers& registers, const WriteCall& call) {
  if (call.flags_index >= 0) return get_syscall_arguments(registers).at(call.flags_index);
  switch (call.number) {
    case SYS_openat2: {
      const open_how how = read_task_value<open_how>(task_id, registers.rdx).value_or(open_how{});
      return (how.resolve & (RESOLVE_BENEATH | RESOLVE_IN_ROOT)) != 0 ? 0 : how.flags;
    }
    case SYS_creat:
    case SYS_truncate:
      return O_WRONLY;
    case SYS_rename:
    case SYS_renameat:
    case SYS_renameat2:
      return O_WRONLY | O_NOFOLLOW;
    default:
      return O_CREAT | O_EXCL;
  }
}

}  // namespace

std::optional<ResolvedPath> resolve_path_argument(int task_id, const Registers& registers,
                                                  int directory_index, int path_index,
                                                  bool follows_last_symlink) {
  const auto arguments = get_syscall_arguments(registers);
  std::string argument = read_task_string(task_id, arguments.at(path_index), PATH_MAX);
  if (argument.empty() || argument.size() == PATH_MAX) return std::nullopt;
  return PathWalk(task_id, follows_last_symlink)
      .resolve_path(
          directory_index < 0 ? AT_FDCWD : static_cast<int>(arguments.at(directory_index)),
          std::move(argument));
}

const WriteCall* find_write_call(int task_id, const Registers& registers) {
  const WriteCall* const call =
      std::ranges::find(kWriteCalls, static_cast<int>(registers.orig_rax), &WriteCall::number);
  if (call == std::end(kWriteCalls)) return nullptr;
  const std::uint64_t flags = read_flags(task_id, registers, *call);
  // O_TMPFILE includes O_DIRECTORY, and gives the file no name.
  return (flags & kWriteFlags) == 0 || (flags & (O_PATH | O_DIRECTORY)) != 0 ? nullptr : call;
}

std::optional<ResolvedPath> resolve_written_path(int task_id, const Registers& registers) {
  const WriteCall* const call = find_write_call(task_id, registers);
  if (call == nullptr) return std::nullopt;
  const std::uint64_t flags = read_flags(task_id, registers, *call);
  const bool is_exclusive = (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  std::optional<ResolvedPath> file =
      resolve_path_argument(task_id, registers, call->directory_index, call->path_index,
                            !is_exclusive && (flags & O_NOFOLLOW) == 0);
  if (!file || (is_exclusive && file->mode != 0 && file->absent_directory.empty()) ||
      S_ISCHR(file->mode) || is_below_directory(file->path, "/proc/self") ||
      is_below_directory(file->path, "/proc/thread-self"))
    return std::nullopt;
  return file;
}

std::optional<int> find_mapped_code(const Registers& registers) {
  if (registers.orig_rax != SYS_mmap || (registers.rdx & PROT_EXEC) == 0 ||
      (registers.r10 & MAP_ANONYMOUS) != 0)
    return std::nullopt;
  return static_cast<int>(registers.r8);
}

std::string remove_shadow_directory(std::string path) {
  if (path.size() > kShadowDirectory.size() && is_below_directory(path, kShadowDirectory))
    path.erase(0, kShadowDirectory.size());
  return path;
}

}  // namespace tocsin
