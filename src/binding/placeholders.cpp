#include "binding/placeholders.h"

#include <algorithm>
#include <array>
#include <climits>

#include "binding/escaped_text.h"
#include "binding/replica_login.h"
#include "binding/substitution.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

// A placeholder's source is an offset that no message of a replica login has, so a reader that
// knows only those sends the filler. The offset's low byte is the value's hash.
constexpr std::uint16_t kPlaceholderOffset = 0xff00;
static_assert(kPlaceholderOffset > kMaxBoundValueBytes);

// A shorter value must be a whole word.
constexpr std::size_t kMinEmbeddedValueBytes = 8;

// Version 0.5.0 wrote this tag, a length, a salt and a hash in place of a password.
constexpr ByteView kInlineTag = "\xff<ref";

std::uint8_t hash_value(ByteView value) { return hash_fnv1a(value) >> 24; }

bool is_placeholder(const Binding& binding) {
  return binding.login_number == kMaxLoginMessageCount &&
         binding.source.offset >= kPlaceholderOffset;
}

std::optional<ByteRange> find_overlapping_text(ByteView message, ByteRange word, ByteView text) {
  const std::size_t begin = word.begin - std::min(word.begin, text.size() - 1);
  const ByteView window = message.substr(0, word.end + text.size() - 1);
  for (std::size_t offset = begin; (offset = window.find(text, offset)) != ByteView::npos;
       ++offset) {
    const ByteRange range{offset, offset + text.size()};
    if (text.size() >= kMinEmbeddedValueBytes || widen_range(message, range, is_word_byte) == range)
      return range;
  }
  return std::nullopt;
}

void insert_binding(ReplayScript& script, const MessageRange& target, ValueLocator source,
                    ValueTransform transform, ByteView filler) {
  const auto [begin, end] = target.range;
  script.messages[target.message_index].replace(begin, end - begin, filler);
  const Binding binding{
      .target = {static_cast<std::uint32_t>(target.message_index),
                 static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(end - begin)},
      .source = source,
      .transform = transform,
      .login_number = kMaxLoginMessageCount};
  std::vector<Binding>& bindings = script.layout.bindings;
  const auto get_position = [](const Binding& entry) {
    return std::pair(entry.target.message_index, entry.target.offset);
  };
  bindings.insert(std::ranges::upper_bound(bindings, get_position(binding), {}, get_position),
                  binding);
}

struct SelectedValue {
  const ConfigurationValue* value = nullptr;
  int rank = 0;
};
constexpr int kMinCertainRank = 3;

// Hosts can differ in the value, in its number, or in its label.
SelectedValue select_value(const Binding& placeholder, std::span<const ConfigurationValue> values) {
  SelectedValue best;
  if (placeholder.source.field_number == 0) return best;
  for (const ConfigurationValue& value : values) {
    const bool has_hash = hash_value(value.text) == (placeholder.source.offset & UINT8_MAX);
    const bool has_number = value.number == placeholder.source.field_number;
    int rank = has_hash && value.text.size() == placeholder.target.length ? 1 : 0;
    if (value.label_hash == placeholder.source.label_hash && (has_hash || has_number))
      rank = 1 + (has_hash ? 2 : 0) + (has_number ? 1 : 0);
    if (rank > best.rank) best = {&value, rank};
  }
  return best;
}

// Sets the targets of the message's bindings, and `location`, to their new ranges.
void substitute_values(ReplayScript& script, InputLocation& location, std::size_t message_index,
                       const std::vector<std::optional<Bytes>>& values_by_binding) {
  Bytes& message = script.messages[message_index];
  std::vector<std::pair<Substitution, InputLocation*>> entries;
  for (std::size_t index = 0; index < values_by_binding.size(); ++index) {
    InputLocation& target = script.layout.bindings[index].target;
    if (target.message_index != message_index) continue;
    const ByteRange range{target.offset, std::size_t{target.offset} + target.length};
    entries.push_back(
        {{range, values_by_binding[index].value_or(Bytes(range.slice(message)))}, &target});
  }
  const std::uint32_t location_length = location.length;
  const bool has_location = location.message_index == message_index &&
                            location.offset < message.size() &&
                            !is_bound(script.layout, message_index, location.offset, 1);
  if (has_location) {
    entries.push_back(
        {{{location.offset, location.offset + std::size_t{1}}, message.substr(location.offset, 1)},
         &location});
  }
  std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first.range.begin; });
  std::vector<Substitution> substitutions;
  substitutions.reserve(entries.size());
  for (auto& entry : entries) substitutions.push_back(std::move(entry.first));
  Bytes result = apply_substitutions(message, substitutions);
  if (count_session_bytes(script.messages) + result.size() - message.size() > kMaxSessionBytes)
    return;
  message = std::move(result);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].second->offset = static_cast<std::uint32_t>(substitutions[index].range.begin);
    entries[index].second->length = static_cast<std::uint32_t>(substitutions[index].range.size());
  }
  location.length = location_length;
}

