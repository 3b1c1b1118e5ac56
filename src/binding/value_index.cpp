#include "binding/value_index.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "binding/escaped_text.h"
#include "binding/token_keys.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kLongKeyBytes = 8;
constexpr std::size_t kBinaryKeyBytes = 4;
constexpr std::ptrdiff_t kMaxEntriesPerKey = 4;
constexpr std::size_t kEvictedBucketCount = std::size_t{1} << 15;
constexpr std::size_t kTagsPerBucket = 8;
constexpr std::size_t kHandleBytes = 2;
constexpr std::size_t kMinUnambiguousTextBytes = 5;
constexpr std::size_t kMaxKeyedBinaryBytes = 32;
constexpr std::size_t kBinaryContextBytes = 3;
constexpr std::size_t kMaxTextContextBytes = 256;
// Bulk data contains every short value, so those are sought only near the start of a request.
constexpr std::size_t kMaxShortValueOffset = 4096;
constexpr std::size_t kMaxAmbiguousBinaryOffset = 128;
constexpr std::size_t kMaxDecodedBytes = std::size_t{64} << 10;

std::uint64_t mix_bits(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  return (value ^ value >> 32) * 0xd6e8feb86659fd93;
}

// `bytes` has at most kLongKeyBytes.
inline std::uint64_t make_key(ByteView bytes, std::uint64_t seed) {
  std::uint64_t value = 0;
  std::memcpy(&value, bytes.data(), bytes.size());
  return mix_bits((value ^ seed) + (bytes.size() << 56));
}

std::uint64_t get_seed(const Scope& scope, bool is_ambiguous) {
  return mix_bits(is_ambiguous ? 2 * scope.connection_id + 1 : 2 * scope.client_key + 2);
}

std::vector<ValueTransform> list_transforms(ByteView value, bool is_text) {
  using enum ValueTransform;
  if (is_text && is_decimal(value) && value.size() <= 10) {
    if (value.size() < kMinUnambiguousTextBytes) return {};
    return {DecimalToBigEndian32, DecimalToLittleEndian32};
  }
  if (value.size() < (is_text ? kLongKeyBytes : kBinaryKeyBytes)) return {};
  if (!is_text) {
    return {EncodeHex, EncodeUpperHex, EncodeBase64, BigEndianToDecimal, LittleEndianToDecimal};
  }
  if (value.find_first_not_of("0123456789abcdefABCDEF") == ByteView::npos) return {DecodeHex};
  return {DecodeBase64, EncodePercent, Unescape};
}

// A number has no context, so that it is located as a run of digits.
std::size_t get_max_context_bytes(ByteView live, ByteView replica, const ValuePair& value) {
  if (!value.is_text) return kBinaryContextBytes;
  const bool is_number =
      is_decimal(value.live.slice(live)) && is_decimal(value.replica.slice(replica));
  return is_number ? 0 : kMaxTextContextBytes;
}

bool has_only_json_escapes(ValueTransform transform, ByteView live, ByteView replica) {
  return transform == ValueTransform::Unescape && live.find('%') == ByteView::npos &&
         replica.find('%') == ByteView::npos;
}

struct TransformedValue {
  ByteView value;
  ByteView form;
};

// A JSON parser also removes the escapes that only the replica's token needs.
bool is_new_form(ValueTransform transform, TransformedValue live, TransformedValue replica) {
  if (transform == ValueTransform::Unescape && live.form == replica.form) return false;
  return live.form != live.value || (has_only_json_escapes(transform, live.value, replica.value) &&
                                     replica.form != replica.value);
}

// Whether the match is a text token as the client has read it, and the replica's is another.
bool is_plain_token(const ValueMatch& match, ByteView text) {
  return !match.is_ambiguous && match.range.size() >= kMinUnambiguousTextBytes &&
         match.replica_value != match.range.slice(text) &&
         (match.transform == ValueTransform::Identity ||
          match.transform == ValueTransform::Unescape);
}

