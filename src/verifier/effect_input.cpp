#include "verifier/effect_input.h"

#include <algorithm>

#include "binding/request_values.h"
#include "effects/input_text.h"
#include "effects/library_load/library_load.h"

namespace tocsin {
namespace {

using binding::ByteRange;

constexpr std::size_t kMinWordBytes = 4;
constexpr ByteView kJavaStreamMagic = "\xac\xed";

ByteRange get_range(const InputLocation& location) {
  return {location.offset, location.offset + location.length};
}

bool is_run(const InputText& text) {
  return text.get_encoding() == TextEncoding::Base64 || text.get_encoding() == TextEncoding::Hex;
}

// Returns the length of the character that starts `text`, which blank_value has produced, and
// whether it is part of a word.
std::pair<std::size_t, bool> measure_character(ByteView text) {
  for (const ByteView filler : {"%61", "\\u0061"}) {
    if (text.starts_with(filler)) return {filler.size(), true};
  }
  for (const auto& [prefix, length] :
       {std::pair{"%25", std::size_t{5}}, {"%", 3}, {"\\u", 6}, {"\\", 2}}) {
    const ByteView digits =
        text.substr(0, length).substr(std::min(text.size(), ByteView(prefix).size()));
    if (text.starts_with(prefix) && text.size() >= length && (length == 2 || decode_hex(digits)))
      return {length, false};
  }
  return {1, binding::is_word_byte(text.front())};
}

std::vector<ByteRange> list_words(ByteView text, ByteRange range) {
  const Bytes filler = binding::blank_value(range.slice(text));
  std::vector<ByteRange> words;
  for (std::size_t offset = range.begin; offset < range.end;) {
    const auto [length, is_in_word] =
        measure_character(ByteView(filler).substr(offset - range.begin));
    if (is_in_word && (words.empty() || words.back().end != offset)) words.push_back({offset});
    offset += length;
    if (is_in_word) words.back().end = offset;
  }
  return words;
}

// Each name of a class or a field is needed, and would cost a replay of a JVM. See chapter 6 of the
// Java Object Serialization Specification.
std::vector<ByteRange> list_java_strings(ByteView stream) {
  constexpr char kStringTag = 0x74;
  constexpr std::size_t kHeaderBytes = 3;
  std::vector<ByteRange> strings;
  for (std::size_t offset = 0; offset + kHeaderBytes < stream.size(); ++offset) {
    if (stream[offset] != kStringTag) continue;
    const std::size_t begin = offset + kHeaderBytes;
    const std::size_t end = begin + load_big_endian<std::uint16_t>(stream.substr(offset + 1));
    const ByteView text = stream.substr(begin, end - begin);
    if (text.empty() || end > stream.size() || text.find('\0') != ByteView::npos) continue;
    const bool is_field_type = text.ends_with(';') && (text[0] == 'L' || text[0] == '[');
    if (!is_field_type) strings.push_back({begin, end});
    offset = end - 1;
  }
  return strings;
}

class EmbeddedValueCollector {
 public:
  EmbeddedValueCollector(const ReplayScript& script, const EffectCandidate& candidate,
                         const std::function<bool(ByteView)>& is_constant)
      : script_(script),
        candidate_(candidate),
        is_constant_(is_constant),
        message_(script.messages.at(candidate.location.message_index)),
        controlling_range_(get_range(candidate.location)),
        message_start_(to_input_range(script.messages, candidate.location).begin -
                       candidate.location.offset),
        parts_{.filler = concatenate_messages(script.messages)} {}

  BlankableParts collect_values() {
    for (const InputText& text : InputText::list_decodings(message_)) {
      const ByteView content = text.get_text();
      if (!is_run(text) || text.find_source({}).begin != controlling_range_.begin ||
          !(is_printable_ascii(content) || content.starts_with(kJavaStreamMagic) ||
            content.find(candidate_.effect.subject) != ByteView::npos))
        continue;
      add_values_of_run(text);
      return std::move(parts_);
    }
    for (const binding::RequestValue& value : binding::list_request_values(script_)) {
      if (value.position.message_index == candidate_.location.message_index &&
          value.position.range.overlaps(controlling_range_))
        add_words_of_value(value.position.range);
    }
    return std::move(parts_);
  }

