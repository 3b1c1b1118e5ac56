#include "binding/reply_comparison.h"

#include <algorithm>

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxValueCount = 64;
constexpr std::size_t kMaxSkippedFieldCount = 24;
constexpr std::size_t kMinTokenBytes = 8;
constexpr std::size_t kMaxDecimalDigitCount = 20;
// Bytes of two random values are equal by chance.
constexpr std::size_t kMaxEqualGapBytes = 2;
constexpr std::size_t kMaxEqualTextBytes = 7;
constexpr std::size_t kMinNumberBytes = 3;
constexpr std::size_t kMaxBinaryValueBytes = 1024;
// In binary replies of different lengths, later offsets are unlikely to correspond.
constexpr std::size_t kMaxAlignedBytes = 96;
constexpr std::size_t kShapeFieldCount = 4;
constexpr std::size_t kHttp2HeaderBytes = 9;

// Narrows a pair of fields to the part that differs. A short part is a whole number or word.
std::optional<ValuePair> narrow_to_value(ByteView live, ByteView replica, ValuePair pair) {
  if (!resembles_token(pair.live.slice(live)) && !resembles_token(pair.replica.slice(replica))) {
    return std::nullopt;
  }
  const auto can_narrow = [&] { return pair.live.size() > 0 && pair.replica.size() > 0; };
  while (can_narrow() && live[pair.live.begin] == replica[pair.replica.begin]) {
    ++pair.live.begin, ++pair.replica.begin;
  }
  while (can_narrow() && live[pair.live.end - 1] == replica[pair.replica.end - 1]) {
    --pair.live.end, --pair.replica.end;
  }
  const bool is_number = std::ranges::all_of(pair.live.slice(live), is_digit) &&
                         std::ranges::all_of(pair.replica.slice(replica), is_digit);
  if (is_number || pair.live.size() < kMinTokenBytes) {
    pair.live = widen_range(live, pair.live, is_number ? is_digit : is_word_byte);
    pair.replica = widen_range(replica, pair.replica, is_number ? is_digit : is_word_byte);
  }
  // A substitution must not turn a short value into a long one.
  const std::size_t shorter = std::min(pair.live.size(), pair.replica.size());
  const std::size_t longer = std::max(pair.live.size(), pair.replica.size());
  const bool is_comparable =
      longer <= std::max(shorter + shorter / 4 + 3, is_number ? kMaxDecimalDigitCount : 0);
  return shorter > 0 && is_comparable ? std::optional(pair) : std::nullopt;
}

// Returns the decimal numbers if is_number, and otherwise the long tokens, that start at the two
// offsets of binary replies.
std::optional<ValuePair> read_text_pair(ByteView live, ByteView replica, std::size_t live_offset,
                                        std::size_t replica_offset, bool is_number) {
  const auto is_included = is_number ? is_digit : is_field_byte;
  const auto starts_run = [&](ByteView bytes, std::size_t offset) {
    return is_included(bytes[offset]) && (offset == 0 || !is_included(bytes[offset - 1]));
  };
  if (!starts_run(live, live_offset) || !starts_run(replica, replica_offset)) return std::nullopt;
  const ValuePair pair{widen_range(live, {live_offset, live_offset}, is_included),
                       widen_range(replica, {replica_offset, replica_offset}, is_included)};
  const std::size_t shorter = std::min(pair.live.size(), pair.replica.size());
  if (is_number && shorter < kMinTokenBytes &&
      (is_inside_word(live, pair.live) || is_inside_word(replica, pair.replica))) {
    return std::nullopt;
  }
  if (!is_number) {
    const bool is_long_token =
        shorter >= 2 * kMinTokenBytes && pair.live.slice(live) != pair.replica.slice(replica) &&
        !is_decimal(pair.live.slice(live).substr(kMinTokenBytes / 2, kMinTokenBytes));
    const bool fits_lengths = pair.live.size() == pair.replica.size() ||
                              live.size() - pair.live.end == replica.size() - pair.replica.end;
    return is_long_token && fits_lengths ? narrow_to_value(live, replica, pair) : std::nullopt;
  }
  const ByteView live_rest = live.substr(pair.live.end);
  const ByteView replica_rest = replica.substr(pair.replica.end);
  bool is_plausible = shorter >= kMinNumberBytes;
  if (pair.live.size() == pair.replica.size()) {
    is_plausible |= live_rest.substr(0, 2) == replica_rest.substr(0, 2) && live_offset > 0 &&
                    live[live_offset - 1] == replica[replica_offset - 1];
  } else {
    is_plausible = live_rest.size() == replica_rest.size() ||
                   (is_plausible && live.size() - live_offset != replica.size() - replica_offset);
  }
  return is_plausible ? std::optional(pair) : std::nullopt;
}

