#include "binding/configuration_values.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <functional>
#include <map>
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

// `text` follows the opening quote.
Bytes read_quoted_string(ByteView text, char quote) {
  Bytes value;
  for (std::size_t offset = 0; offset < text.size() && text[offset] != quote; ++offset) {
    const ByteView next = text.substr(offset + 1, 1);
    if (text[offset] == '\\' && (next == "\\" || next == ByteView(&quote, 1))) ++offset;
    value += text[offset];
  }
  return value;
}

// As a client writes it in JSON.
Bytes escape_quotes(ByteView value) {
  Bytes escaped;
  for (const char byte : value) {
    if (byte == '"' || byte == '\\') escaped += '\\';
    escaped += byte;
  }
  return escaped;
}

bool names_credential(ByteView label) {
  constexpr auto kParts = std::to_array<ByteView>(
      {"auth", "cred", "key", "login", "pass", "pin", "pw", "secret", "token"});
  const Bytes name = to_lower_case(label);
  return std::ranges::any_of(kParts, [&](ByteView part) { return name.find(part) != Bytes::npos; });
}

class ValueList {
 public:
  void add_line(ByteView line, const ConfigurationText& text) {
    line = line.substr(0, line.find_last_not_of(kSpaces) + 1);
    ByteView label = text.name;
    std::size_t word_index = 0;
    for (std::size_t begin = 0, end = 0;
         (begin = line.find_first_not_of(kSeparators, end)) != ByteView::npos; ++word_index) {
      if (word_index == 0 && line[begin] == '#') return;
      const auto add = [&](ByteView value, ValueKind kind) {
        add_value(value, label, kind, text.is_private);
      };
      end = std::min(line.find_first_of(kSeparators, begin), line.size());
      add(line.substr(begin, end - begin), ValueKind::Word);
      // These are also added if they equal the word, because another host's value may be longer.
      const ByteView rest = line.substr(begin, kMaxValueBytes + 1);
      if (begin > 0 && (line[begin - 1] == '"' || line[begin - 1] == '\'')) {
        const Bytes value = read_quoted_string(rest, line[begin - 1]);
        add(value, ValueKind::QuotedString);
        add(escape_quotes(value), ValueKind::EscapedQuotedString);
      } else if (word_index < 2) {
        add(rest, ValueKind::RestOfLine);
        add(escape_quotes(rest), ValueKind::EscapedRestOfLine);
      }
      label = line.substr(begin, end - begin);
    }
  }

  [[nodiscard]] std::vector<ConfigurationValue> take_values() { return std::move(values_); }

 private:
  void add_value(ByteView value, ByteView label, ValueKind kind, bool is_private) {
    if (value.size() > kMaxValueBytes || values_.size() == kMaxValueCount) return;
    const auto hash =
        static_cast<std::uint16_t>(hash_fnv1a(static_cast<char>(kind) + Bytes(label)) >> 16);
    values_.push_back(
        {Bytes(value), hash, ++counts_by_label_[hash], names_credential(label), is_private});
  }

  std::vector<ConfigurationValue> values_;
  std::map<std::uint16_t, std::uint16_t> counts_by_label_;
};

}  // namespace

std::vector<ConfigurationValue> list_configuration_values(
    std::span<const ConfigurationText> texts) {
  ValueList list;
  for (const ConfigurationText& text : texts) {
    const ByteView content = text.content;
    for (std::size_t begin = 0, end = 0; begin < content.size(); begin = end + 1) {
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
  for (const Bytes& variable : environment) {
    const std::size_t name_bytes = variable.find('=');
    texts.push_back({variable.substr(0, name_bytes), variable.substr(name_bytes + 1)});
  }
  return texts;
}

bool is_code_file(ByteView path, ByteView content) {
  constexpr auto kScriptSuffixes = std::to_array<ByteView>(
      {".cjs", ".js", ".lua", ".mjs", ".php", ".pl", ".pm", ".py", ".rb", ".sh", ".tcl"});
  return content.starts_with("#!") || content.find('\0') != ByteView::npos ||
         std::ranges::any_of(kScriptSuffixes, [&](ByteView end) { return path.ends_with(end); });
}

bool has_code_word(ByteView code, ByteView word, bool is_library) {
  constexpr std::size_t kMinUndelimitedBytes = 6;
  if (word.empty() || is_decimal(word)) return false;
  const bool needs_delimiters = is_library || word.size() < kMinUndelimitedBytes;
  Bytes upper_case(word);
  for (char& byte : upper_case)
    byte = static_cast<char>(std::toupper(static_cast<unsigned char>(byte)));
  for (const Bytes& form : std::set{Bytes(word), to_lower_case(word), upper_case}) {
    const std::boyer_moore_horspool_searcher searcher(form.data(), form.data() + form.size());
    const char* const end = code.data() + code.size();
    for (const char* match = code.data(); (match = std::search(match, end, searcher)) != end;
         ++match) {
      const auto offset = static_cast<std::size_t>(match - code.data());
      const std::size_t next = offset + form.size();
      if (!needs_delimiters || ((offset == 0 || !is_word_byte(code[offset - 1])) &&
                                (next == code.size() || !is_word_byte(code[next]))))
        return true;
    }
  }
  return false;
}

std::uint32_t hash_fnv1a(ByteView bytes) {
  std::uint32_t hash = 2166136261;
  for (const char byte : bytes) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 16777619;
  return hash;
}

}  // namespace tocsin::binding
