#include "verifier/blankable_parts.h"

#include <algorithm>
#include <array>
#include <map>

#include "binding/login_requests.h"
#include "binding/request_values.h"
#include "binding/value_transform.h"

namespace tocsin {
namespace {

using binding::ByteRange;
using binding::RequestValue;

constexpr std::size_t kMinWordBytes = 4;
// Of a value beside padding or beyond its length prefix: a tag, or the end of an overflow.
constexpr std::size_t kMaxEdgeBytes = 2;
constexpr std::size_t kMaxConstantLookupCount = 32;
constexpr std::size_t kMaxConstantBytes = 32;

bool is_http_word(ByteView word) {
  constexpr auto kWords = std::to_array<ByteView>(
      {"accept",     "alive",   "application", "authorization", "chunked", "close",
       "connection", "content", "continue",    "cookie",        "data",    "deflate",
       "encoding",   "expect",  "form",        "gzip",          "host",    "http",
       "json",       "keep",    "length",      "multipart",     "octet",   "plain",
       "stream",     "text",    "transfer",    "type",          "upgrade", "urlencoded",
       "websocket"});
  return std::ranges::count(kWords, binding::to_lower_case(word)) > 0;
}

// Whether these bytes are a command in upper case, or the value of Content-Length.
bool is_syntax(ByteView message, ByteRange keyword) {
  constexpr ByteView kLengthHeader = "content-length: ";
  const ByteView text = keyword.slice(message);
  const ByteView head = message.substr(0, keyword.begin);
  return (head.empty() && std::ranges::all_of(text, binding::is_upper_case)) ||
         (head.size() >= kLengthHeader.size() &&
          binding::to_lower_case(head.substr(head.size() - kLengthHeader.size())) == kLengthHeader);
}

// Binary data holds such runs of text by chance.
bool is_short_text(ByteView text) {
  constexpr std::size_t kMaxChanceBytes = 7;
  std::size_t word_bytes = 0;
  return std::ranges::all_of(text, [&](char byte) {
    word_bytes = binding::is_word_byte(byte) ? word_bytes + 1 : 0;
    return word_bytes <= kMaxChanceBytes;
  });
}

bool has_binary_context(ByteView message, ByteRange value) {
  constexpr std::size_t kContextBytes = 12;
  const std::size_t begin = value.begin - std::min(value.begin, kContextBytes);
  return !binding::is_mostly_text(message.substr(begin, value.end + kContextBytes - begin));
}

// Marks the runs that repeat one to four bytes, as padding does in any encoding.
std::vector<bool> find_padding(ByteView message) {
  constexpr std::size_t kMaxPeriodBytes = 4;
  constexpr std::size_t kMinPaddingBytes = 32;  // A card number can repeat a digit 15 times.
  std::vector<bool> is_padding(message.size());
  for (std::size_t period = 1; period <= kMaxPeriodBytes; ++period) {
    for (std::size_t begin = 0, end = 0; begin + period < message.size(); begin = end + 1) {
      for (end = begin; end + period < message.size() && message[end] == message[end + period];)
        ++end;
      if (end + period - begin >= kMinPaddingBytes)
        std::fill_n(is_padding.begin() + static_cast<std::ptrdiff_t>(begin), end + period - begin,
                    true);
    }
  }
  return is_padding;
}

// In a binary message, a value's length or the next field's tag can be a letter.
ByteRange trim_to_length_prefix(ByteView message, ByteRange value) {
  if (value.begin == 0 || !binding::has_binary_header(message)) return value;
  for (const std::size_t begin : {value.begin, value.begin + 1}) {
    const std::size_t end = begin + static_cast<std::uint8_t>(message[begin - 1]);
    if (end > begin && end <= value.end && value.end - end <= kMaxEdgeBytes) return {begin, end};
    if (end > value.end && end == message.size()) return {begin, value.end};
  }
  return value;
}

// Returns the runs in which high bytes are frequent. A line break ends one, and so does a zero,
// which usually starts a length.
std::vector<ByteRange> list_binary_runs(ByteView message) {
  constexpr std::size_t kMaxGapBytes = 8;
  constexpr std::size_t kMinBinaryByteCount = 3;
  std::vector<ByteRange> runs;
  bool can_extend = false;
  for (std::size_t offset = 0; offset < message.size(); ++offset) {
    const bool is_length = offset > 0 && message[offset - 1] == '\0';
    if (is_length || message.substr(offset).starts_with("\r\n")) {
      can_extend = false;
    } else if (static_cast<std::uint8_t>(message[offset]) > INT8_MAX) {
      if (!std::exchange(can_extend, true) || offset - runs.back().end > kMaxGapBytes)
        runs.push_back({offset});
      runs.back().end = offset + 1;
    }
  }
  std::erase_if(runs, [&](ByteRange run) {
    return binding::count_binary_bytes(run.slice(message)) < kMinBinaryByteCount;
  });
  return runs;
}

class PartCollector {
 public:
  PartCollector(const ReplayScript& script, const std::vector<InputRange>& protected_ranges,
                const std::function<bool(ByteView)>& is_constant)
      : messages_(script.messages),
        is_constant_(is_constant),
        is_taken_(count_session_bytes(script.messages)) {
    for (const Bytes& message : messages_) {
      message_starts_.push_back(is_padding_.size());
      text_filler_ += binding::blank_value(message);
      compressed_offsets_.push_back(binding::find_compressed_data(message));
      std::ranges::copy(find_padding(message), std::back_inserter(is_padding_));
    }
    parts_.compressed_words.resize(messages_.size());
    for (const InputRange& range : protected_ranges) take_range(range);
    for (const Binding& binding : script.layout.bindings) {
      const std::size_t begin =
          message_starts_[binding.target.message_index] + binding.target.offset;
      take_range({begin, begin + binding.target.length});
    }
    parts_.filler = text_filler_;
    for (std::size_t index = 0; index < messages_.size(); ++index) {
      for (const ByteRange run : list_binary_runs(messages_[index])) add_binary_value(index, run);
      add_wide_texts(index);
      add_symbol_runs(index);
    }
  }

