#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/session.h"
#include "execution_filter/execution_filter.h"
#include "filter/specific_filter.h"

namespace tocsin {

inline constexpr std::size_t kMaxEncodedFilterBytes = std::size_t{3} << 19;
inline constexpr std::size_t kMaxFilterTextBytes = 512;

// Whether clients can reach a proven bug. The values are stored.
enum class Reachability : std::uint8_t {
  Untested,   // The filter is from version 0.5.0 or earlier, and acts like Confirmed.
  Confirmed,  // The proof needed no substitute, or the live service has shown the bug.
  Contained,  // Only the execution filter acts. No input is blocked or screened for this bug.
  Refuted,    // It was Untested, and its alert has been refuted since.
};

// What one host derived from one verified alert. While a service has any filter, input that
// matches a specific filter is blocked, and all other input is screened.
struct Filter {
  ViolationType type = ViolationType::ExecutionControl;
  std::string code_location;  // The faulting instruction, such as "server+0x1234". Printable ASCII.
  std::string write_location;  // The first corrupting write; empty if unknown. Printable ASCII.
  std::optional<SpecificFilter> specific;  // Empty: the filter only screens.
  // False if the traced path also depends on time, randomness or the end of the input. Then
  // `specific` only describes the alert, and a match is screened.
  bool can_block = true;
  ExecutionFilter execution;
  // The violation follows the end of the stream, so screening ends the stream after each frame.
  bool depends_on_end_of_input = false;
  Reachability reachability = Reachability::Untested;
  std::string substitute{};        // For Contained: what the proof depends on. Printable ASCII.
  std::vector<BugId> alias_ids{};  // The IDs that another host or version may give this bug.
};

// Ignores a duplicate, and every ID after the first 16.
void add_alias_id(std::vector<BugId>& alias_ids, const BugId& bug_id);

// The fallback for a binary that cannot be traced: blocks exactly `session`.
[[nodiscard]] Filter make_exact_match_filter(ViolationType type, std::string_view code_location,
                                             const Session& session);
// For a filter of another build: the result blocks no input and does not cover its bug.
[[nodiscard]] Filter demote_to_screening(Filter filter);

// The encoding is versioned. decode_filter accepts untrusted bytes and checks every invariant.
[[nodiscard]] Bytes encode_filter(const Filter& filter);
[[nodiscard]] Result<Filter> decode_filter(ByteView encoding);

// Returns the faulting location and the condition, as a bounded number of lines of printable ASCII.
[[nodiscard]] std::string describe_filter(const Filter& filter);

}  // namespace tocsin