 private:
  bool may_be_data(ByteView text) {
    constexpr std::size_t kMaxConstantLookupCount = 32;
    return text.size() >= kMinWordBytes && text != binding::blank_value(text) &&
           candidate_.effect.subject.find(text) == Bytes::npos &&
           (++constant_lookup_count_ > kMaxConstantLookupCount || !is_constant_(text));
  }

  void add_words_of_value(ByteRange value) {
    for (const ByteRange word : list_words(message_, value)) {
      if (word.overlaps(controlling_range_) || !may_be_data(word.slice(message_))) continue;
      parts_.filler.replace(message_start_ + word.begin, word.size(),
                            binding::blank_value(word.slice(message_)));
      InputOffsets& offsets = parts_.values.emplace_back();
      for (std::size_t offset = word.begin; offset < word.end; ++offset)
        offsets.push_back(message_start_ + offset);
    }
  }

  // A digit has bits of at most two adjacent bytes, so no two values share one.
  void add_values_of_run(const InputText& run) {
    const ByteView text = run.get_text();
    std::vector<ByteRange> values = text.starts_with(kJavaStreamMagic)
                                        ? list_java_strings(text)
                                        : list_words(text, {0, text.size()});
    std::erase_if(values, [&](ByteRange value) { return !may_be_data(value.slice(text)); });
    Bytes blanked(text);
    for (const ByteRange value : values)
      blanked.replace(value.begin, value.size(), binding::blank_value(value.slice(text)));
    const ByteRange source = run.find_source({});
    const Bytes filler = run.encode_replacement({0, text.size()}, blanked);
    if (filler.size() != source.size()) return;
    parts_.filler.replace(message_start_ + source.begin, filler.size(), filler);

    InputOffsets digit_offsets;
    for (std::size_t offset = source.begin; offset < source.end; ++offset) {
      if (message_[offset] != '\r' && message_[offset] != '\n')
        digit_offsets.push_back(message_start_ + offset);
    }
    const std::size_t digit_bit_count = run.get_encoding() == TextEncoding::Hex ? 4 : 6;
    for (const ByteRange value : values) {
      InputOffsets& offsets = parts_.values.emplace_back();
      for (std::size_t index = 8 * value.begin / digit_bit_count;
           index * digit_bit_count < 8 * value.end; ++index)
        offsets.push_back(digit_offsets.at(index));
    }
  }

  const ReplayScript& script_;
  const EffectCandidate& candidate_;
  const std::function<bool(ByteView)>& is_constant_;
  ByteView message_;
  ByteRange controlling_range_;  // In message_.
  std::size_t message_start_;    // The input offset of message_.
  std::size_t constant_lookup_count_ = 0;
  BlankableParts parts_;
};

}  // namespace

BlankableParts list_embedded_values(const ReplayScript& script, const EffectCandidate& candidate,
                                    const std::function<bool(ByteView)>& is_constant) {
  return EmbeddedValueCollector(script, candidate, is_constant).collect_values();
}

std::optional<ReplayScript> replace_uploaded_library(const ReplayScript& script,
                                                     const EffectCandidate& candidate) {
  constexpr char kReturnInstruction = '\xc3';
  ByteView detail = candidate.effect.detail;  // See encode_library_detail.
  if (detail.size() <= sizeof(std::uint64_t)) return std::nullopt;
  const auto size_bytes = load_big_endian<std::uint64_t>(detail);
  detail.remove_prefix(sizeof(std::uint64_t));
  Bytes library = make_canary_library({});
  library.back() = kReturnInstruction;  // Instead of the constructor's trap.
  const std::size_t message_index = candidate.location.message_index;
  for (InputText& text : InputText::list_decodings(script.messages.at(message_index))) {
    const std::size_t begin = text.get_text().find(detail);
    if (begin == ByteView::npos) continue;
    const std::size_t length = std::min<std::size_t>(size_bytes, text.get_text().size() - begin);
    if (length < library.size()) break;
    library.resize(length, 'a');
    return replace_field(script, {message_index, std::move(text), {begin, begin + length}},
                         library);
  }
  return std::nullopt;
}

}  // namespace tocsin
