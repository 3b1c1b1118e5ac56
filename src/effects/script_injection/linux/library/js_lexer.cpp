#include "effects/script_injection/linux/library/js_lexer.h"

#include <charconv>
#include <deque>

#include "effects/runtime_hooks/linux/library/symbols.h"
#include "effects/script_injection/linux/library/template_names.h"

namespace tocsin::hooks {
namespace {

constexpr std::size_t kNotFound = std::string_view::npos;

std::size_t get_line_break_size(std::string_view text) {
  if (text.starts_with('\n') || text.starts_with('\r')) return 1;
  return has_any_prefix(text, {"\xe2\x80\xa8", "\xe2\x80\xa9"}) ? 3 : 0;
}

// U+00A0, U+1680, U+2000 to U+200A, U+202F, U+205F, U+3000 and U+FEFF are white space too.
std::size_t get_space_size(std::string_view text) {
  if (text.empty()) return 0;
  if (std::string_view(" \t\v\f").find(text.front()) != kNotFound) return 1;
  if (text.starts_with("\xc2\xa0")) return 2;
  if ((text.size() >= 3 && text.starts_with("\xe2\x80") && (text[2] & 0x3f) <= 0xa) ||
      has_any_prefix(
          text, {"\xe1\x9a\x80", "\xe2\x80\xaf", "\xe2\x81\x9f", "\xe3\x80\x80", "\xef\xbb\xbf"}))
    return 3;
  return get_line_break_size(text);
}

void append_code_point(std::string& text, std::uint32_t value) {
  const int continuation_count = value < 0x80 ? 0 : value < 0x800 ? 1 : value < 0x10000 ? 2 : 3;
  const unsigned prefix = continuation_count == 0 ? 0 : 0xff80 >> continuation_count;
  text.push_back(static_cast<char>(prefix | value >> (6 * continuation_count)));
  for (int index = continuation_count; index-- > 0;)
    text.push_back(static_cast<char>(0x80 | (value >> (6 * index) & 0x3f)));
}

class Lexer {
 public:
  explicit Lexer(std::string_view source) : rest_(source) {}

  // Appends the other reading of each ambiguity to `alternatives`, while it has fewer than
  // max_alternative_count + 1.
  Tokens read_tokens(std::deque<Lexer>& alternatives, std::size_t max_alternative_count) {
    while (!rest_.empty()) {
      if (const std::size_t size = get_space_size(rest_)) {
        follows_line_break_ |= get_line_break_size(rest_) > 0;
        rest_.remove_prefix(size);
      } else if (rest_.starts_with("//")) {
        skip_line();
      } else if (rest_.starts_with("/*")) {
        const std::size_t end = rest_.find("*/", 2);
        skip_bytes(end == kNotFound ? end : end + 2);
        follows_line_break_ = true;
      } else {
        if (is_ambiguous() && alternatives.size() <= max_alternative_count)
          alternatives.emplace_back(*this).read_alternative();
        read_token();
        follows_line_break_ = false;
      }
    }
    return std::move(tokens_);
  }

 private:
  void skip_bytes(std::size_t count) { rest_.remove_prefix(std::min(count, rest_.size())); }
  void skip_line() {
    while (!rest_.empty() && get_line_break_size(rest_) == 0) rest_.remove_prefix(1);
  }

  [[nodiscard]] bool follows_keyword(std::string_view keywords) const {
    const std::size_t count = tokens_.size();
    return count > 0 && tokens_.back().kind == TokenKind::Name &&
           contains_word(keywords, tokens_.back().text) &&
           (count == 1 ||
            (!tokens_[count - 2].is_punctuator(".") && !tokens_[count - 2].is_punctuator("#")));
  }

  [[nodiscard]] bool expects_operand() const {
    if (tokens_.empty()) return true;
    if (tokens_.back().kind == TokenKind::Punctuator)
      return !contains_word(" ) ] } ++ -- ", tokens_.back().text);
    return follows_keyword(
        " case default delete do else extends in instanceof new return throw typeof void ");
  }

  // Returns 0 if no regular expression can start here.
  [[nodiscard]] std::size_t get_pattern_size() const {
    bool is_in_class = false;
    for (std::size_t index = 1; index < rest_.size(); ++index) {
      if (get_line_break_size(rest_.substr(index)) > 0) break;
      if (rest_[index] == '/' && !is_in_class) return index + 1;
      if (rest_[index] == '[' || rest_[index] == ']') is_in_class = rest_[index] == '[';
      if (rest_[index] == '\\') ++index;
    }
    return 0;
  }

  // The likelier reading takes a doubtful slash as a division, and an HTML comment as code. A
  // statement can start after the condition of another, and after any line break.
  [[nodiscard]] bool is_ambiguous() const {
    if (has_any_prefix(rest_, {"<!--", "-->"})) return true;
    if (!rest_.starts_with('/') || expects_operand() || get_pattern_size() == 0) return false;
    const Token& previous = tokens_.back();
    if (previous.is_punctuator(")")) return follows_condition_;
    if (previous.kind == TokenKind::Punctuator) return previous.text != "]";
    return follows_line_break_ || follows_keyword(" await of yield ");
  }

