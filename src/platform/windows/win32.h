#pragma once

#include <winsock2.h>

#include <memory>
#include <string>

#include "common/result.h"
#include "common/time.h"
#include "platform/file_descriptor.h"

// Conversions between the project's types and those of Win32. A descriptor is a kernel handle or a
// socket; only 32 bits of either are significant. Text is UTF-8.
namespace tocsin {

[[nodiscard]] inline HANDLE to_handle(int descriptor) { return LongToHandle(descriptor); }
[[nodiscard]] inline HANDLE to_handle(const FileDescriptor& descriptor) {
  return to_handle(descriptor.get());
}
[[nodiscard]] inline FileDescriptor adopt_handle(HANDLE handle) {
  return FileDescriptor(handle == nullptr ? -1 : HandleToLong(handle));
}

[[nodiscard]] std::wstring to_utf16(std::string_view text);
[[nodiscard]] std::string to_utf8(std::wstring_view text);

// Rounds up. A timeout that does not fit becomes INFINITE.
[[nodiscard]] DWORD to_timeout_ms(Duration timeout);

[[nodiscard]] std::string describe_win32_error(DWORD code);

// Like make_error, followed by the description of GetLastError, which Winsock also sets.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_win32_error(fmt::format_string<Arguments...> format,
                                                     Arguments&&... arguments) {
  const DWORD code = GetLastError();
  return make_error("{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...),
                    describe_win32_error(code));
}

struct LocalMemoryDeleter {
  void operator()(void* memory) const { LocalFree(memory); }
};
template <typename Value>
using LocalMemory = std::unique_ptr<Value, LocalMemoryDeleter>;

// Returns null if this version of Windows lacks the system library or the function.
template <typename Function>
[[nodiscard]] Function* find_system_function(const wchar_t* library_name, const char* name) {
  const HMODULE library = LoadLibraryExW(library_name, nullptr, LOAD_LIBRARY_SEARCH_SYSTEM32);
  if (library == nullptr) return nullptr;
  return reinterpret_cast<Function*>(reinterpret_cast<void*>(GetProcAddress(library, name)));
}

}  // namespace tocsin
