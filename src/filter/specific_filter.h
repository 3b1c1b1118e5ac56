#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/session.h"
#include "filter/byte_set.h"
#include "filter/expression.h"

namespace tocsin {

// These limits bound a filter's size and the cost of one match.
inline constexpr std::size_t kMaxFilterRunCount = 1024;
inline constexpr std::size_t kMaxFilterNodeCount = 2048;
inline constexpr std::size_t kMaxFilterTableCount = 16;

// Each byte in [offset, offset + length) of the concatenated session is one of `values`.
struct ByteRun {
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  ByteSet values;
};

// 1-bit expressions that must all be 1: the conditions that relate several bytes.
struct ResidualConditions {
  ExpressionPool expressions;
  std::vector<ExpressionId> roots;
};

// A condition that only sessions which commit a violation satisfy. A session matches if it has
// exactly message_lengths, each byte inside a run is in that run's set, every other byte equals
// that of `example`, and the residual conditions hold.
struct SpecificFilter {
  std::vector<std::uint32_t> message_lengths;
  Bytes example;              // The concatenated session that the filter was derived from.
  std::vector<ByteRun> runs;  // Disjoint, in ascending order.
  std::shared_ptr<const ResidualConditions> residual;  // Null if there are none.

  // Returns the filter that matches only `session`.
  [[nodiscard]] static SpecificFilter make_exact(const Session& session);

  // Checks the invariants above, the limits, and that the example matches.
  [[nodiscard]] Result<> validate_invariants() const;
  [[nodiscard]] ByteSet get_byte_values(std::size_t offset) const;
  // Ignores message boundaries.
  [[nodiscard]] bool matches_bytes(ByteView session_bytes) const;
  [[nodiscard]] bool matches_session(const Session& session) const;
};

[[nodiscard]] Bytes concatenate_messages(const Session& session);

}  // namespace tocsin