  void add_value(const RequestValue& value) {
    const auto [message_index, range] = value.position;
    const ByteView message = messages_[message_index];
    const std::size_t start = message_starts_[message_index];
    if (value.is_keyword) return skip_constants(message_index, range);
    const ByteView text = range.slice(message);
    if (!value.has_credential_label && is_short_text(text) &&
        (range.end > compressed_offsets_[message_index] || has_binary_context(message, range)))
      return add_word(message_index, range);
    const ByteRange data =
        value.has_credential_label ? range : trim_to_length_prefix(message, range);
    InputOffsets offsets;
    for (const ByteRange piece :
         value.has_credential_label ? std::vector{data} : split_at_padding(start, data)) {
      for (std::size_t offset = piece.begin; offset < piece.end; ++offset) {
        if (text_filler_[start + offset] != message[offset] && !is_taken_[start + offset])
          offsets.push_back(start + offset);
      }
    }
    take_range({start + range.begin, start + range.end});
    if (offsets.empty()) return;
    const auto [entry, is_new] = indices_by_text_.try_emplace(text, values_.size());
    if (is_new) values_.emplace_back();
    std::ranges::copy(offsets, std::back_inserter(values_[entry->second].offsets));
    values_[entry->second].is_likely_needed |= is_likely_needed(value);
    values_[entry->second].is_divisible |=
        is_in_earlier_line(message_index) && !value.has_credential_label &&
        !value.is_in_login_request && !is_syntax(message, range) && !is_constant_word(text);
  }

  // Call it after add_value for each value.
  BlankableParts take_parts() {
    for (std::size_t index = 0; index < messages_.size(); ++index) {
      for (const ByteRange word : list_words(index, {0, messages_[index].size()}))
        add_word(index, word);
    }
    for (auto& [offsets, is_likely_needed, is_divisible] : values_) {
      if (is_likely_needed && is_divisible) parts_.divisible_values.push_back(offsets);
      (is_likely_needed ? parts_.likely_needed_values : parts_.values)
          .push_back(std::move(offsets));
    }
    for (std::vector<InputOffsets>& words : parts_.compressed_words) std::ranges::sort(words);
    return std::move(parts_);
  }

