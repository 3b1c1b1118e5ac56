#include "filter/loop_pattern.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace tocsin {

bool LoopPattern::is_compatible(const PathElement& element) const {
  // One byte does not show that the loop continues after it, so it must occur in a longer element.
  if (element.length == 1) {
    return std::count(single_byte_tokens_.begin(), single_byte_tokens_.end(),
                      element.tokens[0][0]) > 0;
  }
  if (!has_repeated_ && !single_byte_tokens_.empty() &&
      std::count(element.tokens.begin(), element.tokens.end(), Token{single_byte_tokens_[0]}) ==
          0) {
    return false;
  }
  for (const Token& token : element.tokens) {
    for (const ByteSet& known : single_byte_tokens_) {
      if (!(known & token[0]).empty() && (token.size() > 1 || known != token[0])) return false;
    }
  }
  return true;
}

void LoopPattern::add_tokens(const PathElement& element) {
  has_repeated_ |= element.length > 1;
  has_related_bytes_ |= element.has_related_bytes;
  for (const Token& token : element.tokens) {
    if (token.size() == 1) {
      add_single_byte_token(token[0]);
    } else {
      add_multiple_byte_token(token);
    }
  }
}

void LoopPattern::add_single_byte_token(const ByteSet& values) {
  const std::uint8_t role = is_literal(values) ? kFirstCounter + used_counter_count_ : kData;
  bool is_new = false;
  for (std::size_t value = 0; value < kByteValueCount; ++value) {
    if (!values.contains(value) || byte_roles_[value] != kNoToken) continue;
    byte_roles_[value] = role;
    is_new = true;
  }
  if (!is_new) return;
  if (is_literal(values) && used_counter_count_ + 1U < kLiteralCounterCount) ++used_counter_count_;
  accepts_any_byte_ = single_byte_tokens_.empty() && values.size() == kByteValueCount;
  single_byte_tokens_.push_back(values);
}

void LoopPattern::add_multiple_byte_token(const Token& token) {
  for (Token& known : multiple_byte_tokens_) {
    if (known.size() != token.size()) continue;
    if (std::equal(known.begin(), known.end(), token.begin(),
                   std::mem_fn(&ByteSet::contains_all))) {
      return;
    }
    // The union of two tokens that differ in one byte holds no new combination.
    const int difference_count = std::inner_product(known.begin(), known.end(), token.begin(), 0,
                                                    std::plus(), std::not_equal_to());
    if (has_related_bytes_ && difference_count > 1) continue;
    std::transform(known.begin(), known.end(), token.begin(), known.begin(), std::bit_or());
    return;
  }
  if (multiple_byte_tokens_.size() < kMaxTokenCount) multiple_byte_tokens_.push_back(token);
}

std::size_t LoopPattern::match_multiple_byte_token(ByteView input) const {
  for (const Token& token : multiple_byte_tokens_) {
    if (token.size() <= input.size() &&
        std::equal(token.begin(), token.end(), input.begin(), std::mem_fn(&ByteSet::contains))) {
      return token.size();
    }
  }
  return 0;
}

LoopFeatures LoopPattern::scan_tokens(ByteView input) const {
  if (accepts_any_byte_) return {input.size(), input.size()};
  LoopFeatures features{};
  std::size_t offset = 0;
  std::size_t continuation_count = 0;
  std::size_t literal_run_begin = 0;
  std::size_t literal_run_end = 0;
  while (offset < input.size()) {
    const std::uint8_t role = byte_roles_[static_cast<std::uint8_t>(input[offset])];
    if (role == kData) [[likely]] {
      ++offset;
    } else if (const std::size_t length = match_multiple_byte_token(input.substr(offset))) {
      offset += length;
      continuation_count += length - 1;
    } else if (role != kNoToken) {
      if (literal_run_end != offset) literal_run_begin = offset;
      literal_run_end = ++offset;
      features.back() = std::max<Feature>(features.back(), literal_run_end - literal_run_begin);
      ++features[2 + role - kFirstCounter];
    } else {
      break;
    }
  }
  features[0] = offset;
  features[1] = offset - continuation_count;
  return features;
}

std::size_t LoopPattern::count_allocated_bytes() const {
  std::size_t set_count = single_byte_tokens_.size();
  for (const Token& token : multiple_byte_tokens_) set_count += token.size() + 1;
  return sizeof(LoopPattern) + set_count * sizeof(ByteSet);
}

}  // namespace tocsin