// Arbitrary bytes form short fields by chance, so these are paired by offset.
std::vector<ValuePair> find_text_in_binary(ByteView live, ByteView replica) {
  std::vector<ValuePair> values;
  for (std::size_t live_offset = 0, replica_offset = 0; live_offset < live.size() &&
                                                        replica_offset < replica.size() &&
                                                        values.size() < kMaxValueCount;) {
    // Two tokens can start with digits by chance.
    auto pair = read_text_pair(live, replica, live_offset, replica_offset, /*is_number=*/false);
    if (!pair)
      pair = read_text_pair(live, replica, live_offset, replica_offset, /*is_number=*/true);
    ++live_offset, ++replica_offset;
    if (!pair) continue;
    if (pair->live.slice(live) != pair->replica.slice(replica)) values.push_back(*pair);
    live_offset = std::max(live_offset, pair->live.end);
    replica_offset = std::max(replica_offset, pair->replica.end);
  }
  return values;
}

// Compares `segment` of the live reply with the replica's bytes from replica_begin on.
void add_differing_runs(ByteView live, ByteView replica, ByteRange segment,
                        std::size_t replica_begin, std::vector<ValuePair>& values) {
  const std::size_t shift = replica_begin - segment.begin;  // Modulo 2^64.
  for (std::size_t offset = segment.begin; offset < segment.end && values.size() < kMaxValueCount;
       ++offset) {
    if (live[offset] == replica[offset + shift]) continue;
    ByteRange run{offset, offset + 1};
    for (++offset; offset < segment.end &&
                   offset <= run.end + (is_field_byte(live[offset - 1]) ? kMaxEqualTextBytes
                                                                        : kMaxEqualGapBytes);
         ++offset) {
      if (live[offset] != replica[offset + shift]) run.end = offset + 1;
    }
    offset = run.end;
    run.end = std::min(run.end, run.begin + kMaxBinaryValueBytes);
    values.push_back(
        {run, {run.begin + shift, run.end + shift}, false, static_cast<std::uint16_t>(run.begin)});
  }
}

// An error message has too few unprintable bytes, and a length or a status code too many NULs, or
// bytes of sign extension.
bool resembles_random_bytes(ByteView value) {
  constexpr std::ptrdiff_t kMinRandomBytes = 4;
  const std::ptrdiff_t size = std::ssize(value);
  const auto is_unprintable = [](unsigned char byte) {
    return byte != 0 && (byte < ' ' || byte > '~');
  };
  return size >= kMinRandomBytes && 4 * std::ranges::count(value, '\0') < size &&
         2 * std::ranges::count(value, '\xff') < size &&
         5 * std::ranges::count_if(value, is_unprintable) > size;
}

// Whether a value is words and their padding.
bool resembles_message(ByteView value) {
  constexpr std::size_t kMinMessageBytes = 6;
  const ByteView text = value.substr(0, value.find_last_not_of('\0') + 1);
  return text.size() >= kMinMessageBytes && std::ranges::all_of(text, is_text_byte) &&
         (text.find(' ') != ByteView::npos || !resembles_token(text));
}

// Whether a value is a message or a small negative integer, and its padding, or an integer in the
// field of a much longer value.
bool resembles_error(ByteView value) {
  constexpr std::size_t kCodeBytes = 4;
  const ByteView code = value.substr(0, value.find_last_not_of('\0') + 1);
  return resembles_message(value) ||
         (code.size() <= kCodeBytes && value.size() >= code.size() + kCodeBytes) ||
         ((code.size() == 4 || code.size() == 8) &&
          std::ranges::count(code, '\xff') + 1 >= std::ssize(code));
}

