#include "binding/login_commands.h"

#include <algorithm>

#include "binding/login_requests.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr ByteView kEndOfLine = "\r\n";

// Reads a line of `type` and a number, and advances `offset` past it.
std::optional<std::uint64_t> read_resp_header(ByteView message, char type, std::size_t& offset) {
  if (!message.substr(offset).starts_with(type)) return std::nullopt;
  std::size_t end = offset + 1;
  while (end < message.size() && is_digit(message[end])) ++end;
  if (!message.substr(end).starts_with(kEndOfLine)) return std::nullopt;
  const ByteView digits = ByteRange{offset + 1, end}.slice(message);
  offset = end + kEndOfLine.size();
  return parse_decimal(digits);
}

// Returns the leading bulk strings of the array at `offset`, and advances `offset` past them.
std::vector<ByteRange> read_resp_array(ByteView message, std::size_t& offset) {
  const std::uint64_t count = read_resp_header(message, '*', offset).value_or(0);
  std::vector<ByteRange> elements;
  while (elements.size() < count) {
    const auto length = read_resp_header(message, '$', offset);
    if (!length || *length > message.size() - offset) break;
    elements.push_back({offset, offset + *length});
    offset = std::min(elements.back().end + kEndOfLine.size(), message.size());
  }
  return elements;
}

bool has_prefix(ByteView text, ByteView lower_case_prefix) {
  return to_lower_case(text.substr(0, lower_case_prefix.size())) == lower_case_prefix;
}

// AUTH [USER] PASSWORD, or HELLO VERSION [OPTION...] AUTH USER PASSWORD [OPTION...].
ByteRange find_resp_password(ByteView message, std::span<const ByteRange> elements) {
  const auto is_word = [&](std::size_t index, ByteView word) {
    return elements[index].size() == word.size() &&
           has_prefix(elements[index].slice(message), word);
  };
  for (std::size_t index = 0; index + 1 < elements.size(); ++index) {
    if (is_word(index, "auth")) return elements[std::min(index + 2, elements.size() - 1)];
    if (!is_word(0, "hello")) break;
  }
  return {};
}

}  // namespace

std::vector<LoginCommand> list_login_commands(ByteView message) {
  std::vector<LoginCommand> commands;
  for (std::size_t begin = 0, end = 0; begin < message.size(); begin = end) {
    const ByteRange password = find_resp_password(message, read_resp_array(message, end));
    const bool is_line = end == begin;
    if (is_line) end = std::min(message.find('\n', begin), message.size() - 1) + 1;
    const ByteView request = ByteRange{begin, end}.slice(message);
    if (password.size() > 0 || has_prefix(request, "auth ") || has_prefix(request, "login "))
      commands.push_back({{begin, end}, password});
  }
  return commands;
}

}  // namespace tocsin::binding
