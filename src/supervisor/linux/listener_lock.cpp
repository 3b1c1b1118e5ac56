#include "supervisor/linux/listener_lock.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "supervisor/linux/unit_control_group.h"

namespace tocsin {
namespace {

// Returns the holder's process ID for F_GETLK, or 0.
int apply_lock_command(int descriptor, int command, short type, int offset) {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  fcntl(descriptor, command, &range);
  return range.l_pid;
}

}  // namespace

ListenerLock::ListenerLock()
    : directory_(open(find_control_group_directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
}

void ListenerLock::acquire() const {
  apply_lock_command(directory_.get(), F_SETLK, F_RDLCK, getpid());
}

void ListenerLock::release() const {
  apply_lock_command(directory_.get(), F_SETLK, F_UNLCK, getpid());
}

bool ListenerLock::has_other_holder() const {
  return std::ranges::any_of(list_unit_processes(), [this](int process_id) {
    return process_id != 0 &&
           apply_lock_command(directory_.get(), F_GETLK, F_WRLCK, process_id) == process_id;
  });
}

}  // namespace tocsin
