#include "binding/configuration_values.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cctype>
#include <set>

#include "binding/login_requests.h"

namespace tocsin::binding {
namespace {

constexpr ByteView kSeparators = " \t\r\"'=:,;<>";
constexpr ByteView kSpaces = " \t\r";
constexpr std::size_t kMaxValueBytes = 1024;
constexpr std::size_t kMaxValueCount = UINT16_MAX;

// The values are hashed with the label, and so are part of the alert format.
enum class ValueKind : char {
  Word = 'w',
  QuotedString = 'q',
  EscapedQuotedString = 'Q',
  RestOfLine = 'r',
  EscapedRestOfLine = 'R',
};

constexpr auto kIsSeparator = [] {
  std::array<bool, UINT8_MAX + 1> table{};
  for (const char byte : kSeparators) table[static_cast<std::uint8_t>(byte)] = true;
  return table;
}();

std::size_t skip_bytes(ByteView line, std::size_t offset, bool skips_separators) {
  while (offset < line.size() &&
         kIsSeparator[static_cast<std::uint8_t>(line[offset])] == skips_separators)
    ++offset;
  return offset;
}

// `text` follows the opening quote. The result refers to `buffer`.
ByteView read_quoted_string(ByteView text, char quote, Bytes& buffer) {
  buffer.clear();
  for (std::size_t offset = 0; offset < text.size() && text[offset] != quote; ++offset) {
    if (text[offset] == '\\' && offset + 1 < text.size() &&
        (text[offset + 1] == '\\' || text[offset + 1] == quote))
      ++offset;
    buffer += text[offset];
  }
  return buffer;
}

// As a client writes it in JSON. The result refers to `value` or to `buffer`.
ByteView escape_quotes(ByteView value, Bytes& buffer) {
  if (value.find('"') == ByteView::npos && value.find('\\') == ByteView::npos) return value;
  buffer.clear();
  for (const char byte : value) {
    if (byte == '"' || byte == '\\') buffer += '\\';
    buffer += byte;
  }
  return buffer;
}

// Compares the first and the last byte at 16 offsets at once. Searching for the first byte alone
// stops every few bytes in a table of strings.
std::size_t find_bytes(ByteView code, ByteView word, std::size_t offset) {
  const auto load_bytes = [&](std::size_t begin) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i*>(code.data() + begin));
  };
  const __m128i first_bytes = _mm_set1_epi8(word.front());
  const __m128i last_bytes = _mm_set1_epi8(word.back());
  for (; offset + word.size() + sizeof(__m128i) <= code.size(); offset += sizeof(__m128i)) {
    auto matches = static_cast<unsigned>(_mm_movemask_epi8(
        _mm_and_si128(_mm_cmpeq_epi8(load_bytes(offset), first_bytes),
                      _mm_cmpeq_epi8(load_bytes(offset + word.size() - 1), last_bytes))));
    for (; matches != 0; matches &= matches - 1) {
      const std::size_t begin = offset + std::countr_zero(matches);
      if (code.substr(begin, word.size()) == word) return begin;
    }
  }
  return code.find(word, offset);
}

bool names_credential(ByteView label) {
  constexpr auto kParts = std::to_array<ByteView>(
      {"auth", "cred", "key", "login", "pass", "pin", "pw", "secret", "token"});
  const Bytes name = to_lower_case(label);
  return std::ranges::any_of(kParts, [&](ByteView part) { return name.find(part) != Bytes::npos; });
}

bool resembles_digest(ByteView word) {
  constexpr std::size_t kMinNumberBytes = 8;
  constexpr std::size_t kMinBase64Bytes = 22;
  constexpr ByteView kHexDigits = "0123456789abcdefABCDEF";
  if (word.starts_with("0x") || word.starts_with('#') || word.starts_with('*'))
    word.remove_prefix(word.starts_with('0') ? 2 : 1);
  if (word.size() < kMinNumberBytes || word.starts_with('/') ||
      std::ranges::none_of(word, is_digit))
    return false;
  return word.find_first_not_of(kHexDigits) == ByteView::npos ||
         (word.size() >= kMinBase64Bytes &&
          (std::ranges::count(word, '$') > 1 || std::ranges::any_of(word, is_upper_case)));
}

