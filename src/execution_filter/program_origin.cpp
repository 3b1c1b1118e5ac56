#include "execution_filter/program_origin.h"

#include <algorithm>
#include <array>
#include <bit>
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
// Binary data contains most shorter names by chance.
constexpr std::size_t kMinBinaryNameBytes = 4;

constexpr std::array<string_view, 2> kTemporaryDirectories = {"/tmp/", "/var/tmp/"};
// Their symbolic links lead to every other directory.
constexpr std::array<string_view, 2> kPseudoDirectories = {"/proc/", "/dev/"};

bool contains_in_order(string_view script, const FunctionLiterals& literals) {
  std::size_t index = 0;
  for (const string_view literal : literals) {
    if ((index = script.find(literal, index)) == string_view::npos) return false;
    index += literal.size();
  }
  return script.ends_with(literals.back());
}

// Returns the number of bytes in the first character, or 0 if it is not text.
std::size_t measure_character(ByteView bytes) {
  const char first = bytes.front();
  const std::size_t length = std::countl_one(static_cast<std::uint8_t>(first));
  if (length == 0)
    return (first >= ' ' && first <= '~') || first == '\n' || first == '\r' || first == '\t';
  const auto is_continuation = [](char byte) { return (byte & 0xc0) == 0x80; };
  const bool is_valid = length >= 2 && length <= std::min<std::size_t>(4, bytes.size()) &&
                        std::ranges::all_of(bytes.substr(1, length - 1), is_continuation);
  return is_valid ? length : 0;
}

