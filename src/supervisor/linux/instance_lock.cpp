#include "supervisor/linux/instance_lock.h"

#include <fcntl.h>

#include <optional>

#include "platform/random.h"

namespace tocsin {
namespace {

constexpr off_t kOffsetCount = off_t{1} << 62;

FileDescriptor open_directory(const Path& directory) {
  return FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

bool is_resource_shortage() { return errno == EMFILE || errno == ENFILE || errno == ENOMEM; }

void set_lock(int descriptor, short type, off_t offset, off_t length) {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = length};
  fcntl(descriptor, F_OFD_SETLK, &range);
}

// Returns the offset of any one lock in [start, end).
std::optional<off_t> find_lock(int descriptor, off_t start, off_t end) {
  struct flock range = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = end - start};
  if (start >= end || fcntl(descriptor, F_OFD_GETLK, &range) != 0 || range.l_type == F_UNLCK ||
      range.l_len != 1) {
    return std::nullopt;
  }
  return range.l_start;
}

bool has_unpaired_lock(int descriptor, off_t start, off_t end) {
  const std::optional<off_t> offset = find_lock(descriptor, start, end);
  if (!offset) return false;
  const off_t pair_offset = *offset - *offset % 2;
  return !find_lock(descriptor, pair_offset + 1, pair_offset + 2) ||
         has_unpaired_lock(descriptor, start, pair_offset) ||
         has_unpaired_lock(descriptor, pair_offset + 2, end);
}

}  // namespace

Result<std::unique_ptr<InstanceLock>> InstanceLock::acquire(const Path& directory) {
  std::unique_ptr<InstanceLock> lock(new InstanceLock());
  off_t offset = static_cast<off_t>(generate_random_uint64() % (kOffsetCount / 2)) * 2 + 1;
  for (FileDescriptor* holder : {&lock->monitor_lock_, &lock->supervisor_lock_}) {
    *holder = open_directory(directory);
    if (!holder->is_valid() && is_resource_shortage())
      return make_system_error("cannot open directory={}", directory.native());
    set_lock(holder->get(), F_RDLCK, offset--, 1);
  }
  return lock;
}

// Closing is not enough: a child that has not called execve yet shares the descriptor.
InstanceLock::~InstanceLock() { set_lock(monitor_lock_.get(), F_UNLCK, 0, kOffsetCount); }

bool has_stopping_supervisor(const Path& directory) {
  const FileDescriptor descriptor = open_directory(directory);
  return descriptor.is_valid() ? has_unpaired_lock(descriptor.get(), 0, kOffsetCount)
                               : is_resource_shortage();
}

}  // namespace tocsin
