#include "platform/file_descriptor.h"

#include "platform/windows/win32.h"

namespace tocsin {

void FileDescriptor::reset(int descriptor) {
  // A destructor can run between a failed call and make_win32_error.
  const DWORD last_error = GetLastError();
  if (is_valid() && closesocket(descriptor_) != 0 && WSAGetLastError() == WSAENOTSOCK)
    CloseHandle(to_handle(descriptor_));
  descriptor_ = descriptor;
  SetLastError(last_error);
}

// Windows has no soft limit.
void raise_descriptor_limit() {}

}  // namespace tocsin
