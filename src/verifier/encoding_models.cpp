#include "verifier/encoding_models.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cctype>
#include <charconv>
#include <optional>
#include <utility>

namespace tocsin {
namespace {

constexpr std::size_t kAddressBytes = 8;
constexpr std::size_t kMinAddressMatchBytes = 2;
constexpr std::size_t kMinNumberDigitCount = 4;

constexpr std::array<Encoding, 6> kByteEncodings = {Encoding::Raw,          Encoding::Hex,
                                                    Encoding::Escaped,      Encoding::Base64Phase0,
                                                    Encoding::Base64Phase1, Encoding::Base64Phase2};

struct Escape {
  ByteView prefix;
  Encoding digit_encoding = Encoding::Hex;
  std::size_t digit_count = 2;
};
constexpr std::array<Escape, 5> kEscapes = {
    {{"%"}, {"="}, {"\\x"}, {"\\u00"}, {"\\", Encoding::Octal, 3}}};

// The input characters that encode one sink byte.
struct EncodedByte {
  Encoding encoding = Encoding::Raw;  // Never Reversed or Escaped.
  std::size_t begin = 0;
  std::size_t length = 1;
};

std::optional<std::uint64_t> parse_number(ByteView digits, int base) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return value;
}

// Accepts the standard and the URL-safe alphabet.
std::optional<unsigned> decode_base64_character(char character) {
  if (character >= 'A' && character <= 'Z') return character - 'A';
  if (character >= 'a' && character <= 'z') return character - 'a' + 26;
  if (character >= '0' && character <= '9') return character - '0' + 52;
  if (character == '+' || character == '-') return 62;
  if (character == '/' || character == '_') return 63;
  return std::nullopt;
}

unsigned get_base64_phase(Encoding encoding) {
  return static_cast<unsigned>(encoding) - static_cast<unsigned>(Encoding::Base64Phase0);
}

// Returns one byte, or the whole value of a number.
std::optional<std::uint64_t> decode_value(ByteView input, const EncodedByte& encoded) {
  if (encoded.begin + encoded.length > input.size()) return std::nullopt;
  const ByteView characters = input.substr(encoded.begin, encoded.length);
  switch (encoded.encoding) {
    case Encoding::Raw:
      return static_cast<std::uint8_t>(characters[0]);
    case Encoding::Hex:
    case Encoding::HexNumber:
      return parse_number(characters, 16);
    case Encoding::Octal:
      return characters[0] <= '3' ? parse_number(characters, 8) : std::nullopt;
    case Encoding::DecimalNumber:
      return parse_number(characters, 10);
    default:
      const auto high = decode_base64_character(characters[0]);
      const auto low = decode_base64_character(characters[1]);
      if (!high || !low) return std::nullopt;
      return (*high << 6 | *low) >> (4 - 2 * get_base64_phase(encoded.encoding)) & 0xff;
  }
}

// Locates the encoded byte at cursor, which is number byte_index of its match, and advances.
EncodedByte locate_next_byte(ByteView input, Encoding encoding, std::size_t byte_index,
                             std::size_t& cursor) {
  const std::size_t begin = cursor;
  for (const auto& [prefix, digit_encoding, digit_count] : kEscapes) {
    if (encoding != Encoding::Escaped || begin >= input.size()) break;
    const EncodedByte digits{digit_encoding, begin + prefix.size(), digit_count};
    if (input[begin] != prefix.front() || !input.substr(begin).starts_with(prefix) ||
        !decode_value(input, digits))
      continue;
    cursor = digits.begin + digit_count;
    return digits;
  }
  if (encoding == Encoding::Hex) {
    cursor += 2;
    return {Encoding::Hex, begin, 2};
  }
  if (encoding < Encoding::Base64Phase0) return {Encoding::Raw, cursor++, 1};
  const std::size_t phase = (get_base64_phase(encoding) + byte_index) % 3;
  cursor += phase == 2 ? 2 : 1;
  return {static_cast<Encoding>(static_cast<std::size_t>(Encoding::Base64Phase0) + phase), begin,
          2};
}

bool can_encode_first_byte(ByteView pair, Encoding encoding,
                           const std::bitset<UINT8_MAX + 1>& values) {
  std::size_t cursor = 0;
  const EncodedByte encoded = locate_next_byte(pair, encoding, 0, cursor);
  const auto value = decode_value(pair, encoded);
  return value ? values[*value] : cursor > pair.size();
}

bool are_equal_ignoring_case(unsigned char left, unsigned char right) {
  return std::tolower(left) == std::tolower(right);
}

// Returns the end of the encoding of `expected` that starts at input_begin.
std::optional<std::size_t> match_bytes(ByteView input, std::size_t input_begin, Encoding encoding,
                                       ByteView expected) {
  std::size_t cursor = input_begin;
  EncodedByte encoded;
  for (std::size_t index = 0; index < expected.size(); ++index) {
    encoded = locate_next_byte(input, encoding, index, cursor);
    const auto value = decode_value(input, encoded);
    if (!value || !are_equal_ignoring_case(*value, expected[index])) return std::nullopt;
  }
  const bool is_raw = cursor - input_begin == expected.size();
  if (encoding == Encoding::Escaped && is_raw) return std::nullopt;
  return encoded.begin + encoded.length;
}

// Returns a superset of the characters with which the encoding of a byte, in either case, starts.
std::bitset<UINT8_MAX + 1> list_first_characters(Encoding encoding, unsigned char byte) {
  std::bitset<UINT8_MAX + 1> characters;
  for (const int value : {std::tolower(byte), std::toupper(byte)}) {
    if (encoding == Encoding::Hex) {
      characters.set("0123456789abcdef"[value >> 4]).set("0123456789ABCDEF"[value >> 4]);
    } else if (encoding < Encoding::Base64Phase0) {
      characters.set(value).set('%').set('=').set('\\');
    } else {
      const unsigned bit_count = 6 - 2 * get_base64_phase(encoding);
      for (char character = '+'; character <= 'z'; ++character) {
        const auto bits = decode_base64_character(character);
        if (bits && std::cmp_equal(*bits % (1U << bit_count), value >> (8 - bit_count)))
          characters.set(character);
      }
    }
  }
  return characters;
}

// Appends a copy of `match` for each occurrence of `expected` under search_encoding.
void append_matches(ByteView input, ByteView expected, Encoding search_encoding,
                    EncodingMatch match, std::vector<EncodingMatch>& matches) {
  const auto first_characters = list_first_characters(search_encoding, expected.front());
  for (; match.input_begin < input.size() && matches.size() < kMaxEncodingMatchCount;
       ++match.input_begin) {
    if (!first_characters[static_cast<std::uint8_t>(input[match.input_begin])]) continue;
    if (const auto end = match_bytes(input, match.input_begin, search_encoding, expected)) {
      match.input_end = *end;
      matches.push_back(match);
    }
  }
}

void append_address_matches(ByteView input, ByteView low_bytes,
                            std::vector<EncodingMatch>& matches) {
  for (const Encoding encoding : kByteEncodings) {
    append_matches(input, low_bytes, encoding,
                   {.encoding = encoding, .sink_length = low_bytes.size()}, matches);
  }
  append_matches(input, Bytes(low_bytes.rbegin(), low_bytes.rend()), Encoding::Raw,
                 {.encoding = Encoding::Reversed, .sink_length = low_bytes.size()}, matches);
}

class EncodingModel final : public SinkModel {
 public:
  EncodingModel(ByteView input, ByteView sink, const EncodingMatch& match)
      : input_(input), sink_(sink), match_(match), dependencies_(sink.size()) {
    const ByteView text = input.substr(match.input_begin, match.input_end - match.input_begin);
    uses_uppercase_digits_ = text.find_first_of("ABCDEF") != ByteView::npos;
    uses_url_alphabet_ = text.find_first_of("-_") != ByteView::npos;
    std::size_t cursor = match.input_begin;
    for (std::size_t index = 0; index < match.sink_length; ++index) {
      encoded_bytes_.push_back(is_number(match.encoding)
                                   ? EncodedByte{match.encoding, match.input_begin, text.size()}
                                   : locate_next_byte(input, match.encoding, index, cursor));
    }
    if (match.encoding == Encoding::Reversed) std::ranges::reverse(encoded_bytes_);
    for (std::size_t index = 0; index < match.sink_length; ++index) {
      for (std::size_t position = 0; position < encoded_bytes_[index].length; ++position) {
        dependencies_[match.sink_begin + index].push_back(encoded_bytes_[index].begin + position);
      }
    }
  }

