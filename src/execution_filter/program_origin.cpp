#include "execution_filter/program_origin.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <set>
#include <span>

#include "call_policy/cmd_lexer.h"

namespace tocsin {
namespace {

using std::string_view;

constexpr string_view kOperators = ";&|\n(`";
constexpr std::array<string_view, 3> kSpacedOperators = {" | ", " && ", " || "};
constexpr char kSeparators[] = {'/', std::filesystem::path::preferred_separator, '\0'};
constexpr string_view kSystemShell = "/bin/sh";  // What system and popen run.
// Each name costs a search of the constants. No service's own command has this many.
constexpr std::size_t kMaxProgramCount = 256;
constexpr std::size_t kMaxFileNameBytes = 255;
constexpr std::size_t kVectorBytes = 16;

bool is_alphanumeric(char character) { return std::isalnum(static_cast<unsigned char>(character)); }

bool is_name_character(char character) {
  return is_alphanumeric(character) || string_view("_-.+").find(character) != string_view::npos;
}

// Other bytes next to a match show that it is binary data.
bool is_delimiter(char character) {
  return character == '\0' || character == '\n' || character == '\t' || character == '\r' ||
         (character >= ' ' && character <= '~' && !is_name_character(character));
}

// Whether the section holds `word`, and not as part of a longer name.
bool contains_word(const ServiceConstants::Section& section, string_view word) {
  const auto& [text, is_referenced] = section;
  for (std::size_t index = text.find(word); index != string_view::npos && !word.empty();
       index = text.find(word, index + 1)) {
    const std::size_t end = index + word.size();
    if (end < text.size() && !is_delimiter(text[end])) continue;
    // The linker stores a string as the tail of a longer one if it can.
    if (index == 0 || is_delimiter(text[index - 1]) || !is_name_character(word.front()) ||
        (is_referenced && word.size() > 1 && is_referenced(index))) {
      return true;
    }
  }
  return false;
}

// The text that the service could have used for one call.
class ServiceText {
 public:
  ServiceText(string_view flat_call, const ServiceConstants& constants)
      : flat_call_(flat_call), constants_(constants) {}

  // Whether a constant or the configuration holds `word`.
  [[nodiscard]] bool has_word(string_view word) const {
    return std::ranges::any_of(constants_.sections,
                               [&](const auto& section) { return contains_word(section, word); });
  }

  bool has_data_word(string_view word) {
    if (!constants_.read_data_files || word.size() < 2) return false;
    if (!data_texts_) data_texts_ = constants_.read_data_files();
    return std::ranges::any_of(*data_texts_,
                               [&](const Bytes& text) { return contains_word({text}, word); });
  }

  // Whether the byte of the call is part of a literal that the calling functions use.
  bool is_literal(std::size_t offset) { return get_origins()[offset] != Origin::Unknown; }
  // Delimiters have many uses, so an operator needs a literal that is meant for the shell.
  bool is_own_operator(std::size_t offset) { return get_origins()[offset] == Origin::ShellLiteral; }

 private:
  enum class Origin : std::uint8_t { Unknown, Literal, ShellLiteral };

  const std::vector<Origin>& get_origins() {
    if (!origins_.empty()) return origins_;
    origins_.resize(flat_call_.size());
    const std::vector<FunctionLiterals> functions = constants_.list_literals();
    // A client cannot change which function starts the script.
    const auto starts_script = [this](const FunctionLiterals& literals) {
      return std::ranges::any_of(literals, [this](string_view literal) {
        return literal.size() > 1 && script_.starts_with(literal);
      });
    };
    const bool is_start_known = std::ranges::any_of(functions, starts_script);
    for (const FunctionLiterals& literals : functions) {
      const bool builds_script = !is_start_known || starts_script(literals);
      for (const string_view literal : literals) mark_literal(literal, builds_script);
    }
    return origins_;
  }

  void mark_literal(string_view literal, bool builds_script) {
    const bool is_for_shell =
        builds_script || std::ranges::any_of(kSpacedOperators, [&](string_view text) {
          return literal.find(text) != string_view::npos;
        });
    // Most messages end with a newline, and no command that is continued does.
    literal = literal.substr(0, literal.find_last_not_of("\r\n") + 1);
    for (std::size_t index = flat_call_.find(literal);
         index != string_view::npos && !literal.empty();
         index = flat_call_.find(literal, index + literal.size())) {
      for (Origin& origin : std::span(origins_).subspan(index, literal.size())) {
        origin = std::max(origin, is_for_shell ? Origin::ShellLiteral : Origin::Literal);
      }
    }
  }