// Such a tag occurs only in a connection before the last one.
bool can_hold_inline_tag(const ReplayScript& script, std::size_t message_index) {
  return script.layout.get_route(message_index).connection_index !=
         script.layout.get_route(script.messages.size() - 1).connection_index;
}

void fill_inline_tags(Bytes& message, std::span<const ConfigurationValue> values) {
  constexpr std::size_t kMaxTagCount = 16;
  std::size_t offset = 0;
  for (std::size_t count = 0;
       count < kMaxTagCount && (offset = message.find(kInlineTag, offset)) != Bytes::npos &&
       offset + kInlineTag.size() + 3 <= message.size();
       ++count, ++offset) {
    const std::size_t length = static_cast<std::uint8_t>(message[offset + kInlineTag.size()]);
    const char salt = message[offset + kInlineTag.size() + 1];
    const auto hash = static_cast<std::uint8_t>(message[offset + kInlineTag.size() + 2]);
    std::optional<ByteView> first;  // In the order that the origin chose its salt for.
    for (const ConfigurationValue& value : values) {
      if (value.text.size() == length && hash_value(salt + value.text + salt) == hash)
        first = std::min<ByteView>(first.value_or(value.text), value.text);
    }
    if (first && offset + length <= message.size()) message.replace(offset, length, *first);
  }
}

constexpr std::size_t kSequenceBytes = 3;
constexpr int kSequenceHashBits = 18;
static_assert(kSequenceBytes <= kMinConfiguredValueBytes);

std::size_t hash_sequence(ByteView text, std::size_t offset) {
  return hash_fnv1a(text.substr(offset, kSequenceBytes)) % (std::size_t{1} << kSequenceHashBits);
}

// Joins the digit_bits bits of each character after the first skipped_count. Characters outside the
// alphabet count as zeros, so they keep the alignment.
Bytes decode_digits(ByteView text, ByteView alphabet, int digit_bits, std::size_t skipped_count) {
  std::array<std::uint8_t, UINT8_MAX + 1> digit_values{};
  for (std::size_t index = 0; index < alphabet.size(); ++index)
    digit_values[static_cast<std::uint8_t>(alphabet[index])] = index % (1U << digit_bits);
  Bytes bytes;
  unsigned bits = 0;
  int bit_count = 0;
  for (const char digit : text.substr(std::min(skipped_count, text.size()))) {
    bits = bits << digit_bits | digit_values[static_cast<std::uint8_t>(digit)];
    if ((bit_count += digit_bits) >= CHAR_BIT)
      bytes += static_cast<char>(bits >> (bit_count -= CHAR_BIT));
  }
  return bytes;
}

}  // namespace

ValuePrefilter::ValuePrefilter(const Session& messages)
    : has_sequence_(std::size_t{1} << kSequenceHashBits) {
  constexpr ByteView kHexDigits = "0123456789abcdef0123456789ABCDEF";
  constexpr ByteView kBase64Digits =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  for (const Bytes& message : messages) {
    add_text(message);
    if (may_have_escapes(message)) add_text(unescape_text(message).text);
    for (const std::size_t phase : {0, 1}) add_text(decode_digits(message, kHexDigits, 4, phase));
    for (const std::size_t phase : {0, 1, 2, 3})
      add_text(decode_digits(message, kBase64Digits, 6, phase));
  }
}

void ValuePrefilter::add_text(ByteView text) {
  for (std::size_t offset = 0; offset + kSequenceBytes <= text.size(); ++offset)
    has_sequence_[hash_sequence(text, offset)] = true;
}

bool ValuePrefilter::may_contain_value(ByteView value) const {
  for (std::size_t offset = 0; offset + kSequenceBytes <= value.size(); ++offset) {
    // A Basic password holds the value without its escapes.
    if (!has_sequence_[hash_sequence(value, offset)])
      return value.substr(0, offset + kSequenceBytes).find_first_of("%\\") != ByteView::npos;
  }
  return value.size() >= kMinConfiguredValueBytes;
}

