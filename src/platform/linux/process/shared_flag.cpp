#include "platform/shared_flag.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kFlagBytes = 1;
// F_SEAL_FUTURE_WRITE leaves the creator's mapping writable.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL;

}  // namespace

SharedFlag::~SharedFlag() { munmap(value_, kFlagBytes); }

Result<std::shared_ptr<SharedFlag>> SharedFlag::map_file(FileDescriptor descriptor,
                                                         int protection) {
  void* mapping = mmap(nullptr, kFlagBytes, protection, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) return make_system_error("cannot map a shared flag");
  return std::shared_ptr<SharedFlag>(new SharedFlag(std::move(descriptor), mapping));
}

Result<std::shared_ptr<SharedFlag>> SharedFlag::create() {
  FileDescriptor file(memfd_create("tocsin-flag", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid()) return make_system_error("cannot create a shared flag");
  TOCSIN_RETURN_IF_ERROR(write_all(file.get(), "\1"));
  TOCSIN_ASSIGN_OR_RETURN(flag, map_file(std::move(file), PROT_READ | PROT_WRITE));
  if (fcntl(flag->descriptor_->get(), F_ADD_SEALS, kSeals) != 0)
    return make_system_error("cannot seal a shared flag");
  return flag;
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open(FileDescriptor descriptor) {
  const int seals = fcntl(descriptor.get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals ||
      read_file_metadata(descriptor.get()).size_bytes != kFlagBytes) {
    return make_error("descriptor={} is not a sealed file of size_bytes={}", descriptor.get(),
                      kFlagBytes);
  }
  return open_trusted(std::move(descriptor));
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open_trusted(FileDescriptor descriptor) {
  return map_file(std::move(descriptor), PROT_READ);
}

}  // namespace tocsin