// A result and an error differ from their type or status on, whereas two results agree again.
bool is_aligned_field(ByteView live, ByteView replica, const ValuePair& value) {
  constexpr std::size_t kMinEqualBytes = 4;
  const ByteView suffix = live.substr(value.live.end, kMinEqualBytes);
  return live.front() == replica.front() && suffix.size() == kMinEqualBytes &&
         replica.substr(value.replica.end).starts_with(suffix) &&
         !resembles_message(value.replica.slice(replica));
}

// One reply can have a part, such as a row, that the other lacks. What follows it corresponds by
// its distance from the end. Returns the offset of that part, or else the length of the shorter
// reply.
std::size_t find_insertion_offset(ByteView live, ByteView replica) {
  constexpr int kMinGainedByteCount = 4;
  const ByteView shorter = live.size() < replica.size() ? live : replica;
  const ByteView longer = live.size() < replica.size() ? replica : live;
  const ByteView suffix = longer.substr(longer.size() - shorter.size());
  std::size_t best_offset = shorter.size();
  int best_gain = kMinGainedByteCount - 1;
  int gain = 0;
  for (std::size_t offset = shorter.size(); offset-- > 0;) {
    const char byte = shorter[offset];
    // Padding is equal in many alignments, so it is no evidence.
    if (byte == '\0') continue;
    if (byte != suffix[offset]) --gain;
    if (byte == suffix[offset] && byte != longer[offset]) ++gain;
    if (gain <= best_gain) continue;
    best_gain = gain;
    best_offset = offset;
  }
  // Zeros start the shifted part only if both replies have equally many. Otherwise they are a field
  // of the shorter reply, and the padding of the inserted part.
  const auto find_last_nonzero = [&](ByteView bytes) {
    return bytes.substr(0, best_offset).find_last_not_of('\0');
  };
  if (best_offset == shorter.size() || find_last_nonzero(shorter) != find_last_nonzero(suffix))
    return best_offset;
  while (best_offset > 0 && shorter[best_offset - 1] == '\0' && longer[best_offset - 1] != '\0')
    --best_offset;
  return best_offset;
}

// Removes the bytes that an insertion after `previous` has shifted, and marks the length field in
// network byte order that may count it.
void remove_insertion_values(ByteView live, ByteView replica, const ValuePair& previous,
                             std::vector<ValuePair>& values) {
  const ByteView live_rest = live.substr(previous.live.end);
  const ByteView replica_rest = replica.substr(previous.replica.end);
  const std::size_t aligned_bytes = find_insertion_offset(live_rest, replica_rest);
  if (aligned_bytes == std::min(live_rest.size(), replica_rest.size())) return;
  const std::size_t end = previous.live.end + aligned_bytes;
  const auto is_byte = [](const ValuePair& value) {
    return !value.is_text && value.live.size() == 1;
  };
  std::erase_if(values, [&](const ValuePair& value) {
    return value.live.begin >= end && (value.is_uncertain || is_byte(value));
  });
  for (ValuePair& value : values) {
    value.may_be_length =
        is_byte(value) && !live.substr(value.live.end).starts_with('\0') &&
        static_cast<std::uint8_t>(live[value.live.begin] - replica[value.replica.begin]) ==
            static_cast<std::uint8_t>(live.size() - replica.size());
    if (value.is_text || value.live.begin >= end || value.live.end <= end) continue;
    value.replica.end -= value.live.end - end;
    value.live.end = end;
  }
}

// Returns the offsets of the frame headers (RFC 9113, 4.1), or none unless the reply consists of
// HTTP/2 frames.
std::vector<std::size_t> list_http2_frame_offsets(ByteView reply) {
  constexpr std::uint8_t kMaxFrameType = 9;
  std::vector<std::size_t> offsets;
  std::size_t offset = 0;
  while (offset + kHttp2HeaderBytes <= reply.size()) {
    const auto get_byte = [&](std::size_t index) -> std::size_t {
      return static_cast<std::uint8_t>(reply[offset + index]);
    };
    if (get_byte(0) != 0 || get_byte(3) > kMaxFrameType) return {};
    offsets.push_back(offset);
    offset += kHttp2HeaderBytes + (get_byte(1) << 8 | get_byte(2));
  }
  const bool is_truncated = reply.size() == kMaxSearchedReplyBytes && offsets.size() > 1;
  if (offset != reply.size() && !is_truncated) return {};
  return offsets;
}