  [[nodiscard]] const std::vector<std::vector<std::size_t>>& get_dependencies() const override {
    return dependencies_;
  }
  [[nodiscard]] const Bytes& get_input() const override { return input_; }

  [[nodiscard]] std::uint8_t get_sink_byte(std::size_t sink_index) const override {
    if (dependencies_[sink_index].empty()) return sink_[sink_index];
    const std::size_t index = sink_index - match_.sink_begin;
    if (match_.encoding == Encoding::Raw) return input_[encoded_bytes_[index].begin];
    const std::uint64_t value = decode_value(input_, encoded_bytes_[index]).value_or(0);
    return is_number(match_.encoding) ? value >> (8 * index) : value;
  }

  bool set_input_byte(std::size_t offset, std::uint8_t value) override {
    input_[offset] = static_cast<char>(value);
    if (match_.encoding == Encoding::Raw) return true;
    // strtoul with base=0 reads a leading zero as octal, and JSON forbids it.
    if (match_.encoding == Encoding::DecimalNumber && input_[match_.input_begin] == '0') {
      return false;
    }
    return std::ranges::all_of(encoded_bytes_, [&](const EncodedByte& encoded) {
      return offset - encoded.begin >= encoded.length ||
             (is_in_alphabet(encoded.encoding, input_[offset]) && decode_value(input_, encoded));
    });
  }

