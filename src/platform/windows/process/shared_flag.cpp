#include "platform/shared_flag.h"

#include "platform/receive_queue_table.h"
#include "platform/windows/win32.h"

namespace tocsin {
namespace {

struct SharedMemory {
  std::atomic<std::uint32_t> value;
  ReceiveQueueTable queue_table;
};

}  // namespace

SharedFlag::~SharedFlag() { UnmapViewOfFile(value_); }

Result<std::shared_ptr<SharedFlag>> SharedFlag::map_file(FileDescriptor descriptor,
                                                         int protection) {
  void* mapping = MapViewOfFile(to_handle(descriptor), protection, 0, 0, sizeof(SharedMemory));
  if (mapping == nullptr) return make_win32_error("cannot map a shared flag");
  std::shared_ptr<SharedFlag> flag(new SharedFlag(std::move(descriptor), mapping));
  flag->queue_table_ = &static_cast<SharedMemory*>(mapping)->queue_table;
  return flag;
}

Result<std::shared_ptr<SharedFlag>> SharedFlag::create() {
  FileDescriptor section = adopt_handle(CreateFileMappingW(
      INVALID_HANDLE_VALUE, nullptr, PAGE_READWRITE, 0, sizeof(SharedMemory), nullptr));
  TOCSIN_ASSIGN_OR_RETURN(flag, map_file(std::move(section), FILE_MAP_WRITE));
  flag->value_->store(1);
  return flag;
}

// A section cannot shrink, so it needs no seal.
Result<std::shared_ptr<const SharedFlag>> SharedFlag::open(FileDescriptor descriptor) {
  return open_trusted(std::move(descriptor));
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open_trusted(FileDescriptor descriptor) {
  return map_file(std::move(descriptor), FILE_MAP_WRITE);
}

}  // namespace tocsin
