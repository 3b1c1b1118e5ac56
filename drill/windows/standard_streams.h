#pragma once

#include "platform/windows/win32.h"

namespace tocsin {

// Wine opens a standard stream in one direction, even if it is a socket.
[[nodiscard]] inline HANDLE open_duplex_stream(DWORD stream_id) {
  HANDLE stream = nullptr;
  DuplicateHandle(GetCurrentProcess(), GetStdHandle(stream_id), GetCurrentProcess(), &stream,
                  GENERIC_READ | GENERIC_WRITE | SYNCHRONIZE, FALSE, 0);
  return stream;
}

}  // namespace tocsin
