#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tocsin {

inline constexpr std::uint64_t kPageSize = 4096;
// Linux maps nothing above this unless a process asks for it.
inline constexpr std::uint64_t kMappableEnd = (std::uint64_t{1} << 47) - kPageSize;
using PageBytes = std::array<std::uint8_t, kPageSize>;

[[nodiscard]] constexpr std::uint64_t round_up_to_page(std::uint64_t size) {
  return (size + kPageSize - 1) & -kPageSize;
}

// Calls visit(start, length) for each part of the range that lies in one page. Returns false as
// soon as it does.
template <typename Visitor>
bool visit_page_parts(std::uint64_t address, std::uint64_t size, Visitor visit) {
  while (size > 0) {
    const std::uint64_t length = std::min(size, kPageSize - address % kPageSize);
    if (!visit(address, length)) return false;
    address += length;
    size -= length;
  }
  return true;
}

}  // namespace tocsin