// A length that differs looks like a handle, and so does a header that another length has shifted.
// Later requests have frame headers with the same bytes.
void remove_http2_frame_headers(ByteView live, ByteView replica, std::vector<ValuePair>& values) {
  constexpr std::size_t kLengthBytes = 3;
  const std::vector<std::size_t> replica_offsets = list_http2_frame_offsets(replica);
  if (replica_offsets.empty()) return;
  for (const std::size_t offset : list_http2_frame_offsets(live)) {
    const bool is_shifted = !std::ranges::binary_search(replica_offsets, offset);
    std::erase_if(values, [&](const ValuePair& value) {
      if (is_shifted && !value.is_text)
        return offset < value.live.end && value.live.begin < offset + kHttp2HeaderBytes;
      return offset <= value.live.begin && value.live.begin < offset + kLengthBytes;
    });
  }
}

std::vector<ValuePair> find_binary_values(ByteView live, ByteView replica) {
  const std::vector<ValuePair> text_values = find_text_in_binary(live, replica);
  std::vector<ValuePair> values = text_values;
  ValuePair previous;  // The last value whose lengths differ.
  for (const ValuePair& value : text_values) {
    if (value.live.size() == value.replica.size()) continue;
    const std::size_t size =
        std::min(std::max(value.live.begin, previous.live.end) - previous.live.end,
                 replica.size() - previous.replica.end);
    add_differing_runs(live, replica, {previous.live.end, previous.live.end + size},
                       previous.replica.end, values);
    previous = value;
  }
  const std::size_t live_size = live.size() - previous.live.end;
  const std::size_t replica_size = replica.size() - previous.replica.end;
  const std::size_t size =
      live_size == replica_size ? live_size : std::min({live_size, replica_size, kMaxAlignedBytes});
  add_differing_runs(live, replica, {previous.live.end, previous.live.end + size},
                     previous.replica.end, values);
  for (ValuePair& value : values) {
    value.is_uncertain = !value.is_text &&
                         (live_size == replica_size ? resembles_error(value.replica.slice(replica))
                                                    : !is_aligned_field(live, replica, value)) &&
                         !(resembles_random_bytes(value.live.slice(live)) &&
                           resembles_random_bytes(value.replica.slice(replica)));
  }
  if (live_size != replica_size) remove_insertion_values(live, replica, previous, values);
  remove_http2_frame_headers(live, replica, values);
  return values;
}

// A slow operation can put an interim message before its binary reply. Returns that message's
// length, if the rest of `reply` has the length and the header of `other`, and otherwise 0.
std::size_t count_interim_bytes(ByteView reply, ByteView other) {
  constexpr std::size_t kHeaderBytes = 8;
  if (other.size() < kHeaderBytes || reply.size() < other.size() + kHeaderBytes) return 0;
  const ByteView header = other.substr(0, kHeaderBytes);
  const std::size_t offset = reply.size() - other.size();
  return !reply.starts_with(header) && reply.substr(offset).starts_with(header) ? offset : 0;
}

std::vector<ValuePair> find_final_binary_values(ByteView live, ByteView replica) {
  const std::size_t live_offset = count_interim_bytes(live, replica);
  const std::size_t replica_offset = count_interim_bytes(replica, live);
  std::vector<ValuePair> values =
      find_binary_values(live.substr(live_offset), replica.substr(replica_offset));
  // The header of an asynchronous reply has other fields, so zeros face a value that is no handle.
  const auto starts_with_zeros = [](ByteView bytes) {
    return bytes.substr(0, 4).find_first_not_of('\0') == ByteView::npos;
  };
  std::erase_if(values, [&](const ValuePair& value) {
    return value.live.begin < live_offset + replica_offset &&
           (starts_with_zeros(value.live.slice(live.substr(live_offset))) ||
            starts_with_zeros(value.replica.slice(replica.substr(replica_offset))));
  });
  for (ValuePair& value : values) {
    value.live = {value.live.begin + live_offset, value.live.end + live_offset};
    value.replica = {value.replica.begin + replica_offset, value.replica.end + replica_offset};
  }
  return values;
}

