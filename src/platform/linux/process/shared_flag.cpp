#include "platform/shared_flag.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

// F_SEAL_FUTURE_WRITE leaves the creator's mapping writable.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL;

// See set_robust_list(2).
robust_list_head exit_list_head;
robust_list exit_list_entry{&exit_list_head.list};
std::atomic<const SharedFlag*> exit_flag = nullptr;

}  // namespace

SharedFlag::~SharedFlag() {
  if (exit_flag == this) {
    exit_flag = nullptr;
    exit_list_head.list.next = &exit_list_head.list;
  }
  munmap(value_, kFlagBytes);
}

// The kernel replaces the thread's ID in a robust futex with FUTEX_OWNER_DIED.
void SharedFlag::set_until_exit() {
  exit_flag = this;
  exit_list_head.list.next = &exit_list_entry;
  exit_list_head.futex_offset =
      reinterpret_cast<std::intptr_t>(value_) - reinterpret_cast<std::intptr_t>(&exit_list_entry);
  syscall(SYS_set_robust_list, &exit_list_head, sizeof(exit_list_head));
  value_->store(getpid());
}

Result<std::shared_ptr<SharedFlag>> SharedFlag::map_file(FileDescriptor descriptor,
                                                         int protection) {
  void* mapping = mmap(nullptr, kFlagBytes, protection, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) return make_system_error("cannot map a shared flag");
  return std::shared_ptr<SharedFlag>(new SharedFlag(std::move(descriptor), mapping));
}

Result<std::shared_ptr<SharedFlag>> SharedFlag::create() {
  FileDescriptor file(memfd_create("tocsin-flag", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid()) return make_system_error("cannot create a shared flag");
  // Version 0.4.0 requires a size of one byte. Mappings share the whole page; see BUGS in mmap(2).
  TOCSIN_RETURN_IF_ERROR(write_all(file.get(), "\1"));
  TOCSIN_ASSIGN_OR_RETURN(flag, map_file(std::move(file), PROT_READ | PROT_WRITE));
  if (fcntl(flag->descriptor_->get(), F_ADD_SEALS, kSeals) != 0)
    return make_system_error("cannot seal a shared flag");
  return flag;
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open(FileDescriptor descriptor) {
  const int seals = fcntl(descriptor.get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals ||
      read_file_metadata(descriptor.get()).size_bytes == 0) {
    return make_error("descriptor={} is an empty or unsealed file", descriptor.get());
  }
  return open_trusted(std::move(descriptor));
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open_trusted(FileDescriptor descriptor) {
  return map_file(std::move(descriptor), PROT_READ);
}

}  // namespace tocsin