// A replica that runs a session again chooses another value for the same live one. The two matches
// can differ in their context.
void remove_superseded(std::vector<ValueMatch>& matches) {
  std::multimap<std::size_t, std::pair<std::size_t, std::size_t>> ends_and_sources;  // By offset.
  for (const ValueMatch& match : matches) {
    if (!match.is_ambiguous)
      ends_and_sources.insert({match.range.begin, {match.range.end, match.source_index}});
  }
  std::erase_if(matches, [&](const ValueMatch& match) {
    const ByteRange range = match.range;
    return std::any_of(
        ends_and_sources.lower_bound(range.begin - std::min(range.begin, kMaxTextContextBytes)),
        ends_and_sources.upper_bound(range.begin + kBinaryContextBytes), [&](const auto& entry) {
          return entry.second.second > match.source_index && entry.first < range.end &&
                 entry.second.first + kBinaryContextBytes >= range.end;
        });
  });
}

// Neighbouring binary values share the padding between them, and `other` keeps it.
void trim_shared_context(ValueMatch& match, ByteRange other, ByteView request) {
  ByteRange& range = match.range;
  Bytes& value = match.replica_value;
  if (match.is_ambiguous || match.transform != ValueTransform::Identity ||
      value.size() != range.size())
    return;
  while (range.overlaps(other) && range.end > other.end && value.front() == request[range.begin]) {
    value.erase(0, 1);
    ++range.begin, ++match.source_range.begin;
  }
  while (range.overlaps(other) && range.begin < other.begin &&
         value.back() == request[range.end - 1]) {
    value.pop_back();
    --range.end, --match.source_range.end;
  }
}

std::vector<ValueMatch> remove_overlaps(std::vector<ValueMatch> matches, ByteView request) {
  if (matches.size() < 2) return matches;
  remove_superseded(matches);
  std::ranges::stable_sort(matches, std::greater(), [](const ValueMatch& match) {
    return std::pair(!match.is_ambiguous, match.rank);
  });
  std::map<std::size_t, ValueMatch> selected;  // By the end of the range.
  for (ValueMatch& match : matches) {
    for (auto other = selected.upper_bound(match.range.begin);
         other != selected.end() && other->second.range.overlaps(match.range); ++other) {
      trim_shared_context(match, other->second.range, request);
    }
    const auto next = selected.upper_bound(match.range.begin);
    if (next == selected.end() || !next->second.range.overlaps(match.range)) {
      selected.emplace(match.range.end, std::move(match));
    }
  }
  matches.clear();
  for (auto& [end, match] : selected) matches.push_back(std::move(match));
  return matches;
}

// The digits of "HTTP/1.1" or of an address are not a handle.
bool is_part_of_dotted_number(ByteView request, ByteRange range) {
  const ByteView after = request.substr(range.end, 2);
  return (range.begin > 1 && request[range.begin - 1] == '.' &&
          is_digit(request[range.begin - 2])) ||
         (after.size() == 2 && after[0] == '.' && is_digit(after[1]));
}

// Four hexadecimal digits have only 16 bits, so one of many tokens has those of "feed" or "2468".
bool is_short_part_of_text(ByteView value, ByteRange part) {
  const std::size_t middle = part.begin + part.size() / 2;
  return part.size() < kLongKeyBytes &&
         widen_range(value, {middle, middle}, is_field_byte).size() >= 2 * kLongKeyBytes &&
         std::ranges::all_of(part.slice(value), is_text_byte);
}

// The latest tag is first, and 0 is an empty entry.
std::span<std::uint32_t> get_bucket(std::vector<std::uint32_t>& tags, std::uint64_t token_key) {
  return std::span(tags).subspan(token_key % kEvictedBucketCount * kTagsPerBucket, kTagsPerBucket);
}

std::uint32_t make_tag(std::uint64_t token_key) { return token_key >> 32 | 1; }

// Whether the replica has zeros for a handle in `index`. The header of an interim message can lack
// that handle, and the comparison does not recognise the message if its result has another length.
bool omits_bound_handle(ValueIndex& index, const Scope& scope, ByteView live, ByteView replica,
                        const ValuePair& value) {
  if (live.size() == replica.size() ||
      !value.replica.slice(replica).starts_with(ByteView("\0\0\0\0", 4)))
    return false;
  const std::vector<ValueMatch> matches = index.find_matches(scope, value.live.slice(live));
  return !matches.empty() && matches[0].range.begin == 0 && !matches[0].is_ambiguous;
}

}  // namespace

std::size_t ValueIndex::Pattern::count_bytes() const {
  constexpr std::size_t kBytesPerKey = 64;
  return sizeof(Pattern) + live.size() + replica.size() + kBytesPerKey * (keys.size() + 1);
}