 private:
  // Excludes the variants of an encoding that the unmodified input does not use.
  [[nodiscard]] bool is_in_alphabet(Encoding encoding, char character) const {
    if (encoding == Encoding::Raw) return true;
    ByteView excluded = uses_url_alphabet_ ? "+/" : "-_";
    if (encoding == Encoding::Hex || is_number(encoding)) {
      excluded = uses_uppercase_digits_ ? "abcdef" : "ABCDEF";
    }
    return excluded.find(character) == ByteView::npos;
  }

  Bytes input_;
  Bytes sink_;
  EncodingMatch match_;
  std::vector<std::vector<std::size_t>> dependencies_;
  std::vector<EncodedByte> encoded_bytes_;  // One per matched sink byte.
  bool uses_uppercase_digits_ = false;
  bool uses_url_alphabet_ = false;
};

}  // namespace

std::vector<EncodingMatch> find_encoded_bytes(ByteView input, ByteView sink, std::size_t sink_begin,
                                              std::size_t sink_length) {
  const ByteView expected = sink.substr(sink_begin, std::min(sink_length, kMaxMatchedSinkBytes));
  std::vector<EncodingMatch> matches;
  for (const Encoding encoding : kByteEncodings) {
    append_matches(input, expected, encoding,
                   {.encoding = encoding, .sink_begin = sink_begin, .sink_length = expected.size()},
                   matches);
  }
  return matches;
}

bool contains_encoded_name(ByteView input, ByteView name) {
  return input.find(name) != ByteView::npos ||
         (name.size() >= 4 && !find_encoded_bytes(input, name, 0, name.size()).empty());
}

Bytes encode_address(std::uint64_t address) {
  Bytes bytes;
  append_big_endian(bytes, address);
  std::ranges::reverse(bytes);
  return bytes;
}

