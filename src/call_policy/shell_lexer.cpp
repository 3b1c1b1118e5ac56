#include "call_policy/shell_lexer.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <string_view>

namespace tocsin {
namespace {

using std::string_view;

constexpr string_view kWordDelimiters = " \t\n;&|()<>";
constexpr std::array<string_view, 12> kReservedWords = {
    "!", "{", "}", "do", "done", "elif", "else", "fi", "if", "then", "until", "while"};

bool is_assignment(string_view word) {
  const auto* const name_end = std::find_if(word.begin(), word.end(), [](unsigned char character) {
    return std::isalnum(character) == 0 && character != '_';
  });
  return name_end != word.begin() && name_end != word.end() && *name_end == '=';
}

class ShellLexer {
 public:
  explicit ShellLexer(const SourceText& script) : script_(script) {}

  std::vector<ShellCommand> split_commands() {
    read_command_list("");
    return std::move(commands_);
  }

 private:
  enum class Context { Command, LoopHeader, CaseHeader, CasePattern, Conditional };

  struct CommandList {
    ShellCommand command;
    Context context = Context::Command;
    std::size_t subshell_depth = 0;
  };

  struct HereDocument {
    std::string delimiter;
    bool is_quoted = false;
  };

  [[nodiscard]] string_view get_remaining() const {
    return string_view(script_.text).substr(index_);
  }
  [[nodiscard]] bool is_at_end() const { return index_ == script_.text.size(); }

  bool consume_text(string_view expected) {
    if (expected.empty() || !get_remaining().starts_with(expected)) return false;
    index_ += expected.size();
    return true;
  }

  void skip_characters(string_view characters) {
    index_ = std::min(script_.text.find_first_not_of(characters, index_), script_.text.size());
  }

  void skip_to_line_end() {
    index_ = std::min(script_.text.find('\n', index_), script_.text.size());
  }

  void copy_character(SourceText& word) {
    if (is_at_end()) return;
    word.append(script_.text[index_], script_.offsets[index_]);
    ++index_;
  }

  void read_command_list(string_view terminator) {
    CommandList list;
    for (skip_characters(" \t"); !is_at_end(); skip_characters(" \t")) {
      const bool owns_parenthesis = list.context == Context::CasePattern || list.subshell_depth > 0;
      if ((terminator != ")" || !owns_parenthesis) && consume_text(terminator)) break;
      if (consume_text("#")) {
        skip_to_line_end();
      } else if (!consume_text("\\\n") && !read_redirection(terminator) && !read_operator(list)) {
        const std::size_t start_index = index_;
        SourceText word = read_word(terminator);
        const bool is_quoted = word.text.size() != index_ - start_index;
        add_word(list, std::move(word), is_quoted);
      }
    }
    finish_command(list);
  }

  bool read_operator(CommandList& list) {
    const char character = script_.text[index_];
    if (kWordDelimiters.find(character) == string_view::npos) return false;
    ++index_;
    if (character == '\n') read_here_documents();
    if (list.context == Context::CasePattern) {
      if (character == ')') list.context = Context::Command;
      return true;
    }
    if (character == '(') ++list.subshell_depth;
    if (character == ')' && list.subshell_depth > 0) --list.subshell_depth;
    if (list.context == Context::Conditional || list.context == Context::CaseHeader) return true;
    finish_command(list);
    list.context = character == ';' && consume_text(";") ? Context::CasePattern : Context::Command;
    return true;
  }

  bool read_redirection(string_view terminator) {
    const std::size_t start_index = index_;
    skip_characters("0123456789");
    const bool is_here_document =
        !get_remaining().starts_with("<<<") && (consume_text("<<-") || consume_text("<<"));
    if (!is_here_document && !consume_text("<") && !consume_text(">")) {
      index_ = start_index;
      return false;
    }
    skip_characters("<>&|");
    skip_characters(" \t");
    const std::size_t word_index = index_;
    SourceText operand = read_word(terminator);
    const bool is_quoted = operand.text.size() != index_ - word_index;
    if (is_here_document) here_documents_.push_back({std::move(operand.text), is_quoted});
    return true;
  }

  void read_here_documents() {
    std::vector<HereDocument> documents;
    documents.swap(here_documents_);
    for (const HereDocument& document : documents) {
      const std::string last_line = document.delimiter + '\n';
      for (skip_characters("\t"); !is_at_end() && !consume_text(last_line); skip_characters("\t")) {
        SourceText line;
        read_quoted_text(line, "\n", !document.is_quoted);
      }
    }
  }

  static void add_word(CommandList& list, SourceText word, bool is_quoted) {
    const string_view keyword = is_quoted ? string_view() : string_view(word.text);
    if (list.context != Context::Command) {
      if (list.context == Context::CaseHeader && keyword == "in") {
        list.context = Context::CasePattern;
      } else if ((list.context == Context::CasePattern && keyword == "esac") ||
                 (list.context == Context::Conditional && keyword == "]]")) {
        list.context = Context::Command;
      }
    } else if (!list.command.empty() ||
               (!apply_reserved_word(list, keyword) && !is_assignment(word.text))) {
      list.command.push_back(std::move(word));
    }
  }

  static bool apply_reserved_word(CommandList& list, string_view word) {
    if (word == "for") list.context = Context::LoopHeader;
    if (word == "case") list.context = Context::CaseHeader;
    if (word == "[[") list.context = Context::Conditional;
    return list.context != Context::Command || word == "esac" ||
           std::ranges::find(kReservedWords, word) != kReservedWords.end();
  }

  void finish_command(CommandList& list) {
    if (!list.command.empty()) commands_.push_back(std::move(list.command));
    list.command.clear();
  }

  SourceText read_word(string_view terminator) {
    SourceText word;
    while (!is_at_end() && kWordDelimiters.find(script_.text[index_]) == string_view::npos &&
           get_remaining().substr(0, 1) != terminator) {
      if (consume_text("'")) {
        read_quoted_text(word, "'", false);
      } else if (consume_text("\"")) {
        read_quoted_text(word, "\"", true);
      } else {
        read_expandable_character(word);
      }
    }
    return word;
  }

  void read_quoted_text(SourceText& word, string_view terminator, bool is_expanded) {
    while (!is_at_end() && !consume_text(terminator)) {
      if (is_expanded) {
        read_expandable_character(word);
      } else {
        copy_character(word);
      }
    }
  }

  void read_expandable_character(SourceText& word) {
    if (consume_text("\\\n")) return;
    if (consume_text("\\") || depth_ == kMaxShellNestingDepth) {
      copy_character(word);
      return;
    }
    ++depth_;
    SourceText expansion;
    if (consume_text("$((")) {
      read_quoted_text(expansion, "))", true);
    } else if (consume_text("$(")) {
      read_command_list(")");
    } else if (consume_text("`")) {
      read_command_list("`");
    } else if (get_remaining().starts_with("${")) {
      copy_character(word);  // The dollar sign stands for the unknown value.
      read_quoted_text(expansion, "}", true);
    } else {
      copy_character(word);
    }
    --depth_;
  }

  const SourceText& script_;
  std::size_t index_ = 0;
  std::size_t depth_ = 0;
  std::vector<HereDocument> here_documents_;  // Their bodies start after the next newline.
  std::vector<ShellCommand> commands_;
};

}  // namespace

std::vector<ShellCommand> split_shell_commands(const SourceText& script) {
  return ShellLexer(script).split_commands();
}

}  // namespace tocsin