ByteView ValueIndex::Pattern::get_token() const {
  return widen_range(live, core, is_word_byte).slice(live);
}

bool ValueIndex::take_evicted_tokens(const Scope& scope, ByteView request) {
  if (evicted_token_tags_.empty()) return false;
  std::vector<std::uint64_t> evicted_keys;
  for (const std::uint64_t token_key : list_repeated_keys(request)) {
    for (std::uint32_t& tag : get_bucket(evicted_token_tags_, token_key)) {
      if (tag != make_tag(token_key)) continue;
      tag = 0;
      evicted_keys.push_back(token_key);
    }
  }
  if (evicted_keys.empty()) return false;
  for (const ValueMatch& match : find_matches(scope, request)) {
    for (const std::uint64_t token_key : list_repeated_keys(match.range.slice(request)))
      std::erase(evicted_keys, token_key);
  }
  return !evicted_keys.empty();
}

void ValueIndex::add_value(const Scope& scope, ByteView live_reply, ByteView replica_reply,
                           const ValuePair& value, std::size_t source_index) {
  if (omits_bound_handle(*this, scope, live_reply, replica_reply, value)) return;
  const auto is_context = [&](std::size_t live_offset, std::size_t replica_offset) {
    if (live_offset >= live_reply.size() || replica_offset >= replica_reply.size()) return false;
    const char byte = live_reply[live_offset];
    return byte == replica_reply[replica_offset] &&
           (!value.is_text || is_field_byte(byte) ||
            (byte == '=' && live_offset >= value.live.end));
  };
  const std::size_t max_context_bytes = get_max_context_bytes(live_reply, replica_reply, value);
  ByteRange live = value.live;
  ByteRange replica = value.replica;
  while (value.live.begin - live.begin < max_context_bytes &&
         is_context(live.begin - 1, replica.begin - 1)) {
    --live.begin, --replica.begin;
  }
  while (live.end - value.live.end < max_context_bytes && is_context(live.end, replica.end)) {
    ++live.end, ++replica.end;
  }
  const bool is_binary = has_binary_header(live_reply) || has_binary_header(replica_reply);
  ValueMatch source{.source_index = source_index,
                    .source_range = replica,
                    .shape = {is_binary && live.begin == replica.begin,
                              is_binary && max_context_bytes > 0 && live.size() == replica.size()},
                    .is_uncertain = value.is_uncertain};
  add_pattern(scope,
              {.live = Bytes(live.slice(live_reply)),
               .replica = Bytes(replica.slice(replica_reply)),
               .core = {value.live.begin - live.begin, value.live.end - live.begin},
               .allows_partial = !value.is_text,
               .source = source},
              value.is_text, value.label_hash);

  const auto add_transformed = [&](ByteRange live_range, ByteRange replica_range) {
    if (live_range.begin > live_range.end || replica_range.begin > replica_range.end ||
        live_range.end > live_reply.size() || replica_range.end > replica_reply.size()) {
      return;
    }
    const ByteView live_value = live_range.slice(live_reply);
    for (const ValueTransform transform : list_transforms(live_value, value.is_text)) {
      const auto live_form = transform_value(live_value, transform);
      const auto replica_form = transform_value(replica_range.slice(replica_reply), transform);
      if (!live_form || !replica_form) continue;
      const ByteView replica_value = replica_range.slice(replica_reply);
      source.has_only_json_escapes = has_only_json_escapes(transform, live_value, replica_value);
      if (!is_new_form(transform, {live_value, *live_form}, {replica_value, *replica_form}))
        continue;
      source.source_range = replica_range;
      source.transform = transform;
      add_pattern(
          scope,
          {.live = *live_form,
           .replica = *replica_form,
           .core = {0, live_form->size()},
           .source = source},
          std::ranges::all_of(*live_form, is_word_byte) && live_form->size() > kBinaryKeyBytes,
          value.label_hash);
    }
  };
  if (value.is_text) return add_transformed(live, replica);
  // The first or the last byte of a random word can be equal by chance.
  const std::size_t missing_bytes = value.live.size() % 4 == 3 ? 1 : 0;
  for (std::size_t before = 0; before <= missing_bytes; ++before) {
    const std::size_t after = missing_bytes - before;
    add_transformed({value.live.begin - before, value.live.end + after},
                    {value.replica.begin - before, value.replica.end + after});
  }
}