bool have_same_first_fields(ByteView live, ByteView replica) {
  live = live.substr(0, live.find('\n'));
  replica = replica.substr(0, replica.find('\n'));
  const std::vector<ByteRange> live_fields = split_fields(live, kShapeFieldCount);
  const std::vector<ByteRange> replica_fields = split_fields(replica, kShapeFieldCount);
  if (live_fields.size() != replica_fields.size()) return false;
  for (std::size_t index = 0; index < live_fields.size(); ++index) {
    const ByteView left = live_fields[index].slice(live);
    const ByteView right = replica_fields[index].slice(replica);
    const bool is_status_code = left.size() == 3 && is_decimal(left) && live_fields.size() > 1 &&
                                index == (live.starts_with("HTTP/") ? 1 : 0);
    if (left != right &&
        (is_status_code ||
         !narrow_to_value(live, replica, {live_fields[index], replica_fields[index]}))) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::vector<ValuePair> align_fields(ByteView live_text, ByteView replica_text) {
  const std::vector<ByteRange> live = split_fields(live_text);
  const std::vector<ByteRange> replica = split_fields(replica_text);
  std::size_t live_index = 0;
  std::size_t replica_index = 0;
  const auto are_equal = [&](std::size_t left, std::size_t right) {
    return live[left].slice(live_text) == replica[right].slice(replica_text);
  };
  // Returns the distances to the nearest keyword that both texts have, or to the end of both.
  const auto find_common_keyword = [&]() -> std::pair<std::size_t, std::size_t> {
    for (std::size_t total = 1; total <= kMaxSkippedFieldCount; ++total) {
      for (std::size_t distance = 0; distance <= total; ++distance) {
        const std::size_t left = live_index + distance;
        const std::size_t right = replica_index + total - distance;
        if ((left == live.size() && right == replica.size()) ||
            (left < live.size() && right < replica.size() && are_equal(left, right) &&
             !is_decimal(live[left].slice(live_text)))) {
          return {distance, total - distance};
        }
      }
    }
    return {kMaxSkippedFieldCount, kMaxSkippedFieldCount};
  };

  std::vector<ValuePair> pairs;
  const auto add_pair = [&](std::size_t left, std::size_t right) {
    if (left < live.size() && right < replica.size() && !are_equal(left, right) &&
        pairs.size() < kMaxValueCount) {
      pairs.push_back({live[left], replica[right], true, hash_label(live_text, live, live_index)});
    }
  };
  while (live_index < live.size() && replica_index < replica.size() &&
         pairs.size() < kMaxValueCount) {
    if (are_equal(live_index, replica_index)) {
      ++live_index, ++replica_index;
      continue;
    }
    const auto [live_count, replica_count] = find_common_keyword();
    for (std::size_t step = 0; step < std::min(live_count, replica_count); ++step) {
      add_pair(live_index + step, replica_index + step);
    }
    live_index += live_count;
    replica_index += replica_count;
  }
  return pairs;
}

std::vector<ValuePair> find_chosen_values(ByteView live_reply, ByteView replica_reply) {
  const ByteView live = live_reply.substr(0, kMaxSearchedReplyBytes);
  const ByteView replica = replica_reply.substr(0, kMaxSearchedReplyBytes);
  if (live == replica) return {};
  if (has_binary_header(live) || has_binary_header(replica))
    return find_final_binary_values(live, replica);
  std::vector<ValuePair> values;
  for (const ValuePair& fields : align_fields(live, replica)) {
    if (const auto value = narrow_to_value(live, replica, fields)) values.push_back(*value);
  }
  return values;
}

bool have_same_shape(ByteView live_reply, ByteView replica_reply) {
  const ByteView live = live_reply.substr(0, kMaxSearchedReplyBytes);
  const ByteView replica = replica_reply.substr(0, kMaxSearchedReplyBytes);
  if (live.empty() || replica.empty()) return live == replica;
  if (!has_binary_header(live) && !has_binary_header(replica)) {
    return have_same_first_fields(live, replica);
  }
  if (live.size() - count_interim_bytes(live, replica) ==
      replica.size() - count_interim_bytes(replica, live))
    return true;
  std::size_t expected_size = live.size();
  for (const ValuePair& value : find_text_in_binary(live, replica)) {
    expected_size += value.replica.size() - value.live.size();
  }
  return replica.size() == expected_size;
}

}  // namespace tocsin::binding