std::optional<ConfiguredMatch> find_configured_value(const ReplayScript& script,
                                                     const MessageRange& word,
                                                     std::span<const ConfigurationValue> values) {
  using enum ValueTransform;
  constexpr std::array kTransforms{Identity,       EncodePercent, EncodeHex,
                                   EncodeUpperHex, EncodeBase64,  ReplaceBasicPassword};
  const ByteView message = script.messages[word.message_index];
  const ByteView encoded =
      widen_range(message, word.range, [](char byte) { return byte == '='; }).slice(message);
  std::optional<ConfiguredMatch> best;
  for (const ConfigurationValue& value : values) {
    if (value.text.size() < kMinConfiguredValueBytes ||
        (value.text.starts_with('/') && !value.has_credential_label))
      continue;
    for (const ValueTransform transform : kTransforms) {
      const std::optional<Bytes> text = transform_value(value.text, transform, encoded);
      if (!text || text->empty() || text->size() > kMaxBoundValueBytes) continue;
      const auto range = find_overlapping_text(message, word.range, *text);
      if (!range || is_bound(script.layout, word.message_index, range->begin, range->size()))
        continue;
      if (!best || std::pair(range->size(), value.is_secret()) >
                       std::pair(best->target.range.size(), best->value.is_secret()))
        best = {{word.message_index, *range}, value, transform};
    }
  }
  return best;
}

void add_placeholder(ReplayScript& script, const ConfiguredMatch& match) {
  Bytes filler(match.target.range.size(), kCredentialFiller);
  if (match.transform == ValueTransform::ReplaceBasicPassword) {
    // The user's name stays.
    Bytes credentials = transform_value(Bytes(match.value.text.size(), kCredentialFiller),
                                        match.transform, match.target.slice(script.messages))
                            .value_or(filler);
    if (credentials.size() == filler.size()) filler = std::move(credentials);
  }
  const ValueLocator source{
      .field_number = match.value.number,
      .label_hash = match.value.label_hash,
      .offset = static_cast<std::uint16_t>(kPlaceholderOffset | hash_value(match.value.text)),
      .extent = ValueExtent::Field};
  insert_binding(script, match.target, source, match.transform, filler);
}

void add_empty_placeholder(ReplayScript& script, const MessageRange& target) {
  const auto [begin, end] = target.range;
  if (script.layout.bindings.size() == kMaxBindingCount ||
      is_bound(script.layout, target.message_index, begin, end - begin)) {
    script.messages[target.message_index].replace(begin, end - begin, end - begin,
                                                  kCredentialFiller);
    return;
  }
  insert_binding(script, target, {.offset = kPlaceholderOffset, .extent = ValueExtent::Field},
                 ValueTransform::Identity, Bytes(target.range.size(), kCredentialFiller));
}

bool has_placeholders(const ReplayScript& script) {
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    if (can_hold_inline_tag(script, index) &&
        script.messages[index].find(kInlineTag) != Bytes::npos)
      return true;
  }
  return std::ranges::any_of(script.layout.bindings, is_placeholder);
}

bool fill_placeholders(ReplayScript& script, InputLocation& location,
                       std::span<const ConfigurationValue> values) {
  std::vector<Binding>& bindings = script.layout.bindings;
  bool is_certain = true;
  std::vector<std::optional<Bytes>> values_by_binding(bindings.size());
  std::vector<bool> is_changed(script.messages.size());
  std::size_t placeholder_count = 0;
  for (std::size_t index = 0; index < bindings.size(); ++index) {
    const Binding& binding = bindings[index];
    if (!is_placeholder(binding)) continue;
    const auto [value, rank] = ++placeholder_count <= kMaxPlaceholderCount
                                   ? select_value(binding, values)
                                   : SelectedValue();
    is_certain &= rank >= kMinCertainRank;
    if (value == nullptr) continue;
    const auto [message_index, offset, length] = binding.target;
    std::optional<Bytes> text =
        transform_value(value->text, binding.transform,
                        ByteView(script.messages[message_index]).substr(offset, length));
    if (text && !text->empty()) values_by_binding[index] = std::move(text);
    is_changed[message_index] = true;
  }
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    if (can_hold_inline_tag(script, index)) fill_inline_tags(script.messages[index], values);
    if (is_changed[index]) substitute_values(script, location, index, values_by_binding);
  }
  std::erase_if(bindings, is_placeholder);
  // A forged location can lie in a value that has become shorter.
  std::size_t remaining_bytes = 0;
  for (std::size_t index = location.message_index; index < script.messages.size(); ++index)
    remaining_bytes += script.messages[index].size();
  if (location.offset > script.messages[location.message_index].size() ||
      std::size_t{location.offset} + location.length > remaining_bytes)
    location = {};
  return is_certain;
}

}  // namespace tocsin::binding