void ValueIndex::add_pattern(const Scope& scope, Pattern new_pattern, bool is_text,
                             std::uint16_t label_hash) {
  if (new_pattern.replica.size() > kMaxBoundValueBytes) return;
  key_counts_.resize(std::size_t{1} << kKeyCountBits);
  std::list<Pattern>& patterns = patterns_by_label_[label_hash % patterns_by_label_.size()];
  Pattern& pattern = patterns.emplace_back(std::move(new_pattern));
  const ByteRange core = pattern.core;
  if (core.size() >= kLongKeyBytes) {
    // Counters and times differ in their last digits.
    add_key(pattern, {core.end - kLongKeyBytes, core.end}, 0, false);
    has_long_keys_ = true;
  } else if (is_text) {
    const bool is_ambiguous = core.size() < kMinUnambiguousTextBytes;
    add_key(pattern, core, ~get_seed(scope, is_ambiguous), is_ambiguous);
    has_short_text_keys_ = true;
  }
  if (pattern.allows_partial || (!is_text && core.size() < kLongKeyBytes)) {
    add_binary_keys(scope, pattern);
  }
  if (pattern.keys.empty()) return patterns.pop_back();
  used_bytes_ += pattern.count_bytes();
  while (used_bytes_ > max_bytes_) evict_pattern();
}

void ValueIndex::add_binary_keys(const Scope& scope, Pattern& pattern) {
  has_binary_keys_ = true;
  const ByteRange core = pattern.core;
  const auto add_window = [&](std::size_t begin, std::size_t size) {
    if (begin > pattern.live.size() || begin + size > pattern.live.size()) return;
    const ByteRange window{begin, begin + size};
    // A status of zero is no handle, and would match all padding.
    if (core.size() > kHandleBytes &&
        window.slice(pattern.live).find_first_not_of('\0') == ByteView::npos)
      return;
    const bool is_ambiguous =
        core.size() <= kHandleBytes || std::ranges::count(window.slice(pattern.live), '\0') > 1;
    add_key(pattern, window, get_seed(scope, is_ambiguous), is_ambiguous);
  };
  // The low bytes of a counter are the first or the last of its field.
  add_window(core.begin, kBinaryKeyBytes);
  add_window(core.end - kBinaryKeyBytes, kBinaryKeyBytes);
  for (std::size_t offset = 1;
       offset + kBinaryKeyBytes < std::min(core.size(), kMaxKeyedBinaryBytes); ++offset) {
    add_window(core.begin + offset, kBinaryKeyBytes);
  }
  if (core.size() > kHandleBytes) return;
  add_window(core.begin, kHandleBytes);
  add_window(core.end - kHandleBytes, kHandleBytes);
}

void ValueIndex::add_key(Pattern& pattern, ByteRange range, std::uint64_t seed, bool is_ambiguous) {
  const std::uint64_t key = make_key(range.slice(pattern.live), seed);
  const auto [first, last] = entries_.equal_range(key);
  const auto same_value = std::find_if(
      first, last, [&](const auto& entry) { return entry.second.pattern->live == pattern.live; });
  // A later reply that repeats a value does not become its source.
  if (same_value != last && same_value->second.pattern->replica == pattern.replica) return;
  const Entry entry{&pattern, range.begin, is_ambiguous};
  if (same_value != last) {
    same_value->second = entry;
  } else if (std::distance(first, last) == kMaxEntriesPerKey) {
    first->second = entry;
  } else {
    entries_.emplace(key, entry);
    std::uint8_t& count = key_counts_[key >> (64 - kKeyCountBits)];
    if (count < UINT8_MAX) ++count;
  }
  pattern.keys.push_back(key);
}