std::vector<EncodingMatch> find_encoded_address(ByteView input, ByteView address) {
  std::vector<EncodingMatch> matches;
  const auto value = load_big_endian<std::uint64_t>(Bytes(address.rbegin(), address.rend()));
  for (const auto& [encoding, digits] : {std::pair(Encoding::DecimalNumber, std::to_string(value)),
                                         {Encoding::HexNumber, fmt::format("{:x}", value)}}) {
    if (digits.size() < kMinNumberDigitCount) continue;
    append_matches(input, digits, Encoding::Raw,
                   {.encoding = encoding, .sink_length = kAddressBytes}, matches);
  }
  // High zero bytes may be a string terminator, so the match without them is tried first.
  const std::size_t significant_length = address.find_last_not_of('\0') + 1;
  const std::size_t number_match_count = matches.size();
  for (std::size_t length = significant_length;
       length >= kMinAddressMatchBytes && matches.size() == number_match_count; --length) {
    append_address_matches(input, address.substr(0, length), matches);
  }
  if (significant_length < kAddressBytes) append_address_matches(input, address, matches);
  return matches;
}

std::set<std::uint64_t> select_encoded_addresses(ByteView input,
                                                 const std::set<std::uint64_t>& addresses) {
  std::bitset<UINT16_MAX + 1> low_words;
  std::bitset<UINT8_MAX + 1> low_bytes;
  for (const std::uint64_t address : addresses) {
    low_words.set(address & UINT16_MAX);
    low_bytes.set(address & UINT8_MAX);
  }
  std::set<std::uint64_t> selected;
  const auto match_at_offset = [&](Encoding encoding, std::size_t cursor) {
    std::uint64_t address = 0;
    for (std::size_t index = 0; index < kAddressBytes; ++index) {
      const auto value = decode_value(input, locate_next_byte(input, encoding, index, cursor));
      if (!value) return;
      address |= *value << (8 * index);
      if (index == 0) continue;
      if (!low_words[address & UINT16_MAX]) return;
      if (addresses.contains(address)) selected.insert(address);
    }
  };
  for (const Encoding encoding : kByteEncodings) {
    // By the first two characters. Most pairs cannot start a match, and this is the hot loop.
    std::vector<std::optional<bool>> can_start_match(UINT16_MAX + 1);
    for (std::size_t offset = 0; offset + 1 < input.size(); ++offset) {
      const ByteView pair = input.substr(offset, 2);
      std::optional<bool>& can_start = can_start_match[load_big_endian<std::uint16_t>(pair)];
      if (!can_start.has_value()) can_start = can_encode_first_byte(pair, encoding, low_bytes);
      if (*can_start) match_at_offset(encoding, offset);
    }
  }
  return selected;
}

bool may_encode_address_in(ByteView text, std::uint64_t start, std::uint64_t end) {
  const auto is_in_range = [&](std::uint64_t value, std::size_t byte_count) {
    const std::uint64_t mask =
        byte_count >= kAddressBytes ? UINT64_MAX : (std::uint64_t{1} << (8 * byte_count)) - 1;
    return ((value - start) & mask) < end - start;
  };
  for (const int base : {10, 16}) {
    if (is_in_range(parse_number(text, base).value_or(0), kAddressBytes)) return true;
  }
  return std::ranges::any_of(kByteEncodings, [&](Encoding encoding) {
    std::uint64_t little_endian = 0;
    std::uint64_t big_endian = 0;
    std::size_t byte_count = 0;
    for (std::size_t cursor = 0, decoded_end = 0;
         decoded_end < text.size() && byte_count < kAddressBytes; ++byte_count) {
      const EncodedByte encoded = locate_next_byte(text, encoding, byte_count, cursor);
      const auto value = decode_value(text, encoded);
      if (!value) return false;
      little_endian |= *value << (8 * byte_count);
      big_endian = big_endian << 8 | *value;
      decoded_end = encoded.begin + encoded.length;
    }
    return is_in_range(little_endian, byte_count) || is_in_range(big_endian, byte_count);
  });
}

std::unique_ptr<SinkModel> make_encoding_model(ByteView input, ByteView sink,
                                               const EncodingMatch& match) {
  return std::make_unique<EncodingModel>(input, sink, match);
}

}  // namespace tocsin