  void read_alternative() {
    if (rest_.starts_with('/')) return read_pattern();
    skip_line();
  }

  void read_token() {
    const char first = rest_.front();
    if (first == '"' || first == '\'' || first == '`') {
      read_text(first);
    } else if (first == '}' && !is_template_brace_.empty() && is_template_brace_.back()) {
      is_template_brace_.pop_back();
      tokens_.push_back({TokenKind::Punctuator, ")"});
      read_text('`');
    } else if (first >= '0' && first <= '9') {
      read_number();
    } else if (is_identifier_byte(first) || first == '\\') {
      read_name();
    } else if (first == '/' && expects_operand() && get_pattern_size() > 0) {
      read_pattern();
    } else {
      read_punctuator();
    }
  }

  void read_pattern() {
    skip_bytes(get_pattern_size());
    while (!rest_.empty() && rest_.front() >= 'a' && rest_.front() <= 'z') rest_.remove_prefix(1);
    tokens_.emplace_back();
  }

  // A dot after a fraction starts a member.
  void read_number() {
    bool may_have_fraction = !rest_.starts_with('0') || rest_.substr(1).starts_with('.');
    for (; !rest_.empty() && (rest_.front() & 0x80) == 0; rest_.remove_prefix(1)) {
      const char byte = rest_.front();
      if (byte == '.' ? !may_have_fraction : !is_identifier_byte(byte)) break;
      may_have_fraction &= byte >= '0' && byte <= '9';
    }
    tokens_.emplace_back();
  }

  void read_text(char quote) {
    std::size_t end = 1;
    while (end < rest_.size() && rest_[end] != quote &&
           !(quote == '`' && rest_.substr(end).starts_with("${")))
      end += rest_[end] == '\\' ? 2 : 1;
    tokens_.push_back({TokenKind::Text, std::string(rest_.substr(1, end - 1))});
    if (end < rest_.size() && rest_[end] == '$') {
      tokens_.push_back({TokenKind::Punctuator, "("});
      is_template_brace_.push_back(true);
      ++end;
    }
    skip_bytes(end + 1);
  }

  void read_name() {
    std::string name;
    while (!rest_.empty() && get_space_size(rest_) == 0) {
      if (rest_.starts_with('\\')) {
        const bool has_braces = rest_.starts_with("\\u{");
        skip_bytes(has_braces ? 3 : 2);
        const std::string_view digits = rest_.substr(0, has_braces ? rest_.find('}') : 4);
        std::uint32_t value = 0;
        std::from_chars(digits.begin(), digits.end(), value, 16);
        append_code_point(
            name, value < 0x80 && !is_identifier_byte(static_cast<char>(value)) ? '_' : value);
        skip_bytes(digits.size() + (has_braces ? 1 : 0));
      } else if (is_identifier_byte(rest_.front())) {
        name.push_back(rest_.front());
        rest_.remove_prefix(1);
      } else {
        break;
      }
    }
    tokens_.push_back({TokenKind::Name, std::move(name)});
  }

  void read_punctuator() {
    std::size_t size = 1;
    if (has_any_prefix(rest_, {"...", "===", "!=="})) {
      size = 3;
    } else if (has_any_prefix(rest_, {"=>", "==", "!=", "<=", ">=", "++", "--",
                                      "+=", "-=", "*=", "/=", "|=", "?="})) {
      size = 2;
    }
    const bool is_optional_member =
        rest_.starts_with("?.") && rest_.size() > 2 && (rest_[2] < '0' || rest_[2] > '9');
    if (is_optional_member) rest_.remove_prefix(1);
    if (rest_.front() == '(') is_condition_.push_back(follows_keyword(" await for if while with "));
    if (rest_.front() == ')' && !is_condition_.empty()) {
      follows_condition_ = is_condition_.back();
      is_condition_.pop_back();
    }
    if (rest_.front() == '{') is_template_brace_.push_back(false);
    if (rest_.front() == '}' && !is_template_brace_.empty()) is_template_brace_.pop_back();
    tokens_.push_back({TokenKind::Punctuator, std::string(rest_.substr(0, size))});
    rest_.remove_prefix(size);
  }

  std::string_view rest_;
  Tokens tokens_;
  std::vector<bool> is_template_brace_;  // For each open brace.
  std::vector<bool> is_condition_;       // For each open parenthesis.
  bool follows_condition_ = false;
  bool follows_line_break_ = false;
};

}  // namespace

Readings split_tokens(std::string_view source, std::size_t max_reading_count) {
  Readings result;
  std::deque<Lexer> lexers = {Lexer(source)};
  for (std::size_t index = 0; index < std::min(lexers.size(), max_reading_count); ++index)
    result.readings.push_back(lexers[index].read_tokens(lexers, max_reading_count));
  result.is_complete = lexers.size() <= max_reading_count;
  return result;
}

}  // namespace tocsin::hooks