void ValueIndex::evict_pattern() {
  std::list<Pattern>& patterns = *std::ranges::max_element(
      patterns_by_label_, {}, [](const auto& list) { return list.size(); });
  while (std::exchange(patterns.front().was_repeated, false)) {
    patterns.splice(patterns.end(), patterns, patterns.begin());
  }
  for (const std::uint64_t key : patterns.front().keys) {
    const auto [first, last] = entries_.equal_range(key);
    const auto entry = std::find_if(
        first, last, [&](const auto& other) { return other.second.pattern == &patterns.front(); });
    if (entry == last) continue;
    entries_.erase(entry);
    std::uint8_t& count = key_counts_[key >> (64 - kKeyCountBits)];
    if (count < UINT8_MAX) --count;
  }
  evicted_token_tags_.resize(kEvictedBucketCount * kTagsPerBucket);
  for (const std::uint64_t token_key : list_repeated_keys(patterns.front().get_token())) {
    const auto bucket = get_bucket(evicted_token_tags_, token_key);
    std::shift_right(bucket.begin(), bucket.end(), 1);
    bucket.front() = make_tag(token_key);
  }
  used_bytes_ -= patterns.front().count_bytes();
  patterns.pop_front();
}

std::optional<ValueMatch> ValueIndex::match_entry(ByteView request, ByteRange key_range,
                                                  const Entry& entry) {
  Pattern& pattern = *entry.pattern;
  ByteRange range = key_range;
  ByteRange live{entry.offset, entry.offset + range.size()};
  if (live.slice(pattern.live) != range.slice(request)) return std::nullopt;
  const bool is_ambiguous = entry.is_ambiguous;
  // The context of a small integer is zeros, which could belong to the next field.
  if (!is_ambiguous || !pattern.allows_partial) {
    while (range.begin > 0 && live.begin > 0 &&
           request[range.begin - 1] == pattern.live[live.begin - 1]) {
      --range.begin, --live.begin;
    }
    while (range.end < request.size() && live.end < pattern.live.size() &&
           request[range.end] == pattern.live[live.end]) {
      ++range.end, ++live.end;
    }
  }
  if (!pattern.allows_partial && (live.begin > pattern.core.begin || live.end < pattern.core.end)) {
    return std::nullopt;
  }
  if (pattern.allows_partial && pattern.core.size() >= 2 * kLongKeyBytes &&
      is_short_part_of_text(pattern.live, live))
    return std::nullopt;
  pattern.was_repeated = true;
  const std::size_t omitted_bytes = pattern.live.size() - live.end;
  ValueMatch match = pattern.source;
  match.range = range;
  match.replica_value =
      ByteRange{live.begin, pattern.replica.size() - omitted_bytes}.slice(pattern.replica);
  match.is_ambiguous = is_ambiguous;
  match.rank =
      2 * (std::min(live.end, pattern.core.end) - std::max(live.begin, pattern.core.begin)) +
      (pattern.allows_partial ? 0 : 1);
  match.source_range.begin += live.begin;
  match.source_range.end -= omitted_bytes;
  return match;
}

std::vector<ValueMatch> ValueIndex::find_matches(const Scope& scope, ByteView request) {
  std::vector<ValueMatch> matches = list_matches(scope, request);
  // Such a match is the rest of a token whose first escape the client has kept.
  std::erase_if(matches, [&](const ValueMatch& match) {
    return match.has_only_json_escapes && request.substr(0, match.range.begin).ends_with('\\');
  });
  // A JSON string may keep such escapes, and then the alert needs no newer format.
  for (ValueMatch& match : matches) {
    if (match.has_only_json_escapes && request.substr(0, match.range.begin).ends_with('"'))
      match.transform = ValueTransform::Identity;
  }
  if (has_long_keys_ || has_short_text_keys_) {
    add_escaped_matches(scope, request.substr(0, kMaxDecodedBytes), matches);
    add_basic_matches(scope, request.substr(0, kMaxDecodedBytes), matches);
  }
  if (matches.size() > kMaxBindingCount) matches.resize(kMaxBindingCount);
  return remove_overlaps(std::move(matches), request);
}

void ValueIndex::add_escaped_matches(const Scope& scope, ByteView request,
                                     std::vector<ValueMatch>& matches) {
  using enum ValueTransform;
  if (!may_have_escapes(request)) return;
  const UnescapedText decoded = unescape_text(request);
  if (decoded.text.size() == request.size()) return;
  const std::size_t literal_count = matches.size();
  for (ValueMatch& match : list_matches(scope, decoded.text)) {
    const ByteRange range{decoded.offsets[match.range.begin], decoded.offsets[match.range.end]};
    const auto covers_range = [&](const ValueMatch& other) {
      return other.range.begin <= range.begin && range.end <= other.range.end;
    };
    if (!is_plain_token(match, decoded.text) || range.size() == match.range.size() ||
        range.size() > kMaxBoundValueBytes ||
        std::ranges::any_of(std::span(matches).first(literal_count), covers_range))
      continue;
    // JSON also accepts the token without escapes.
    if (range.slice(request).find('%') != ByteView::npos) {
      match.replica_value = transform_value(match.replica_value, EncodePercent).value();
      match.transform = match.transform == Identity ? EncodePercent : UnescapeAndEncodePercent;
    }
    ++match.rank;  // Above a literal match of the token without its escaped context.
    match.range = range;
    matches.push_back(std::move(match));
  }
}

