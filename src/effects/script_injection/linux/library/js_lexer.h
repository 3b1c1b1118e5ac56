#pragma once

#include <cstdint>
#include <string>
#include <vector>

// Splits JavaScript into tokens (ECMA-262, chapter 12). It accepts any bytes.
namespace tocsin::hooks {

enum class TokenKind : std::uint8_t { Name, Punctuator, Text, Other };

struct Token {
  TokenKind kind = TokenKind::Other;
  // A name has its escapes decoded. Text is a string, or one part of a template, as it is written.
  std::string text;

  [[nodiscard]] bool is_punctuator(std::string_view value) const {
    return kind == TokenKind::Punctuator && text == value;
  }
};

using Tokens = std::vector<Token>;

// Only a parser can tell some slashes from the start of a regular expression. Where that changes
// what is code, the result has both readings; the likelier one comes first. `is_complete` is false
// if there are more than max_reading_count.
struct Readings {
  std::vector<Tokens> readings;
  bool is_complete = true;
};
[[nodiscard]] Readings split_tokens(std::string_view source, std::size_t max_reading_count);

}  // namespace tocsin::hooks
