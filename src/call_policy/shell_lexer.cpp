#include "call_policy/shell_lexer.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <string_view>

namespace tocsin {
namespace {

using std::string_view;

constexpr string_view kWordDelimiters = " \t\n;&|()<>";
constexpr std::size_t kMaxSourceBytes = 4096;
constexpr std::array<string_view, 12> kReservedWords = {
    "!", "{", "}", "do", "done", "elif", "else", "fi", "if", "then", "until", "while"};

bool is_assignment(string_view word, bool is_bash) {
  const std::size_t index =
      std::ranges::find_if(word,
                           [](unsigned char character) {
                             return std::isalnum(character) == 0 && character != '_';
                           }) -
      word.begin();
  if (index == 0 || std::isdigit(static_cast<unsigned char>(word[0])) != 0) return false;
  const string_view rest = word.substr(index);
  return rest.starts_with('=') ||
         (is_bash && (rest.starts_with("+=") ||
                      (rest.starts_with('[') && (rest.find("]=") != string_view::npos ||
                                                 rest.find("]+=") != string_view::npos))));
}

class ShellLexer {
 public:
  ShellLexer(const SourceText& script, bool is_bash, std::size_t depth)
      : script_(script), is_bash_(is_bash), depth_(depth) {}

  std::vector<ShellCommand> split_commands() {
    read_command_list(/*ends_at_parenthesis=*/false);
    return std::move(commands_);
  }

 private:
  enum class Context {
    Command,
    LoopVariable,
    LoopHeader,
    LoopWords,
    CaseWord,
    CaseHeader,
    CasePattern,
    Conditional,
    FunctionName
  };

  struct CommandList {
    ShellCommand command;
    Context context = Context::Command;
    std::size_t subshell_depth = 0;
    bool has_prefix = false;  // After an assignment or a redirection, no word is reserved.
  };

  struct HereDocument {
    std::string delimiter;
    bool is_quoted = false;
    bool strips_tabs = false;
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

  void read_command_list(bool ends_at_parenthesis) {
    CommandList list;
    for (skip_characters(" \t"); !is_at_end(); skip_characters(" \t")) {
      const bool owns_parenthesis = list.context == Context::CasePattern || list.subshell_depth > 0;
      if (ends_at_parenthesis && !owns_parenthesis && consume_text(")")) break;
      if (consume_text("#")) {
        if (has_redirection_) add_marker(kCommentMarker, index_ - 1);
        skip_to_line_end();
      } else if (!consume_text("\\\n") && !read_redirection(list) && !read_parentheses(list) &&
                 !read_operator(list)) {
        const std::size_t start_index = index_;
        SourceText word = read_word();
        add_word(list, std::move(word), get_source(start_index));
      }
    }
    finish_command(list);
  }

  // Returns the text from start_index to the current index, without line continuations.
  [[nodiscard]] std::string get_source(std::size_t start_index) const {
    std::string source;
    for (std::size_t index = start_index; index < index_ && source.size() < kMaxSourceBytes;
         ++index) {
      if (script_.text.compare(index, 2, "\\\n") == 0) {
        ++index;
      } else {
        source += script_.text[index];
      }
    }
    return source;
  }

  [[nodiscard]] bool is_at_process_substitution() const {
    return is_bash_ && (get_remaining().starts_with("<(") || get_remaining().starts_with(">("));
  }

  // Reads parentheses that start no subshell: those of a function definition, an array, a pattern
  // or arithmetic. Any others after a word are a syntax error, and run nothing either.
  bool read_parentheses(CommandList& list) {
    if (!get_remaining().starts_with('(') || list.context == Context::CasePattern ||
        list.context == Context::Conditional)
      return false;
    if (list.command.empty() && !list.has_prefix) {
      if (!is_bash_ || !is_at_arithmetic()) return false;
      if (list.context == Context::LoopVariable) list.context = Context::LoopHeader;
    }
    ++index_;
    skip_characters(" \t");
    if (list.command.size() == 1 && consume_text(")")) {
      list.command.clear();
    } else {
      skip_group();
    }
    return true;
  }

  // Bash reads two opening parentheses as subshells unless they close together.
  bool is_at_arithmetic() {
    if (!get_remaining().starts_with("((")) return false;
    std::size_t level = 0;
    for (std::size_t index = index_ + 1; index < script_.text.size(); ++index) {
      if (remaining_lookahead_bytes_ == 0) return false;
      --remaining_lookahead_bytes_;
      const char character = script_.text[index];
      if (character == '\\') ++index;
      if (character == '\'' || character == '"')
        index = std::min(script_.text.find(character, index + 1), script_.text.size());
      if (character == '(') ++level;
      if (character == ')' && --level == 0) return script_.text.compare(index, 2, "))") == 0;
    }
    return false;
  }

