#include "filter/request_template.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "filter/hash.h"

namespace tocsin {
namespace {

// Any d + 1 points fit a linear function of d features, so further points must agree with it.
constexpr std::size_t kMinConfirmationCount = 2;
constexpr std::size_t kMaxExampleHashCount = 64;
constexpr std::size_t kFeaturesPerSink = 2;

using Precision = ValueRange::Precision;

bool is_binary_number(ElementType type) {
  return type == ElementType::BigEndianNumber || type == ElementType::LittleEndianNumber;
}

std::uint64_t hash_element_shape(const PathElement& element, ByteView bytes) {
  const std::uint64_t hash =
      hash_values(element.label, element.type, element.has_bit_tests, element.margins.size());
  if (element.type == ElementType::Byte) {
    return hash_values(hash, element.tokens[0][0].compute_hash());
  }
  if (!is_binary_number(element.type)) return hash;
  // The service may treat the number as signed, so an interval must not span both signs.
  return hash_values(hash, element.length,
                     parse_number(element.type, bytes) >> (8 * element.length - 1));
}

// Removes and returns the first `length` bytes of `input`.
ByteView take_bytes(ByteView& input, std::size_t length) {
  const ByteView taken = input.substr(0, length);
  input.remove_prefix(length);
  return taken;
}

std::size_t count_leading_digits(ByteView input) {
  input = input.substr(0, kMaxDecimalNumberBytes + 1);
  return std::find_if(input.begin(), input.end(),
                      [](char byte) { return byte < '0' || byte > '9'; }) -
         input.begin();
}

}  // namespace

std::uint64_t hash_request_shape(const RequestExample& example) {
  std::uint64_t hash = example.request.kind_hash;
  for (const PathPattern& pattern : example.request.patterns) {
    ByteView input = example.path.get_request_bytes(pattern.request_index);
    hash = hash_values(hash, pattern.elements.size());
    for (const PathElement& element : pattern.elements) {
      hash = hash_values(hash, hash_element_shape(element, take_bytes(input, element.length)));
    }
  }
  for (const SinkUse& use : example.sink_uses) {
    hash = hash_values(hash, use.slot, use.is_append, use.reaches_target);
  }
  return hash;
}

RequestTemplate::RequestTemplate(const RequestExample& example)
    : sink_uses_(example.sink_uses.begin(), example.sink_uses.end()),
      ranges_(1 + sink_uses_.size(), ValueRange(Precision::Unbounded)) {
  std::vector<std::size_t> ordered_features{0};
  for (const PathPattern& pattern : example.request.patterns) {
    patterns_.emplace_back().reserve(pattern.elements.size());
    const std::size_t first_feature = ranges_.size();
    for (const PathElement& element : pattern.elements) add_element(element, ordered_features);
    if (pattern.elements.empty())
      ranges_.resize(ranges_.size() + 2, ValueRange(Precision::Interval));
    // A request that is only copied has passed its own bounds, and only the sink's bound is left.
    for (std::size_t index = first_feature;
         !pattern.is_examined && uses_sink() && index < ranges_.size(); ++index) {
      ranges_[index] = ValueRange(Precision::Unbounded);
      std::erase(ordered_features, index);
    }
    if (patterns_.size() == 1 && !number_features_.empty() &&
        pattern.elements.back().type == ElementType::Loop) {
      last_loop_feature_ = ranges_.size() - std::tuple_size_v<LoopFeatures>;
    }
  }
  ranges_.resize(ranges_.size() + kFeaturesPerSink * sink_uses_.size() + margin_count_,
                 ValueRange(Precision::Interval));
  if (uses_sink()) order_relations_ = OrderRelations(ordered_features);
}

void RequestTemplate::add_element(const PathElement& traced,
                                  std::vector<std::size_t>& ordered_features) {
  Element& element = patterns_.back().emplace_back(Element{traced.type, traced.length});
  margin_count_ += traced.margins.size();
  if (traced.type == ElementType::Byte) {
    element.values = traced.tokens[0][0];
    element.is_data_byte = !is_literal(element.values);
    return;
  }
  if (traced.type == ElementType::Loop) {
    ranges_.emplace_back(Precision::Length);
    ordered_features.push_back(ranges_.size());
    ranges_.emplace_back(Precision::Interval);
    ranges_.resize(ranges_.size() + kLiteralCounterCount, ValueRange(Precision::Unbounded));
    ranges_.emplace_back(Precision::Interval).add_value(0);
    element.loop_index = loops_.size();
    loops_.emplace_back();
    return;
  }
  if (traced.type == ElementType::DecimalNumber) ranges_.emplace_back(Precision::Interval);
  ordered_features.push_back(ranges_.size());
  element.is_applied = traced.is_applied;
  number_features_.push_back(ranges_.size());
  ranges_.emplace_back(traced.has_bit_tests ? Precision::Bits : Precision::Interval);
}

// The structure is compared too, because the shape hash does not resist deliberate collisions.
bool RequestTemplate::is_compatible(const RequestExample& example) const {
  std::size_t margin_count = 0;
  const auto is_same_element = [&](const Element& element, const PathElement& traced) {
    margin_count += traced.margins.size();
    if (element.type != traced.type) return false;
    if (element.type == ElementType::Loop) return loops_[element.loop_index].is_compatible(traced);
    if (element.type == ElementType::Byte) return element.values == traced.tokens[0][0];
    return element.type == ElementType::DecimalNumber || element.length == traced.length;
  };
  const auto is_same_pattern = [&](const std::vector<Element>& elements,
                                   const PathPattern& traced) {
    return std::equal(elements.begin(), elements.end(), traced.elements.begin(),
                      traced.elements.end(), is_same_element);
  };
  return sink_uses_.size() == example.sink_uses.size() &&
         std::equal(patterns_.begin(), patterns_.end(), example.request.patterns.begin(),
                    example.request.patterns.end(), is_same_pattern) &&
         margin_count == margin_count_;
}

// `input` extends from the element to the end of its request.
void RequestTemplate::measure_element(const PathElement& traced, ByteView input, Element& element,
                                      FeatureVector& features) {
  const ByteView bytes = input.substr(0, traced.length);
  if (traced.type == ElementType::Loop) {
    LoopPattern& loop = loops_[element.loop_index];
    loop.add_tokens(traced);
    const LoopFeatures measured = loop.scan_tokens(bytes);
    features.insert(features.end(), measured.begin(), measured.end());
    element.length = loop.scan_tokens(input)[0] - measured[0];
  } else if (traced.type != ElementType::Byte) {
    if (traced.type == ElementType::DecimalNumber) features.push_back(traced.length);
    features.push_back(parse_number(traced.type, bytes));
  }
}

void RequestTemplate::add_example(const RequestExample& example) {
  FeatureVector features{example.previous_number};
  FeatureVector margins;
  for (const SinkUse& use : example.sink_uses) features.push_back(use.previous_extent);
  for (std::size_t pattern_index = 0; pattern_index < patterns_.size(); ++pattern_index) {
    const PathPattern& pattern = example.request.patterns[pattern_index];
    if (pattern.elements.empty()) {
      const FieldTotals totals = example.earlier_requests[pattern.request_index].totals;
      features.insert(features.end(), {totals.token_count, totals.field_count});
    }
    ByteView input = example.path.get_request_bytes(pattern.request_index);
    for (std::size_t index = 0; index < pattern.elements.size(); ++index) {
      const PathElement& traced = pattern.elements[index];
      measure_element(traced, input, patterns_[pattern_index][index], features);
      margins.insert(margins.end(), traced.margins.begin(), traced.margins.end());
      input.remove_prefix(traced.length);
    }
  }
  for (const SinkUse& use : example.sink_uses) {
    features.insert(features.end(), {use.extent, use.end_address});
  }
  features.insert(features.end(), margins.begin(), margins.end());

  // A repeated example must not count as a confirmation of the equalities.
  std::uint64_t hash = 0;
  for (const Feature feature : features) hash = hash_values(hash, feature);
  if (std::count(example_hashes_.begin(), example_hashes_.end(), hash) > 0) return;
  if (example_hashes_.size() == kMaxExampleHashCount)
    example_hashes_.erase(example_hashes_.begin());
  example_hashes_.push_back(hash);

  for (std::size_t index = 0; index < features.size(); ++index) {
    ranges_[index].add_value(features[index]);
  }
  hull_.add_vector(features);
  order_relations_.add_vector(features);

  features[0] = 0;  // As in check_bounds.
  if (uses_sink()) maximal_vectors_.add_vector(features);
}

ParseStatus RequestTemplate::parse_loop(const Element& element, bool is_last, ByteView& input,
                                        FeatureVector& features) const {
  const LoopPattern& loop = loops_[element.loop_index];
  const std::optional<Feature> implied_length = hull_.predict_feature(features, features.size());
  LoopFeatures measured = loop.scan_tokens(input.substr(0, implied_length.value_or(input.size())));
  const bool is_at_end = measured[0] == input.size();
  if (implied_length ? *implied_length > measured[0]
                     : is_at_end && !is_last && element.length == 0) {
    if (implied_length) measured[0] = *implied_length;
    for (std::size_t index = 0; index < 2; ++index) {
      if (!is_at_end || measured[index] > ranges_[features.size() + index].get_max())
        return ParseStatus::Mismatch;
    }
    features.push_back(
        implied_length.value_or(std::max(measured[0], ranges_[features.size()].get_min())));
    return ParseStatus::Prefix;
  }
  if (!implied_length) {
    // Nothing but the end of the message ends a last loop whose length is not implied.
    if ((is_last && !is_at_end) || element.length > measured[0]) return ParseStatus::Mismatch;
    if (element.length > 0)
      measured = loop.scan_tokens(input.substr(0, measured[0] - element.length));
  }
  features.insert(features.end(), measured.begin(), measured.end());
  input.remove_prefix(measured[0]);
  return ParseStatus::Complete;
}

ParseStatus RequestTemplate::parse_number_field(const Element& element, ByteView& input,
                                                FeatureVector& features) const {
  std::size_t length = element.length;
  if (element.type == ElementType::DecimalNumber) {
    const std::size_t digit_count = count_leading_digits(input);
    length = hull_.predict_feature(features, features.size()).value_or(digit_count);
    if (length > kMaxDecimalNumberBytes || digit_count < std::min(length, input.size()))
      return ParseStatus::Mismatch;
    features.push_back(length);
  }
  if (length > input.size()) return ParseStatus::Prefix;
  features.push_back(parse_number(element.type, take_bytes(input, length)));
  return ParseStatus::Complete;
}

ParseStatus RequestTemplate::parse_pattern(std::size_t pattern_index, ByteView& input,
                                           ParsedRequest& parsed) const {
  const std::vector<Element>& elements = patterns_[pattern_index];
  FeatureVector& features = parsed.features;
  FieldTotals totals;
  Feature last_number = 0;
  for (const Element& element : elements) {
    if (input.empty()) return ParseStatus::Prefix;
    if (element.type == ElementType::Byte) {
      if (!element.values.contains(input.front())) return ParseStatus::Mismatch;
      input.remove_prefix(1);
      totals.token_count += element.is_data_byte ? 1 : 0;
      parsed.literal_count += element.is_data_byte ? 0 : 1;
      continue;
    }
    const std::size_t first_feature = features.size();
    const bool is_loop = element.type == ElementType::Loop;
    const ParseStatus status =
        is_loop ? parse_loop(element, &element == &elements.back(), input, features)
                : parse_number_field(element, input, features);
    if (status != ParseStatus::Complete) return status;
    if (is_loop) {
      totals.token_count += features[first_feature + 1];
      ++totals.field_count;
    } else if (!element.is_applied) {
      last_number = features.back();
    }
  }
  if (pattern_index == 0) {
    parsed.totals = totals;
    parsed.last_number = last_number;
  }
  return ParseStatus::Complete;
}

ParseStatus RequestTemplate::parse_request(ByteView input, const SessionHistory& history,
                                           ParsedRequest& parsed) const {
  parsed.features.clear();
  parsed.literal_count = 0;
  parsed.features.push_back(history.last_number);
  for (const SinkUse& use : sink_uses_) {
    parsed.features.push_back(use.is_append ? history.sink_extents[use.slot] : 0);
  }
  ByteView remaining = input;
  const ParseStatus status = parse_pattern(0, remaining, parsed);
  parsed.length = input.size() - remaining.size();
  return status;
}

bool RequestTemplate::parse_dependency(std::size_t dependency_index, ByteView input,
                                       FieldTotals totals, ParsedRequest& parsed) const {
  if (patterns_[dependency_index + 1].empty()) {
    parsed.features.insert(parsed.features.end(), {totals.token_count, totals.field_count});
    return true;
  }
  return parse_pattern(dependency_index + 1, input, parsed) == ParseStatus::Complete &&
         input.empty();
}

bool RequestTemplate::allows_features(std::span<const Feature> features) const {
  for (std::size_t index = 0; index < features.size(); ++index) {
    if (!ranges_[index].contains(features[index]) || !hull_.allows_feature(features, index))
      return false;
  }
  return true;
}

// A margin that is no linear function of the features cannot be checked.
bool RequestTemplate::keeps_margins(const FeatureVector& features) const {
  for (std::size_t index = ranges_.size() - margin_count_; index < ranges_.size(); ++index) {
    const std::optional<Feature> margin = hull_.predict_feature(features, index);
    if (margin && (*margin > kMaxMargin || (*margin == 0 && ranges_[index].get_min() > 0)))
      return false;
  }
  return true;
}

bool RequestTemplate::check_bounds(ParsedRequest& parsed, SinkExtents& extents) const {
  FeatureVector& features = parsed.features;
  if (!allows_features(features) || !keeps_margins(features) ||
      !order_relations_.allows_vector(features))
    return false;

  // The writes are computed from the equalities. Where those are missing or unconfirmed, one traced
  // request must be at least as large as this one in every feature.
  const FeatureVector* upper_bound = nullptr;
  for (std::size_t count = 0; count < kFeaturesPerSink * sink_uses_.size(); ++count) {
    const std::size_t index = features.size() + count;
    const std::optional<Feature> implied = hull_.predict_feature(features, index);
    if (upper_bound == nullptr &&
        (!implied || hull_.get_confirmation_count() < kMinConfirmationCount)) {
      const Feature previous_number = std::exchange(features[0], 0);
      upper_bound = maximal_vectors_.find_upper_bound(features);
      features[0] = previous_number;
      if (upper_bound == nullptr) return false;
    }
    const Feature value = implied ? *implied : (*upper_bound)[index];
    if (!ranges_[index].contains(value)) return false;
    if (count % kFeaturesPerSink == 0) extents[sink_uses_[count / kFeaturesPerSink].slot] = value;
  }
  return true;
}

bool RequestTemplate::is_on_another_path(const ParsedRequest& parsed) const {
  bool has_smaller_feature = false;
  bool has_larger_feature = false;
  for (std::size_t index = 0; index < parsed.features.size(); ++index) {
    const ValueRange& range = ranges_[index];
    const Feature feature = parsed.features[index];
    if (feature >= range.get_min() && feature <= range.get_max()) continue;
    const bool is_number =
        std::binary_search(number_features_.begin(), number_features_.end(), index);
    if (is_number && range.get_min() == range.get_max()) return true;
    has_smaller_feature |= feature < range.get_min();
    has_larger_feature |= !is_number && feature > range.get_max();
  }
  return has_smaller_feature && !has_larger_feature;
}

bool RequestTemplate::check_prefix_bounds(ParsedRequest& parsed) const {
  FeatureVector& features = parsed.features;
  // Any few bytes are the start of a binary number. They may instead complete a request whose first
  // bytes the service had not yet examined, and which were taken for the end of the previous one.
  if (parsed.literal_count == 0) return false;
  // The last feature may be that of an unfinished element.
  const std::size_t last_index = features.size() - 1;
  if (!allows_features({features.data(), last_index}) ||
      !hull_.allows_feature(features, last_index) ||
      features.back() > ranges_[last_index].get_max()) {
    return false;
  }
  // The length fields must leave room for the shortest rest. Otherwise the input is a whole request
  // of another shape.
  while (features.size() < ranges_.size() - margin_count_ - kFeaturesPerSink * sink_uses_.size()) {
    const Feature min_value = ranges_[features.size()].get_min();
    features.push_back(hull_.predict_feature(features, features.size()).value_or(min_value));
    if (features.back() < min_value || features.back() > kMaxMargin) return false;
  }
  // The length of an append is unknown until the request is complete.
  return keeps_margins(features) &&
         std::none_of(sink_uses_.begin(), sink_uses_.end(), std::mem_fn(&SinkUse::is_append));
}

std::vector<ByteSet> RequestTemplate::list_prefix_values() const {
  std::vector<ByteSet> prefix;
  for (const Element& element : patterns_.front()) {
    if (element.type != ElementType::Byte && !is_binary_number(element.type)) break;
    prefix.insert(prefix.end(), element.length,
                  element.type == ElementType::Byte ? element.values : ByteSet::make_full());
  }
  return prefix;
}

bool RequestTemplate::has_keyword() const {
  return std::any_of(patterns_[0].begin(), patterns_[0].end(), [](const Element& element) {
    return element.type == ElementType::Byte && is_literal(element.values) &&
           !element.values.contains('\r') && !element.values.contains('\n');
  });
}

bool RequestTemplate::reaches_target() const {
  return std::any_of(sink_uses_.begin(), sink_uses_.end(), std::mem_fn(&SinkUse::reaches_target));
}

std::size_t RequestTemplate::count_allocated_bytes() const {
  // Per feature: its interval, origin and equation, and an entry in each basis and maximal vector.
  const std::size_t words_per_feature = 8 + 3 * hull_.get_dimension() + maximal_vectors_.size();
  std::size_t byte_count =
      (ranges_.size() * words_per_feature + example_hashes_.size()) * sizeof(Feature);
  for (const std::vector<Element>& elements : patterns_)
    byte_count += elements.size() * sizeof(Element);
  for (const LoopPattern& loop : loops_) byte_count += loop.count_allocated_bytes();
  return byte_count;
}

}  // namespace tocsin