// Whether a string in binary data is the program's name, or a command that starts with it.
bool contains_command(ByteView data, string_view name) {
  if (name.size() < kMinBinaryNameBytes || name.find_first_of(kOperators) != string_view::npos)
    return false;
  const auto is_printable = [](char byte) { return byte >= ' ' && byte <= '~'; };
  for (std::size_t index = 0; (index = data.find(name, index)) != ByteView::npos; ++index) {
    const std::size_t end = index + name.size();
    if ((index == 0 || !is_printable(data[index - 1])) &&
        (end == data.size() || data[end] == ' ' || !is_printable(data[end])))
      return true;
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
    return contains_word(constants_.sections, word);
  }
  [[nodiscard]] bool has_prefix(string_view prefix) const {
    return contains_prefix(constants_.sections, prefix);
  }
  [[nodiscard]] bool provides_program(string_view directory, string_view path) const {
    const DirectorySource source = find_directory_source(constants_.sections, directory);
    if (source != DirectorySource::Text) return source == DirectorySource::Setting;
    return !constants_.may_be_uploaded || !constants_.may_be_uploaded(path);
  }
  [[nodiscard]] string_view get_working_directory() const { return constants_.working_directory; }

  bool has_data_word(string_view word) {
    if (!constants_.read_data_files || word.size() < 2) return false;
    if (!data_texts_) data_texts_ = constants_.read_data_files();
    return std::ranges::any_of(*data_texts_, [&](const Bytes& text) {
      if (text.find('\0') != Bytes::npos) return contains_command(text, word);
      return contains_word(std::array{ConstantSection{text}}, word);
    });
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
    const std::vector<FunctionLiterals> functions = constants_.list_literals(script_);
    const bool is_start_known = std::ranges::any_of(
        functions, [this](const auto& literals) { return starts_script(literals, script_); });
    for (const FunctionLiterals& literals : functions) {
      const bool builds_script = !is_start_known || starts_script(literals, script_);
      for (const string_view literal : literals) mark_literal(literal, builds_script);
    }
    // The function that formats a command may have returned long before, as with a job queue.
    for (const string_view format : list_format_strings(constants_.sections)) {
      FunctionLiterals literals;
      append_format_literals(format, literals);
      const bool is_candidate = literals.front().empty()
                                    ? !is_start_known && has_spaced_operator(format)
                                    : starts_script({literals.front()}, script_);
      if (!is_candidate || !contains_in_order(script_, literals)) continue;
      for (const string_view literal : literals) mark_literal(literal, /*builds_script=*/true);
    }
    return origins_;
  }

  void mark_literal(string_view literal, bool builds_script) {
    const bool is_for_shell = builds_script || has_spaced_operator(literal);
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

// Removes ".", ".." and repeated separators. Text after the last separator stays as it is.
std::string normalize_prefix(string_view prefix, string_view working_directory) {
  if (prefix.find_first_of(kSeparators) == string_view::npos) return std::string(prefix);
  const std::string path = is_path_separator(prefix.front()) || working_directory.empty()
                               ? std::string(prefix)
                               : fmt::format("{}/{}", working_directory, prefix);
  std::string normal = is_path_separator(path.front()) ? "/" : "./";
  string_view rest = path;
  for (std::size_t index = 0; (index = rest.find_first_of(kSeparators)) != string_view::npos;
       rest.remove_prefix(index + 1)) {
    const string_view component = rest.substr(0, index);
    if (component == "..") {
      if (normal.size() > 2) normal.resize(normal.rfind('/', normal.size() - 2) + 1);
    } else if (!component.empty() && component != ".") {
      normal.append(component).push_back('/');
    }
  }
  return normal.append(rest);
}

// Whether the first `end` bytes of the path leave a client only programs that the service provides.
bool is_confining_prefix(string_view path, std::size_t end, string_view working_directory,
                         const CallPolicy& policy) {
  const string_view prefix = path.substr(0, end);
  // The root of a drive confines no more than "/" does.
  if (end == 3 && prefix[1] == ':' && is_path_separator(prefix[2]) && is_path_separator('\\'))
    return false;
  const string_view rest = path.substr(end);
  const std::string normal = normalize_prefix(prefix, working_directory);
  const auto is_shared = [&](string_view directory) { return directory.starts_with(normal); };
  const auto is_pseudo = [&](string_view directory) { return normal.starts_with(directory); };
  if (std::ranges::any_of(kTemporaryDirectories, is_shared) ||
      is_program_chosen_by_client(normal + std::string(rest), normal.size(), policy)) {
    return false;
  }
  if (rest.find_first_of(kSeparators) == string_view::npos) return true;
  // The prefix may end inside a "..".
  const string_view components = path.substr(prefix.find_last_of(kSeparators) + 1);
  return std::ranges::any_of(prefix, is_alphanumeric) &&
         std::ranges::none_of(kPseudoDirectories, is_pseudo) &&
         components.find("../") == string_view::npos &&
         components.find("..\\") == string_view::npos;
}

bool is_literal_range(const SourceText& name, std::size_t begin, std::size_t end,
                      ServiceText& text) {
  return std::ranges::all_of(std::span(name.offsets).subspan(begin, end - begin),
                             [&](std::size_t offset) { return text.is_literal(offset); });
}

// Whether the service supplies the first `end` bytes of the name.
bool is_own_prefix(const SourceText& name, std::size_t end, ServiceText& text) {
  const string_view prefix = string_view(name.text).substr(0, end);
  const auto is_own_from = [&](std::size_t begin) {
    return text.has_prefix(prefix.substr(begin)) ||
           (!is_alphanumeric(prefix.back()) && is_literal_range(name, begin, end, text));
  };
  if (is_own_from(0)) return true;
  // A directory that the service merely knows, such as HOME, needs a component of its own below it.
  for (std::size_t index = 2; (index = prefix.find_first_of(kSeparators, index)) < end - 1;
       ++index) {
    if (!text.has_word(prefix.substr(0, index))) break;
    if (std::ranges::any_of(prefix.substr(index), is_alphanumeric) &&
        (is_own_from(index) || is_own_from(index + 1)))
      return true;
  }
  return false;
}

// Whether the program lies next to the executable or the configuration, or in HOME.
bool is_in_own_directory(string_view path, ServiceText& text, const CallPolicy& policy) {
  const std::size_t end = path.find_last_of(kSeparators) + 1;
  const string_view directory = path.substr(0, end);
  return end > 1 && is_confining_prefix(path, end, text.get_working_directory(), policy) &&
         (text.provides_program(directory, path) ||
          text.provides_program(normalize_prefix(directory, text.get_working_directory()), path));
}

// A name is the service's own if its file name is, or a prefix that confines it, as "report-" does.
bool is_named_by_service(const SourceText& name, ServiceText& text, const CallPolicy& policy) {
  const string_view path = name.text;
  const std::size_t file_name_index = path.find_last_of(kSeparators) + 1;
  const string_view file_name = path.substr(file_name_index);
  if ((file_name.size() > 1 && text.has_word(file_name)) ||
      (!file_name.empty() && is_literal_range(name, file_name_index, path.size(), text))) {
    return true;
  }
  for (std::size_t end = 2; end < std::min<std::size_t>(path.size(), kMaxFileNameBytes); ++end) {
    if (is_confining_prefix(path, end, text.get_working_directory(), policy) &&
        is_own_prefix(name, end, text)) {
      return true;
    }
  }
  // A name that a format such as "stage%d" has computed.
  const std::size_t number_index = path.find_last_not_of("0123456789") + 1;
  return (number_index > file_name_index + 1 &&
          is_literal_range(name, file_name_index, number_index, text)) ||
         is_in_own_directory(path, text, policy) || text.has_data_word(path);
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

bool starts_script(const FunctionLiterals& literals, string_view script) {
  return std::ranges::any_of(literals, [&](string_view literal) {
    return literal.size() > 1 && script.starts_with(literal);
  });
}

bool has_spaced_operator(string_view literal) {
  return std::ranges::any_of(
      kSpacedOperators, [&](string_view text) { return literal.find(text) != string_view::npos; });
}

string_view get_text_prefix(ByteView bytes) {
  std::size_t end = 0;
  while (end < bytes.size() && measure_character(bytes.substr(end)) != 0)
    end += measure_character(bytes.substr(end));
  return bytes.substr(0, end);
}

void append_format_literals(string_view text, FunctionLiterals& literals) {
  for (std::size_t index = 0; (index = text.find('%')) != string_view::npos;) {
    literals.push_back(text.substr(0, index));
    const std::size_t last_index = text.find_first_of("diouxXeEfFgGaAcspnm%", index + 1);
    text.remove_prefix(std::min(last_index, text.size() - 1) + 1);
    if (text == ";") return;  // It ends a record, not a command that another one follows.
  }
  literals.push_back(text);
}

void append_string_literals(ByteView bytes, FunctionLiterals& literals) {
  const string_view text = get_text_prefix(bytes);
  // A vector constant has no terminator, and any other text without one is binary data.
  if (text.size() >= kVectorBytes) literals.push_back(text.substr(0, kVectorBytes));
  if (text.size() < bytes.size() && bytes[text.size()] != '\0') return;
  append_format_literals(text, literals);
}

}  // namespace tocsin