  // Reads up to the parenthesis that closes an open one. Only substitutions in between run.
  void skip_group(bool has_quotes = true) {
    SourceText text;
    for (std::size_t level = 1; level > 0 && !is_at_end();) {
      if (consume_text("(")) {
        ++level;
      } else if (consume_text(")")) {
        --level;
      } else if (has_quotes) {
        read_word_part(text);
      } else {
        read_expandable_character(text, /*is_quoted=*/true);
      }
    }
  }

  bool read_operator(CommandList& list) {
    const char character = script_.text[index_];
    if (kWordDelimiters.find(character) == string_view::npos || is_at_process_substitution())
      return false;
    ++index_;
    if (character == '\n') read_here_documents();
    if (list.context == Context::CasePattern) {
      if (character == ')') list.context = Context::Command;
      return true;
    }
    if (character == '(') ++list.subshell_depth;
    if (character == ')' && list.subshell_depth > 0) --list.subshell_depth;
    if (list.context == Context::Conditional || list.context == Context::CaseHeader ||
        (list.context == Context::LoopHeader && character == '\n'))
      return true;
    finish_command(list);
    const bool ends_case =
        character == ';' && (consume_text(";") || (is_bash_ && consume_text("&")));
    list.context = ends_case ? Context::CasePattern : Context::Command;
    return true;
  }

  bool read_redirection(CommandList& list) {
    const std::size_t start_index = index_;
    if (is_bash_) {
      skip_characters("0123456789");
    } else if (std::isdigit(static_cast<unsigned char>(script_.text[index_])) != 0) {
      ++index_;
    }
    if (is_bash_ && index_ == start_index && get_remaining().starts_with("&>")) ++index_;
    const bool strips_tabs = consume_text("<<-");
    const bool is_here_document =
        strips_tabs || (!get_remaining().starts_with("<<<") && consume_text("<<"));
    if (!is_here_document &&
        (is_at_process_substitution() || (!consume_text("<") && !consume_text(">")))) {
      index_ = start_index;
      return false;
    }
    if (!is_here_document && !consume_text("<<") && !consume_text(">") && !consume_text("&"))
      consume_text("|");
    add_marker(kRedirectionMarker, script_.text.find_first_of("<>", start_index));
    has_redirection_ = true;
    skip_characters(" \t");
    const std::size_t word_index = index_;
    SourceText operand = read_word();
    const bool is_quoted = get_source(word_index).find_first_of("'\"\\") != std::string::npos;
    if (is_here_document)
      here_documents_.push_back({std::move(operand.text), is_quoted, strips_tabs});
    list.has_prefix = list.context == Context::Command;
    return true;
  }

  void read_here_documents() {
    std::vector<HereDocument> documents;
    documents.swap(here_documents_);
    for (const HereDocument& document : documents) {
      const std::string last_line = document.delimiter + '\n';
      while (!is_at_end()) {
        if (document.strips_tabs) skip_characters("\t");
        if (consume_text(last_line)) break;
        SourceText line;
        read_quoted_text(line, "\n", !document.is_quoted);
      }
    }
  }

  // `source` has the word's quotes, so a quoted word is neither reserved nor an assignment.
  void add_word(CommandList& list, SourceText word, string_view source) const {
    if (list.context != Context::Command) {
      list.context = get_next_context(list.context, source);
    } else if (list.command.empty() && is_assignment(source, is_bash_)) {
      list.has_prefix = true;
    } else if (!list.command.empty() || list.has_prefix || !apply_reserved_word(list, source)) {
      list.command.push_back(std::move(word));
    }
  }

  static Context get_next_context(Context context, string_view word) {
    switch (context) {
      case Context::LoopVariable:
        return Context::LoopHeader;
      case Context::LoopHeader:
        return word == "in" ? Context::LoopWords : Context::Command;
      case Context::CaseWord:
        return Context::CaseHeader;
      case Context::CaseHeader:
        return Context::CasePattern;
      case Context::CasePattern:
        return word == "esac" ? Context::Command : context;
      case Context::Conditional:
        return word == "]]" ? Context::Command : context;
      case Context::FunctionName:
        return Context::Command;
      default:
        return context;
    }
  }

