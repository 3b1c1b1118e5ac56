#include "common/time.h"

#include <array>
#include <charconv>
#include <utility>

#include "common/bytes.h"

namespace tocsin {

Result<Duration> parse_duration(std::string_view text) {
  using namespace std::chrono_literals;
  constexpr std::array<std::pair<std::string_view, Duration>, 6> kUnits{
      {{"us", 1us}, {"ms", 1ms}, {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}}};
  constexpr std::chrono::days kMaxDuration{3650};

  double count = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, count, std::chars_format::fixed);
  for (const auto& [suffix, unit] : kUnits) {
    if (parsed.ec != std::errc() || !(count >= 0) || std::string_view(parsed.ptr, end) != suffix) {
      continue;
    }
    if (count * unit > kMaxDuration) {
      return make_error("duration=\"{}\" exceeds {}d", escape_bytes(text), kMaxDuration.count());
    }
    return std::chrono::round<Duration>(count * unit);
  }
  return make_error("duration=\"{}\" is not a number followed by us, ms, s, m, h or d",
                    escape_bytes(text));
}

}  // namespace tocsin
