#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "filter/byte_set.h"
#include "filter/expression.h"

namespace tocsin {

struct ByteRestriction {
  std::size_t offset = 0;
  ByteSet values;
};

// An expression in which each of a few adjacent input bytes sets its own bits: a word of text, or a
// character that is decoded from hexadecimal or base64 digits. It turns a condition on the
// expression into sufficient conditions on the bytes.
class RelatedBytes {
 public:
  // Returns std::nullopt for any other expression. Modifies `input` only during the call.
  [[nodiscard]] static std::optional<RelatedBytes> analyse_expression(const ExpressionPool& pool,
                                                                      ExpressionId id,
                                                                      Bytes& input);

  // Both return one restriction per byte, each of which the traced input satisfies.
  // Requires that the traced value is not `excluded`.
  [[nodiscard]] std::vector<ByteRestriction> exclude_value(std::uint64_t excluded) const;
  // Requires that the traced value is allowed.
  [[nodiscard]] std::vector<ByteRestriction> restrict_value(
      const std::function<bool(std::uint64_t)>& is_allowed) const;

 private:
  struct Lane {
    std::size_t offset = 0;
    std::uint64_t mask = 0;  // The bits that this byte can change.
    // For each value of the byte, the bits of the traced value that it inverts.
    std::array<std::uint64_t, kByteValueCount> changes{};
  };

  std::uint64_t traced_value_ = 0;
  std::vector<Lane> lanes_;
};

}  // namespace tocsin