  bool apply_reserved_word(CommandList& list, string_view word) const {
    if (word == "for" || (is_bash_ && word == "select")) list.context = Context::LoopVariable;
    if (word == "case") list.context = Context::CaseWord;
    if (is_bash_ && word == "[[") list.context = Context::Conditional;
    if (is_bash_ && word == "function") list.context = Context::FunctionName;
    const bool is_timed = word == "time" && !get_remaining().starts_with(" -");
    return list.context != Context::Command || word == "esac" ||
           (is_bash_ && (is_timed || word == "coproc")) ||
           std::ranges::find(kReservedWords, word) != kReservedWords.end();
  }

  void add_marker(string_view marker, std::size_t index) {
    commands_.push_back(
        {{std::string(marker), std::vector(marker.size(), script_.offsets[index])}});
  }

  void finish_command(CommandList& list) {
    list.has_prefix = false;
    if (!list.command.empty()) commands_.push_back(std::move(list.command));
    list.command.clear();
  }

  SourceText read_word() {
    SourceText word;
    while (!is_at_end() && (kWordDelimiters.find(script_.text[index_]) == string_view::npos ||
                            is_at_process_substitution())) {
      read_word_part(word);
    }
    return word;
  }

  void read_word_part(SourceText& word) {
    if (is_bash_ && consume_text("$'")) {
      while (!is_at_end() && !consume_text("'")) {
        consume_text("\\");
        copy_character(word);
      }
    } else if (consume_text("'")) {
      read_quoted_text(word, "'", false);
    } else if (consume_text("\"") || (is_bash_ && consume_text("$\""))) {
      read_quoted_text(word, "\"", true);
    } else {
      read_expandable_character(word, /*is_quoted=*/false);
    }
  }

  void read_quoted_text(SourceText& word, string_view terminator, bool is_expanded) {
    while (!is_at_end() && !consume_text(terminator)) {
      if (is_expanded) {
        read_expandable_character(word, /*is_quoted=*/true);
      } else {
        copy_character(word);
      }
    }
  }

  void read_expandable_character(SourceText& word, bool is_quoted) {
    if (consume_text("\\\n")) return;
    if (consume_text("\\") || depth_ >= kMaxShellNestingDepth) {
      copy_character(word);
      return;
    }
    ++depth_;
    if (get_remaining().starts_with("$(") || (!is_quoted && is_at_process_substitution())) {
      read_substitution();
    } else if (consume_text("`")) {
      read_backquoted_commands(is_quoted);
    } else if (get_remaining().starts_with("${")) {
      copy_character(word);  // The dollar sign stands for the unknown value.
      skip_parameter(is_quoted);
    } else {
      if (get_remaining().starts_with("$$")) copy_character(word);
      copy_character(word);
    }
    --depth_;
  }

  void read_substitution() {
    const bool has_dollar_sign = script_.text[index_++] == '$';
    const bool is_arithmetic =
        has_dollar_sign && (is_bash_ ? is_at_arithmetic() : get_remaining().starts_with("(("));
    ++index_;
    if (is_arithmetic) return skip_group(/*has_quotes=*/false);
    read_command_list(/*ends_at_parenthesis=*/true);
  }

  void skip_parameter(bool is_quoted) {
    SourceText text;
    while (!is_at_end() && !consume_text("}")) {
      if (is_quoted && !get_remaining().starts_with('"')) {
        read_expandable_character(text, is_quoted);
      } else {
        read_word_part(text);
      }
    }
  }

  // The shell finds the closing backquote first, and removes one level of backslashes.
  void read_backquoted_commands(bool is_quoted) {
    SourceText script;
    while (!is_at_end() && !consume_text("`")) {
      const string_view pair = get_remaining().substr(0, 2);
      if (pair == "\\`" || pair == "\\\\" || pair == "\\$" || (is_quoted && pair == "\\\""))
        ++index_;
      copy_character(script);
    }
    std::ranges::move(ShellLexer(script, is_bash_, depth_).split_commands(),
                      std::back_inserter(commands_));
  }

  const SourceText& script_;
  bool is_bash_;
  std::size_t depth_;
  std::size_t index_ = 0;
  bool has_redirection_ = false;
  std::size_t remaining_lookahead_bytes_ = kMaxShellNestingDepth * script_.text.size();
  std::vector<HereDocument> here_documents_;  // Their bodies start after the next newline.
  std::vector<ShellCommand> commands_;
};

}  // namespace

std::vector<ShellCommand> split_shell_commands(const SourceText& script, ShellDialect dialect,
                                               bool adds_markers) {
  auto commands = ShellLexer(script, dialect == ShellDialect::Bash, 0).split_commands();
  if (!adds_markers)
    std::erase_if(commands,
                  [](const ShellCommand& command) { return is_shell_marker(command.front()); });
  return commands;
}

}  // namespace tocsin
