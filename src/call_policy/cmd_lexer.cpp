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
    if (word.text.empty() || std::exchange(is_redirection_, false)) return;
    const bool precedes_command = is_keyword(word.text, "call") || is_keyword(word.text, "start") ||
                                  word.text.starts_with('/');
    if (!command_.empty() || !precedes_command) command_.push_back(std::move(word));
  }

  void end_command() {
    end_word();
    is_redirection_ = false;
    if (!command_.empty()) commands_.push_back(std::exchange(command_, {}));
  }

  std::vector<ShellCommand> commands_;
  ShellCommand command_;
  SourceText word_;
  char previous_character_ = '\0';
  bool is_quoted_ = false;
  bool is_escaped_ = false;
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