 private:
  struct DistinctValue {
    InputOffsets offsets;
    bool is_likely_needed = false;
    bool is_divisible = false;
  };

  [[nodiscard]] std::vector<ByteRange> list_words(std::size_t message_index,
                                                  ByteRange range) const {
    const ByteView filler = ByteView(text_filler_).substr(message_starts_[message_index]);
    const auto is_in_word = [](char byte) {
      return binding::is_word_byte(byte) || byte == '%' || byte == '\\';
    };
    std::vector<ByteRange> words;
    for (std::size_t begin = range.begin, end = 0; begin < range.end; begin = end + 1) {
      for (end = begin; end < range.end && is_in_word(filler[end]);) ++end;
      if (end - begin >= kMinWordBytes) words.push_back({begin, end});
    }
    return words;
  }

  // Whether the message is one line, and not the last message.
  [[nodiscard]] bool is_in_earlier_line(std::size_t message_index) const {
    const ByteView message = messages_[message_index];
    return message_index + 1 < messages_.size() && message.find('\n') + 1 == message.size();
  }

  bool is_likely_needed(const RequestValue& value) {
    const auto [message_index, range] = value.position;
    const ByteView message = messages_[message_index];
    const bool is_earlier_message = message_index + 1 < messages_.size();
    if (value.has_credential_label) return is_earlier_message || value.is_in_login_request;
    const ByteView text = range.slice(message);
    // RESP writes a length after a dollar sign.
    if (const auto number = binding::parse_decimal(text.substr(text.starts_with('$') ? 1 : 0)))
      return *number <= is_taken_.size();
    return is_in_earlier_line(message_index) || range.end > compressed_offsets_[message_index] ||
           is_syntax(message, range) || is_constant_word(text);
  }

  void take_range(InputRange range) {
    for (std::size_t offset = range.begin; offset < std::min(range.end, is_taken_.size()); ++offset)
      is_taken_[offset] = true;
  }

  // `start` is the input offset of the range's message.
  [[nodiscard]] std::vector<ByteRange> split_at_padding(std::size_t start, ByteRange range) const {
    std::vector<ByteRange> pieces;
    for (std::size_t begin = range.begin, end = 0; begin < range.end; begin = end + 1) {
      for (end = begin; end < range.end && !is_padding_[start + end];) ++end;
      if (end - begin > kMaxEdgeBytes || end - begin == range.size())
        pieces.push_back({begin, end});
    }
    return pieces;
  }

  void skip_constants(std::size_t message_index, ByteRange keyword) {
    const ByteView message = messages_[message_index];
    const std::size_t start = message_starts_[message_index];
    const bool is_wholly_syntax = is_syntax(message, keyword);
    for (const ByteRange word : list_words(message_index, keyword)) {
      if (is_wholly_syntax || is_constant_word(word.slice(message)))
        take_range({start + word.begin, start + word.end});
    }
  }

  bool is_constant_word(ByteView word) {
    if (is_http_word(word)) return true;
    if (word.size() > kMaxConstantBytes) return false;
    if (!constants_.contains(word) && constants_.size() == kMaxConstantLookupCount) return false;
    const auto [entry, is_new] = constants_.try_emplace(word);
    if (is_new) entry->second = is_constant_(word);
    return entry->second;
  }

  // Adds the offsets at which `filler` differs from the message, from message_offset on.
  void add_overwrite(std::size_t message_index, std::size_t message_offset, ByteView filler) {
    const std::size_t start = message_starts_[message_index] + message_offset;
    InputOffsets offsets;
    for (std::size_t index = 0; index < filler.size(); ++index) {
      if (filler[index] == messages_[message_index][message_offset + index] ||
          is_taken_[start + index] || is_padding_[start + index])
        continue;
      parts_.filler[start + index] = filler[index];
      offsets.push_back(start + index);
    }
    if (offsets.size() > kMaxEdgeBytes) parts_.binary_values.push_back(std::move(offsets));
  }