  string_view flat_call_;
  string_view script_ =
      flat_call_.substr(flat_call_.rfind('\0', flat_call_.size() - 2) + 1);  // The last argument.
  const ServiceConstants& constants_;
  std::vector<Origin> origins_;
  std::optional<std::vector<Bytes>> data_texts_;
};

// A name is the service's own if its file name is, or a prefix that confines it, as "report-" does.
bool is_named_by_service(const SourceText& name, ServiceText& text, const CallPolicy& policy) {
  const string_view path = name.text;
  const auto is_own_range = [&](std::size_t begin, std::size_t end) {
    return (end - begin > 1 && text.has_word(path.substr(begin, end - begin))) ||
           std::ranges::all_of(std::span(name.offsets).subspan(begin, end - begin),
                               [&](std::size_t offset) { return text.is_literal(offset); });
  };
  const std::size_t file_name_index = path.find_last_of(kSeparators) + 1;
  if (file_name_index < path.size() && is_own_range(file_name_index, path.size())) return true;
  for (std::size_t end = 2; end < std::min<std::size_t>(path.size(), kMaxFileNameBytes); ++end) {
    if (is_alphanumeric(path[end - 1]) || is_program_chosen_by_client(path, end, policy)) continue;
    if (is_own_range(0, end) || (path[end - 1] == '/' && is_own_range(0, end - 1))) return true;
  }
  // A name that a format such as "stage%d" has computed.
  const std::size_t number_index = path.find_last_not_of("0123456789") + 1;
  const auto is_literal = [&](std::size_t offset) { return text.is_literal(offset); };
  return (number_index > file_name_index + 1 &&
          std::ranges::all_of(std::span(name.offsets).first(number_index).subspan(file_name_index),
                              is_literal)) ||
         text.has_data_word(path);
}

// Returns the first offset of each program name that remains if the bytes at `offsets` are letters.
std::set<std::size_t> find_names_without(Bytes flat_call, const std::vector<std::size_t>& offsets) {
  for (const std::size_t offset : offsets) flat_call[offset] = 'x';
  std::vector<std::string> words;
  for (std::size_t index = 0; index < flat_call.size(); index += words.back().size() + 1) {
    words.emplace_back(flat_call.c_str() + index);
  }
  std::set<std::size_t> name_offsets;
  for (const SourceText& name : find_program_names(words[0], {words.begin() + 1, words.end()})) {
    name_offsets.insert(name.offsets.front());
  }
  return name_offsets;
}

bool is_introduced_by_client(const SourceText& name, const Bytes& flat_call, ServiceText& text) {
  const std::size_t last_offset = flat_call.find_last_of(kOperators, name.offsets.front());
  if (last_offset == Bytes::npos) return false;
  const string_view clause =
      string_view(flat_call).substr(0, name.offsets.back() + 1).substr(last_offset);
  if (text.has_word(clause)) return false;
  std::vector<std::size_t> operator_offsets;
  for (std::size_t offset = 0; offset <= last_offset; ++offset) {
    if (kOperators.find(flat_call[offset]) != string_view::npos) operator_offsets.push_back(offset);
  }
  // Operators in quoted arguments are common, and decided without the cost of finding literals.
  if (find_names_without(flat_call, operator_offsets).contains(name.offsets.front())) return false;
  std::erase_if(operator_offsets, [&](std::size_t offset) { return text.is_own_operator(offset); });
  if (find_names_without(flat_call, operator_offsets).contains(name.offsets.front())) return false;
  // In a data file, an operator without a space is more likely to separate fields or lines.
  return clause.starts_with('\n') || clause.find(' ') != 1 || !text.has_data_word(clause);
}

}  // namespace

bool has_foreign_program(const ObservedExec& call, const ServiceConstants& constants,
                         const CallPolicy& policy) {
  const Bytes flat_call = flatten_exec_call(call.path, call.arguments);
  std::vector<SourceText> names = find_program_names(call.path, call.arguments);
  if (names.size() > kMaxProgramCount) return true;
  if (call.arguments.size() > 2 && ((call.path == kSystemShell && call.arguments[1] == "-c") ||
                                    (is_cmd_interpreter(call.path) && call.arguments[1] == "/c"))) {
    names.erase(names.begin());
  }
  ServiceText text(flat_call, constants);
  return std::ranges::any_of(names, [&](const SourceText& name) {
    return std::ranges::count(policy.allowed_programs, name.text) == 0 &&
           (is_introduced_by_client(name, flat_call, text) ||
            !is_named_by_service(name, text, policy));
  });
}

string_view get_text_prefix(ByteView bytes) {
  const auto* const end = std::ranges::find_if(bytes, [](char byte) {
    return (byte < ' ' || byte > '~') && byte != '\n' && byte != '\r' && byte != '\t';
  });
  return {bytes.begin(), end};
}

void append_string_literals(ByteView bytes, FunctionLiterals& literals) {
  string_view text = get_text_prefix(bytes);
  // A vector constant has no terminator, and any other text without one is binary data.
  if (text.size() >= kVectorBytes) literals.push_back(text.substr(0, kVectorBytes));
  if (text.size() < bytes.size() && bytes[text.size()] != '\0') return;
  for (std::size_t index = 0; (index = text.find('%')) != string_view::npos;) {
    literals.push_back(text.substr(0, index));
    const std::size_t last_index = text.find_first_of("diouxXeEfFgGaAcspnm%", index + 1);
    text.remove_prefix(std::min(last_index, text.size() - 1) + 1);
    if (text == ";") return;  // It ends a record, not a command that another one follows.
  }
  literals.push_back(text);
}

}  // namespace tocsin
