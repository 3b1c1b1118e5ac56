#include "platform/shared_flag.h"

#include "platform/windows/win32.h"

namespace tocsin {

SharedFlag::~SharedFlag() { UnmapViewOfFile(value_); }

Result<std::shared_ptr<SharedFlag>> SharedFlag::map_file(FileDescriptor descriptor,
                                                         int protection) {
  void* mapping = MapViewOfFile(to_handle(descriptor), protection, 0, 0, 1);
  // The view keeps its access, and the handle that others receive can only read.
  HANDLE read_only_handle = nullptr;
  if (mapping == nullptr ||
      !DuplicateHandle(GetCurrentProcess(), to_handle(descriptor), GetCurrentProcess(),
                       &read_only_handle, FILE_MAP_READ, FALSE, 0)) {
    return make_win32_error("cannot map a shared flag");
  }
  return std::shared_ptr<SharedFlag>(new SharedFlag(adopt_handle(read_only_handle), mapping));
}

Result<std::shared_ptr<SharedFlag>> SharedFlag::create() {
  FileDescriptor section = adopt_handle(
      CreateFileMappingW(INVALID_HANDLE_VALUE, nullptr, PAGE_READWRITE, 0, 1, nullptr));
  TOCSIN_ASSIGN_OR_RETURN(flag, map_file(std::move(section), FILE_MAP_WRITE));
  flag->value_->store(1);
  return flag;
}

// A section cannot shrink, so it needs no seal.
Result<std::shared_ptr<const SharedFlag>> SharedFlag::open(FileDescriptor descriptor) {
  return open_trusted(std::move(descriptor));
}

Result<std::shared_ptr<const SharedFlag>> SharedFlag::open_trusted(FileDescriptor descriptor) {
  return map_file(std::move(descriptor), FILE_MAP_READ);
}

}  // namespace tocsin
