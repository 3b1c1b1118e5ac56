#include "call_policy/cmd_lexer.h"

#include <algorithm>
#include <utility>

namespace tocsin {
namespace {

bool is_keyword(std::string_view word, std::string_view keyword) {
  return std::ranges::equal(word, keyword, {},
                            [](unsigned char character) { return std::tolower(character); });
}

bool is_one_of(char character, std::string_view characters) {
  return characters.find(character) != std::string_view::npos;
}

class CmdLexer {
 public:
  void add_character(char character, std::size_t offset) {
    const char previous_character = std::exchange(previous_character_, character);
    if (std::exchange(is_escaped_, false) || (is_quoted_ && character != '"')) {
      word_.append(character, offset);
      previous_character_ = '\0';
    } else if (character == '"') {
      starts_with_quote_ |= word_.text.empty();
      is_quoted_ = !is_quoted_;
    } else if (character == '^') {
      is_escaped_ = true;
    } else if (is_one_of(character, "<>") || (character == '&' && previous_character == '>')) {
      end_word();
      is_redirection_ = true;
    } else if (is_one_of(character, "&|\n")) {
      end_command();
    } else if (is_one_of(character, " \t\r,;=()") || (character == '@' && word_.text.empty())) {
      end_word();
    } else {
      word_.append(character, offset);
    }
  }

  std::vector<ShellCommand> take_commands() {
    end_command();
    return std::move(commands_);
  }

 private:
  void end_word() {
    SourceText word = std::exchange(word_, {});
    const bool starts_with_quote = std::exchange(starts_with_quote_, false);
    if ((word.text.empty() && !starts_with_quote) || std::exchange(is_redirection_, false)) return;
    if (command_.empty() && precedes_command(word.text, starts_with_quote)) return;
    if (!word.text.empty()) command_.push_back(std::move(word));
  }

  // The first quoted argument of `start` is the window's title, and three options have a value.
  bool precedes_command(std::string_view word, bool starts_with_quote) {
    if (std::exchange(expects_value_, false)) return true;
    if (starts_with_quote && std::exchange(expects_title_, false)) return true;
    const bool is_option = follows_start_ && !starts_with_quote && word.starts_with('/');
    expects_value_ =
        is_keyword(word, "/d") || is_keyword(word, "/node") || is_keyword(word, "/affinity");
    expects_value_ &= is_option;
    const bool is_start = is_keyword(word, "start");
    expects_title_ |= is_start;
    follows_start_ |= is_start;
    return is_keyword(word, "call") || is_start || is_option;
  }

  void end_command() {
    end_word();
    is_redirection_ = follows_start_ = expects_title_ = expects_value_ = false;
    if (!command_.empty()) commands_.push_back(std::exchange(command_, {}));
  }

  std::vector<ShellCommand> commands_;
  ShellCommand command_;
  SourceText word_;
  char previous_character_ = '\0';
  bool is_quoted_ = false;
  bool is_escaped_ = false;
  bool starts_with_quote_ = false;  // Of word_.
  bool follows_start_ = false;
  bool expects_title_ = false;
  bool expects_value_ = false;
  bool is_redirection_ = false;
};

}  // namespace

bool is_cmd_interpreter(std::string_view program) {
  const std::string_view name = program.substr(program.find_last_of("/\\") + 1);
  return is_keyword(name, "cmd") || is_keyword(name, "cmd.exe");
}

std::vector<ShellCommand> split_cmd_commands(const SourceText& script) {
  // If the script starts with a quotation mark, cmd removes that and the last one.
  const std::size_t first_index = script.text.find_first_not_of(" \t");
  const bool is_enclosed = first_index != std::string::npos && script.text[first_index] == '"';
  const std::size_t last_quote_index = script.text.rfind('"');
  CmdLexer lexer;
  for (std::size_t index = 0; index < script.text.size(); ++index) {
    if (!is_enclosed || (index != first_index && index != last_quote_index))
      lexer.add_character(script.text[index], script.offsets[index]);
  }
  return lexer.take_commands();
}

}  // namespace tocsin