void ValueIndex::add_basic_matches(const Scope& scope, ByteView request,
                                   std::vector<ValueMatch>& matches) {
  using enum ValueTransform;
  for (const ByteRange& range : find_basic_credentials(request)) {
    const Bytes text = transform_value(range.slice(request), DecodeBase64).value_or("");
    const std::size_t colon = text.find(':');
    if (colon == Bytes::npos) continue;
    for (ValueMatch& match : list_matches(scope, text)) {
      const bool is_user = match.range == ByteRange{0, colon};
      if (!is_plain_token(match, text) ||
          (!is_user && match.range != ByteRange{colon + 1, text.size()}))
        continue;
      match.transform = is_user ? ReplaceBasicUser : ReplaceBasicPassword;
      match.replica_value =
          transform_value(match.replica_value, match.transform, range.slice(request)).value();
      match.range = range;
      matches.push_back(std::move(match));
    }
  }
}

std::vector<ValueMatch> ValueIndex::list_matches(const Scope& scope, ByteView request) {
  std::vector<ValueMatch> matches;
  // Bounds the work for a request that repeats the key of a value, and not all of the value.
  std::size_t remaining_attempt_count = 4 * kMaxBindingCount;
  const auto try_entries = [&](ByteRange range, std::uint64_t key) {
    for (auto [entry, last] = entries_.equal_range(key);
         entry != last && remaining_attempt_count > 0 && matches.size() < kMaxBindingCount;
         ++entry) {
      --remaining_attempt_count;
      auto match = match_entry(request, range, entry->second);
      if (match && (matches.empty() || matches.back().range != match->range ||
                    matches.back().rank < match->rank ||
                    matches.back().source_index != match->source_index)) {
        matches.push_back(std::move(*match));
      }
    }
  };
  const auto try_key = [&](ByteRange range, std::uint64_t key) {
    if (may_have_key(key)) try_entries(range, key);
  };
  const auto try_windows = [&]<std::size_t kWidth>(std::size_t max_bytes, std::uint64_t seed) {
    for (std::size_t end = kWidth; end <= std::min(max_bytes, request.size()); ++end) {
      try_key({end - kWidth, end}, make_key({request.data() + end - kWidth, kWidth}, seed));
    }
  };
  const std::uint64_t client_seed = get_seed(scope, false);
  const std::uint64_t connection_seed = get_seed(scope, true);
  const auto try_runs = [&](bool (*is_included)(char)) {
    for (std::size_t offset = 0; offset < std::min(request.size(), kMaxShortValueOffset);
         ++offset) {
      if (!is_included(request[offset])) continue;
      const ByteRange run = widen_range(request, {offset, offset}, is_included);
      offset = run.end;
      if (run.size() >= kLongKeyBytes || is_part_of_dotted_number(request, run) ||
          is_inside_word(request, run))
        continue;
      const bool is_ambiguous = run.size() < kMinUnambiguousTextBytes;
      try_key(run, make_key(run.slice(request), ~(is_ambiguous ? connection_seed : client_seed)));
    }
  };
  if (has_long_keys_) try_windows.operator()<kLongKeyBytes>(SIZE_MAX, 0);
  if (has_short_text_keys_) {
    try_runs(is_digit);
    try_runs(is_word_byte);
  }
  if (has_binary_keys_) {
    try_windows.operator()<kBinaryKeyBytes>(kMaxShortValueOffset, client_seed);
    try_windows.operator()<kBinaryKeyBytes>(kMaxAmbiguousBinaryOffset, connection_seed);
    try_windows.operator()<kHandleBytes>(kMaxAmbiguousBinaryOffset, connection_seed);
  }
  return matches;
}

}  // namespace tocsin::binding