class ValueList {
 public:
  explicit ValueList(const std::function<bool(ByteView)>& is_selected)
      : is_selected_(is_selected) {}

  void add_line(ByteView line, const ConfigurationText& text) {
    line = line.substr(0, line.find_last_not_of(kSpaces) + 1);
    ByteView label = text.name;
    std::size_t word_index = 0;
    for (std::size_t begin = 0, end = 0;
         (begin = skip_bytes(line, end, /*skips_separators=*/true)) < line.size(); ++word_index) {
      if (word_index == 0 && line[begin] == '#') return;
      const auto add = [&](ByteView value, ValueKind kind) {
        add_value(value, label, kind, text.is_private);
      };
      end = skip_bytes(line, begin, /*skips_separators=*/false);
      add(line.substr(begin, end - begin), ValueKind::Word);
      // These are also added if they equal the word, because another host's value may be longer.
      const ByteView rest = line.substr(begin, kMaxValueBytes + 1);
      if (begin > 0 && (line[begin - 1] == '"' || line[begin - 1] == '\'')) {
        const ByteView value = read_quoted_string(rest, line[begin - 1], unquoted_buffer_);
        add(value, ValueKind::QuotedString);
        add(escape_quotes(value, escaped_buffer_), ValueKind::EscapedQuotedString);
      } else if (word_index < 2) {
        add(rest, ValueKind::RestOfLine);
        add(escape_quotes(rest, escaped_buffer_), ValueKind::EscapedRestOfLine);
      }
      label = line.substr(begin, end - begin);
    }
  }

  [[nodiscard]] bool is_full() const { return value_count_ == kMaxValueCount; }
  [[nodiscard]] std::vector<ConfigurationValue> take_values() { return std::move(values_); }

 private:
  void add_value(ByteView value, ByteView label, ValueKind kind, bool is_private) {
    if (value.size() > kMaxValueBytes || is_full()) return;
    ++value_count_;
    const char prefix = static_cast<char>(kind);
    const auto hash = static_cast<std::uint16_t>(hash_fnv1a(label, hash_fnv1a({&prefix, 1})) >> 16);
    const std::uint16_t number = ++counts_by_label_[hash];
    if (!is_selected_ || is_selected_(value))
      values_.push_back({Bytes(value), hash, number, names_credential(label), is_private});
  }

  const std::function<bool(ByteView)>& is_selected_;
  std::vector<ConfigurationValue> values_;
  std::size_t value_count_ = 0;  // Includes those that are not selected.
  std::vector<std::uint16_t> counts_by_label_ = std::vector<std::uint16_t>(UINT16_MAX + 1);
  Bytes unquoted_buffer_;
  Bytes escaped_buffer_;
};

}  // namespace

std::vector<ConfigurationValue> list_configuration_values(
    std::span<const ConfigurationText> texts, const std::function<bool(ByteView)>& is_selected) {
  ValueList list(is_selected);
  for (const ConfigurationText& text : texts) {
    const ByteView content = text.content;
    for (std::size_t begin = 0, end = 0; begin < content.size() && !list.is_full();
         begin = end + 1) {
      end = std::min(content.find('\n', begin), content.size());
      list.add_line(content.substr(begin, end - begin), text);
    }
  }
  return list.take_values();
}

std::vector<ConfigurationText> describe_command_texts(std::span<const Bytes> arguments,
                                                      std::span<const Bytes> environment) {
  std::vector<ConfigurationText> texts;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    // Only an option's name is the same on every host.
    const Bytes& previous = arguments[index - 1];
    texts.push_back({previous.starts_with('-') ? previous : Bytes(), arguments[index], true});
  }
  for (const ByteView variable : environment) {
    const std::size_t name_bytes = variable.find('=');
    texts.push_back(
        {Bytes(variable.substr(0, name_bytes)), variable.substr(name_bytes + 1), false, true});
  }
  return texts;
}

