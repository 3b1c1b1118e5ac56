#pragma once

#include "platform/windows/win32.h"

namespace tocsin {

// Wine opens a standard stream in one direction, even if it is a socket.
[[nodiscard]] inline HANDLE open_duplex_stream(int linux_descriptor) {
  HANDLE stream = nullptr;
  find_system_function<LONG(int, unsigned, unsigned, HANDLE*)>(
      L"ntdll", "wine_server_fd_to_handle")(linux_descriptor,
                                            GENERIC_READ | GENERIC_WRITE | SYNCHRONIZE, 0, &stream);
  return stream;
}

}  // namespace tocsin
