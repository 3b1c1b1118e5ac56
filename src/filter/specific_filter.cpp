#include "filter/specific_filter.h"

#include <algorithm>
#include <numeric>

namespace tocsin {
namespace {

std::vector<std::uint32_t> list_message_lengths(const Session& session) {
  std::vector<std::uint32_t> lengths;
  lengths.reserve(session.size());
  for (const Bytes& message : session) lengths.push_back(message.size());
  return lengths;
}

}  // namespace

Bytes concatenate_messages(const Session& session) {
  return std::accumulate(session.begin(), session.end(), Bytes());
}

SpecificFilter SpecificFilter::make_exact(const Session& session) {
  return {list_message_lengths(session), concatenate_messages(session)};
}

Result<> SpecificFilter::validate_invariants() const {
  if (message_lengths.empty() || message_lengths.size() > kMaxSessionMessageCount) {
    return make_error("filter has message_count={}, expected 1 to {}", message_lengths.size(),
                      kMaxSessionMessageCount);
  }
  const std::uint64_t total_length =
      std::accumulate(message_lengths.begin(), message_lengths.end(), std::uint64_t{0});
  if (total_length != example.size() || total_length > kMaxSessionBytes) {
    return make_error(
        "filter has total_length={} and example_bytes={}, expected equal values <= {}",
        total_length, example.size(), kMaxSessionBytes);
  }
  std::uint64_t previous_end = 0;
  for (const ByteRun& run : runs) {
    const std::uint64_t end = std::uint64_t{run.offset} + run.length;
    if (run.offset < previous_end || run.length == 0 || end > total_length) {
      return make_error("filter run offset={} length={} is empty, overlaps or is out of range",
                        run.offset, run.length);
    }
    previous_end = end;
  }
  for (const ExpressionId root : residual ? residual->roots : std::vector<ExpressionId>()) {
    if (root >= residual->expressions.size() || residual->expressions.get_width(root) != 1) {
      return make_error("filter condition root={} is not a 1-bit node", root);
    }
  }
  if (!matches_bytes(example)) return make_error("filter does not match its own example");
  return {};
}

ByteSet SpecificFilter::get_byte_values(std::size_t offset) const {
  const auto run = std::partition_point(runs.begin(), runs.end(), [&](const ByteRun& candidate) {
    return candidate.offset + candidate.length <= offset;
  });
  if (run != runs.end() && run->offset <= offset) return run->values;
  return ByteSet::make_single(example[offset]);
}

bool SpecificFilter::matches_bytes(ByteView session_bytes) const {
  if (session_bytes.size() != example.size()) return false;
  const auto is_literal_equal = [&](std::size_t begin, std::size_t end) {
    return session_bytes.substr(begin, end - begin) == ByteView(example).substr(begin, end - begin);
  };
  std::size_t offset = 0;
  for (const ByteRun& run : runs) {
    if (!is_literal_equal(offset, run.offset)) return false;
    for (offset = run.offset; offset < run.offset + run.length; ++offset) {
      if (!run.values.contains(session_bytes[offset])) return false;
    }
  }
  if (!is_literal_equal(offset, example.size())) return false;
  if (!residual) return true;
  std::vector<std::uint64_t> values;
  residual->expressions.evaluate_all(session_bytes, values);
  return std::all_of(residual->roots.begin(), residual->roots.end(),
                     [&](ExpressionId root) { return values[root] == 1; });
}

bool SpecificFilter::matches_session(const Session& session) const {
  return list_message_lengths(session) == message_lengths &&
         matches_bytes(concatenate_messages(session));
}

}  // namespace tocsin
