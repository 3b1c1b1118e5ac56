#pragma once

#include "platform/windows/win32.h"

// The poll request of AFD, the driver under Winsock.
namespace tocsin {

inline constexpr DWORD kAfdPollControlCode = 0x12024;

inline constexpr ULONG kReceiveEvent = 0x1;
inline constexpr ULONG kUrgentEvent = 0x2;
inline constexpr ULONG kSendEvent = 0x4;
inline constexpr ULONG kDisconnectEvent = 0x8;
inline constexpr ULONG kAbortEvent = 0x10;
inline constexpr ULONG kLocalCloseEvent = 0x20;
inline constexpr ULONG kAcceptEvent = 0x80;
inline constexpr ULONG kConnectFailureEvent = 0x100;

// AFD_POLL_INFO with one entry.
struct PollRequest {
  std::int64_t timeout = INT64_MAX;
  ULONG socket_count = 1;
  ULONG is_exclusive = 0;
  SOCKET socket = INVALID_SOCKET;
  ULONG events = 0;
  LONG status = 0;
};

[[nodiscard]] inline FileDescriptor open_socket_driver(DWORD flags) {
  return adopt_handle(CreateFileW(LR"(\\.\GLOBALROOT\Device\Afd\Tocsin)", SYNCHRONIZE,
                                  FILE_SHARE_READ | FILE_SHARE_WRITE, nullptr, OPEN_EXISTING, flags,
                                  nullptr));
}

// Invalid unless `handle` is open in `process`.
[[nodiscard]] inline FileDescriptor duplicate_remote_handle(HANDLE process, std::uintptr_t handle) {
  HANDLE copy = nullptr;
  DuplicateHandle(process, reinterpret_cast<HANDLE>(handle), GetCurrentProcess(), &copy, 0, FALSE,
                  DUPLICATE_SAME_ACCESS);
  return adopt_handle(copy);
}

// Returns the input events, or 0 unless `handle` is a socket. `driver` must be synchronous.
[[nodiscard]] inline ULONG poll_socket(const FileDescriptor& driver, const FileDescriptor& handle) {
  PollRequest request{.timeout = 0,
                      .socket = static_cast<SOCKET>(handle.get()),
                      .events = kReceiveEvent | kAcceptEvent | kDisconnectEvent};
  DWORD length = 0;
  return DeviceIoControl(to_handle(driver), kAfdPollControlCode, &request, sizeof(request),
                         &request, sizeof(request), &length, nullptr) &&
                 request.socket_count == 1
             ? request.events
             : 0;
}

}  // namespace tocsin
