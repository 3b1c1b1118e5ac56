// GCC 12.2 converts a std::filesystem::path to UTF-8, but constructs one with mbrtowc, for which
// msvcrt has no UTF-8 locale. Every program is linked with --wrap=mbrtowc.
#include <bit>
#include <cwchar>

#include "platform/windows/win32.h"

// The two halves of a surrogate pair take three bytes and one.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the linker's name.
extern "C" std::size_t __wrap_mbrtowc(wchar_t* output, const char* input, std::size_t max_length,
                                      std::mbstate_t* state) {
  constexpr auto kInvalid = static_cast<std::size_t>(-1);
  constexpr auto kIncomplete = static_cast<std::size_t>(-2);
  if (input == nullptr) return 0;
  if (max_length == 0) return kIncomplete;
  std::size_t length = std::max(1, std::countl_one(static_cast<unsigned char>(*input)));
  if (length > max_length) return kIncomplete;
  std::array<wchar_t, 2> units{static_cast<wchar_t>(state == nullptr ? 0 : *state)};
  if (units[0] == 0 && MultiByteToWideChar(CP_UTF8, MB_ERR_INVALID_CHARS, input,
                                           static_cast<int>(length), units.data(), 2) == 0) {
    return kInvalid;
  }
  if (units[1] != 0) --length;
  if (state != nullptr) *state = units[1];
  if (output != nullptr) *output = units[0];
  return units[0] == 0 ? 0 : length;
}