bool has_digest(std::span<const ConfigurationText> texts) {
  constexpr ByteView kDelimiters = " \t\r\n\"',:;=<>(){}[]";
  return std::ranges::any_of(texts, [&](const ConfigurationText& text) {
    const Bytes name = to_lower_case(text.name);
    const auto has_part = [&](ByteView part) { return name.find(part) != Bytes::npos; };
    if (text.is_variable &&
        std::ranges::none_of(std::array{"digest", "hash", "login", "pass", "user"}, has_part))
      return false;
    const ByteView content = text.content.substr(0, text.content.find("-----BEGIN "));  // PEM.
    for (std::size_t begin = 0, end = 0; begin < content.size(); begin = end + 1) {
      end = std::min(content.find_first_of(kDelimiters, begin), content.size());
      if (resembles_digest(content.substr(begin, end - begin))) return true;
    }
    return false;
  });
}

bool is_code_file(ByteView path, ByteView content) {
  constexpr auto kScriptSuffixes =
      std::to_array<ByteView>({".cjs", ".d.ts", ".h", ".js", ".js.map", ".lua", ".md", ".mjs",
                               ".php", ".pl", ".pm", ".py", ".rb", ".sh", ".tcl"});
  return std::ranges::any_of(kScriptSuffixes, [&](ByteView end) { return path.ends_with(end); }) ||
         content.starts_with("#!") || content.find('\0') != ByteView::npos;
}

bool has_code_word(ByteView code, ByteView word, bool is_library) {
  constexpr std::size_t kMinUndelimitedBytes = 6;
  if (word.empty() || is_decimal(word)) return false;
  const bool needs_delimiters = is_library || word.size() < kMinUndelimitedBytes;
  Bytes upper_case(word);
  for (char& byte : upper_case)
    byte = static_cast<char>(std::toupper(static_cast<unsigned char>(byte)));
  for (const Bytes& form : std::set{Bytes(word), to_lower_case(word), upper_case}) {
    for (std::size_t offset = 0; (offset = find_bytes(code, form, offset)) != ByteView::npos;
         ++offset) {
      const std::size_t next = offset + form.size();
      if (!needs_delimiters || ((offset == 0 || !is_word_byte(code[offset - 1])) &&
                                (next == code.size() || !is_word_byte(code[next]))))
        return true;
    }
  }
  return false;
}

bool has_immediate_word(ByteView code, ByteView word) {
  constexpr std::size_t kMaxWordBytes = 32;
  constexpr std::size_t kWindowBytes = 256;
  if (word.size() < sizeof(std::uint32_t) || word.size() > kMaxWordBytes) return false;
  const bool is_wide = word.size() >= sizeof(std::uint64_t);
  const ByteView head = word.substr(0, is_wide ? sizeof(std::uint64_t) : sizeof(std::uint32_t));
  for (std::size_t offset = 0; (offset = find_bytes(code, head, offset)) != ByteView::npos;
       ++offset) {
    const auto get_byte = [&](std::size_t distance) {
      return distance <= offset ? static_cast<std::uint8_t>(code[offset - distance]) : 0;
    };
    // 81 /7 is cmp r/m32, imm32, here with up to two bytes of address. REX.W b8+r is mov r64,
    // imm64.
    const auto is_comparison = [&](std::size_t distance) {
      return get_byte(distance) == 0x81 && (get_byte(distance - 1) & 0x38) == 0x38;
    };
    if (is_wide ? (get_byte(2) & 0xfe) != 0x48 || (get_byte(1) & 0xf8) != 0xb8
                : !is_comparison(2) && !is_comparison(3) && !is_comparison(4))
      continue;
    const ByteView window = code.substr(offset - std::min(offset, kWindowBytes), 2 * kWindowBytes);
    bool has_rest = true;
    for (std::size_t begin = head.size(); begin < word.size(); begin += 2)
      has_rest &= window.find(word.substr(begin, 2)) != ByteView::npos;
    if (has_rest) return true;
  }
  return false;
}

bool has_compiled_word(ByteView code, ByteView data, ByteView word) {
  return has_immediate_word(code, word) || data.find('\0' + Bytes(word) + '\0') != ByteView::npos;
}

std::uint32_t hash_fnv1a(ByteView bytes, std::uint32_t hash) {
  for (const char byte : bytes) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 16777619;
  return hash;
}

}  // namespace tocsin::binding
