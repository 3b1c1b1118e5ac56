#include "platform/windows/win32.h"

#include <algorithm>
#include <array>

namespace tocsin {

std::wstring to_utf16(std::string_view text) {
  std::wstring result(text.size(), L'\0');
  result.resize(MultiByteToWideChar(CP_UTF8, 0, text.data(), static_cast<int>(text.size()),
                                    result.data(), static_cast<int>(result.size())));
  return result;
}

std::string to_utf8(std::wstring_view text) {
  std::string result(3 * text.size(), '\0');
  result.resize(WideCharToMultiByte(CP_UTF8, 0, text.data(), static_cast<int>(text.size()),
                                    result.data(), static_cast<int>(result.size()), nullptr,
                                    nullptr));
  return result;
}

DWORD to_timeout_ms(Duration timeout) {
  if (timeout >= std::chrono::milliseconds(INT32_MAX)) return INFINITE;
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration::zero())).count();
}

std::string describe_win32_error(DWORD code) {
  std::array<wchar_t, 512> buffer{};
  const std::wstring_view text(
      buffer.data(), FormatMessageW(FORMAT_MESSAGE_FROM_SYSTEM | FORMAT_MESSAGE_IGNORE_INSERTS,
                                    nullptr, code, 0, buffer.data(), buffer.size(), nullptr));
  if (text.empty()) return fmt::format("error {}", code);
  return fmt::format("{} (error {})", to_utf8(text.substr(0, text.find_last_not_of(L".\r\n ") + 1)),
                     code);
}

}  // namespace tocsin