  void add_wide_texts(std::size_t message_index) {
    const Bytes message = messages_[message_index].substr(0, compressed_offsets_[message_index]);
    for (const binding::WideText& text : binding::list_wide_texts({message})) {
      Bytes filler(text.position.range.slice(message));
      for (std::size_t offset = 0; offset < filler.size(); offset += 2)
        filler[offset] = binding::get_filler(filler[offset]);
      add_overwrite(message_index, text.position.range.begin, filler);
    }
  }

  // Four or more punctuation characters in a row, other than those that delimit values.
  void add_symbol_runs(std::size_t message_index) {
    constexpr ByteView kSymbols = "!#$%&()*+-./?@^_`|~";
    const ByteView message =
        ByteView(messages_[message_index]).substr(0, compressed_offsets_[message_index]);
    for (std::size_t begin = 0, end = 0; begin < message.size(); begin = end + 1) {
      Bytes filler;
      std::size_t symbol_count = 0;
      for (end = begin; end < message.size(); end = begin + filler.size(), ++symbol_count) {
        const Bytes decoded =
            message[end] == '%' ? decode_hex(message.substr(end + 1, 2)).value_or("") : "";
        if (kSymbols.find(decoded.empty() ? message[end] : decoded.front()) == ByteView::npos)
          break;
        filler += !decoded.empty() ? "%61" : message[end] == '&' ? "&" : "a";
      }
      if (symbol_count >= kMinWordBytes) add_overwrite(message_index, begin, filler);
    }
  }

  void add_binary_value(std::size_t message_index, ByteRange run) {
    const std::size_t start = message_starts_[message_index];
    InputOffsets offsets;
    for (const ByteRange piece : split_at_padding(start, run)) {
      for (std::size_t offset = piece.begin; offset < piece.end; ++offset) {
        if (is_taken_[start + offset]) continue;
        char& filler = parts_.filler[start + offset];
        if (!binding::is_word_byte(filler)) filler = binding::get_filler(filler);
        if (filler != messages_[message_index][offset]) offsets.push_back(start + offset);
      }
    }
    if (offsets.size() <= kMaxEdgeBytes) return;
    (run.end > compressed_offsets_[message_index] ? parts_.compressed_words[message_index]
                                                  : parts_.binary_values)
        .push_back(std::move(offsets));
  }

  void add_word(std::size_t message_index, ByteRange word) {
    const ByteView message = messages_[message_index];
    const std::size_t start = message_starts_[message_index];
    InputOffsets offsets;
    for (const ByteRange piece : split_at_padding(start, word)) {
      for (std::size_t offset = piece.begin; offset < piece.end; ++offset) {
        if (text_filler_[start + offset] != message[offset] && !is_taken_[start + offset])
          offsets.push_back(start + offset);
      }
    }
    take_range({start + word.begin, start + word.end});
    const bool is_compressed =
        word.end > compressed_offsets_[message_index] && is_short_text(word.slice(message));
    if (!offsets.empty())
      (is_compressed ? parts_.compressed_words[message_index] : parts_.words)
          .push_back(std::move(offsets));
  }

  const Session& messages_;
  const std::function<bool(ByteView)>& is_constant_;
  std::vector<std::size_t> message_starts_;  // These two have one entry for each message.
  std::vector<std::size_t> compressed_offsets_;
  Bytes text_filler_;  // These three have one entry for each input byte.
  std::vector<bool> is_padding_;
  std::vector<bool> is_taken_;  // It is in a part already, or must be in none.
  std::map<ByteView, bool> constants_;
  std::map<ByteView, std::size_t> indices_by_text_;  // Into values_.
  std::vector<DistinctValue> values_;
  BlankableParts parts_;
};

}  // namespace

BlankableParts list_blankable_parts(const ReplayScript& script,
                                    const std::vector<InputRange>& protected_ranges,
                                    const std::function<bool(ByteView)>& is_constant) {
  PartCollector collector(script, protected_ranges, is_constant);
  for (const RequestValue& value : binding::list_request_values(script)) collector.add_value(value);
  return collector.take_parts();
}

}  // namespace tocsin
