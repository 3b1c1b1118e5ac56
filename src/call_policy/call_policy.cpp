#include "call_policy/call_policy.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <sstream>

#include "call_policy/cmd_lexer.h"

namespace tocsin {
namespace {

using std::string_view;
using Words = std::span<const SourceText>;

constexpr std::size_t kMaxScriptDepth = 8;

ShellDialect detect_system_shell() noexcept {
  std::error_code error;
  const bool is_bash = std::filesystem::equivalent("/bin/sh", "/bin/bash", error);
  return is_bash ? ShellDialect::Bash : ShellDialect::Posix;
}

// Read before main, because a confined process no longer sees the host's /bin.
const ShellDialect kSystemShellDialect = detect_system_shell();

std::optional<ShellDialect> find_shell_dialect(string_view name) {
  if (name == "sh") return kSystemShellDialect;
  if (name == "dash" || name == "ash") return ShellDialect::Posix;
  if (name == "bash" || name == "ksh" || name == "zsh") return ShellDialect::Bash;
  return std::nullopt;
}

constexpr bool kHasWindowsPaths = std::filesystem::path::preferred_separator == '\\';
constexpr string_view kSeparators = kHasWindowsPaths ? "/\\" : "/";

bool is_windows_system_prefix(string_view prefix) {
  std::string normal;
  for (const unsigned char character : prefix)
    normal += character == '\\' ? '/' : static_cast<char>(std::tolower(character));
  if (normal.size() >= 2 && normal[1] == ':') normal.erase(0, 2);
  return string_view("/windows/system32/").starts_with(normal) ||
         string_view("/windows/syswow64/").starts_with(normal);
}

// A program that runs the command in its arguments.
struct Wrapper {
  string_view name;
  string_view valued_options;     // Letters of the options that take the next word as their value.
  string_view query_options{};    // Letters of the options with which it runs nothing.
  std::size_t operand_count = 0;  // Operands before the command.
  bool is_builtin = false;
};

constexpr std::array<Wrapper, 12> kWrappers = {{{"builtin", "", "", 0, true},
                                                {"busybox", ""},
                                                {"command", "", "vV", 0, true},
                                                {"env", "uC"},
                                                {"exec", "a", "", 0, true},
                                                {"nice", "n"},
                                                {"nohup", ""},
                                                {"setsid", ""},
                                                {"sudo", "CDRTUghprtu", "KVelv"},
                                                {"time", "fo"},
                                                {"timeout", "ks", "", 1},
                                                {"xargs", "EILPadns"}}};

// The long options of wrappers that have no value.
constexpr auto kLongFlags = std::to_array<string_view>(
    {"--", "--ctty", "--foreground", "--fork", "--ignore-environment", "--no-run-if-empty",
     "--non-interactive", "--null", "--portability", "--preserve-env", "--preserve-status",
     "--set-home", "--verbose", "--wait"});

bool is_short_option(string_view word) {
  return word.size() >= 2 && word[0] == '-' && word[1] != '-';
}

// A program of the service's own may have a wrapper's name.
const Wrapper* find_wrapper(string_view program, bool is_shell_word) {
  const std::size_t name_index = program.rfind('/') + 1;
  const auto* const wrapper =
      std::ranges::find(kWrappers, program.substr(name_index), &Wrapper::name);
  if (wrapper == kWrappers.end()) return nullptr;
  if (name_index == 0) return is_shell_word || !wrapper->is_builtin ? wrapper : nullptr;
  const std::string directory = std::filesystem::path(program.substr(0, name_index))
                                    .lexically_normal()
                                    .parent_path()
                                    .generic_string();
  const bool is_system_program =
      fmt::format(":{}:", kSystemPath).find(fmt::format(":{}:", directory)) != std::string::npos;
  return is_system_program && !wrapper->is_builtin ? wrapper : nullptr;
}

Words skip_wrapper_arguments(const Wrapper& wrapper, Words arguments) {
  std::size_t index = 0;
  for (; index < arguments.size(); ++index) {
    const std::string& word = arguments[index].text;
    const bool has_equals_sign = word.find('=') != std::string::npos;
    // The next word may be the value of this long option, so the command cannot be identified.
    if (word.starts_with("--") && !has_equals_sign && std::ranges::count(kLongFlags, word) == 0)
      return {};
    if (!word.starts_with('-') && !has_equals_sign) break;
    if (is_short_option(word) &&
        word.find_first_of(wrapper.query_options) < word.find_first_of(wrapper.valued_options))
      return {};
    if (is_short_option(word) && word.find_first_of(wrapper.valued_options) == word.size() - 1) {
      ++index;
    }
  }
  return arguments.subspan(std::min(index + wrapper.operand_count, arguments.size()));
}

// Returns the first operand of a shell that has the -c option.
const SourceText* find_shell_script(Words arguments) {
  bool has_command_option = false;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string& word = arguments[index].text;
    if (word == "--" && index + 1 < arguments.size())
      return has_command_option ? &arguments[index + 1] : nullptr;
    if (!word.starts_with('-') && !word.starts_with('+'))
      return has_command_option ? &arguments[index] : nullptr;
    if (word.starts_with("--")) continue;
    has_command_option = has_command_option || word.find('c') != std::string::npos;
    if (word.ends_with('o') || word.ends_with('O')) ++index;
  }
  return nullptr;
}

SourceText join_words(Words words) {
  SourceText joined;
  for (const SourceText& word : words) {
    if (word.text.empty()) continue;
    joined.text += word.text;
    joined.offsets.insert(joined.offsets.end(), word.offsets.begin(), word.offsets.end());
    joined.append(' ', word.offsets.back());
  }
  return joined;
}

// Returns the words that follow the /c or /k option of cmd.
Words find_cmd_script(Words arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string& word = arguments[index].text;
    if (word.size() < 2 || word[0] != '/') break;
    if (word.size() == 2 && string_view("cCkK").find(word[1]) != string_view::npos)
      return arguments.subspan(index + 1);
  }
  return {};
}

// `shell` is the dialect of the shell that runs the command, if one does.
void collect_command_names(Words words, std::optional<ShellDialect> shell, std::size_t depth,
                           std::vector<SourceText>& names);

void collect_script_names(const SourceText& script, ShellDialect dialect, std::size_t depth,
                          std::vector<SourceText>& names) {
  if (depth == kMaxScriptDepth) return;
  for (const ShellCommand& command : split_shell_commands(script, dialect, /*adds_markers=*/true)) {
    collect_command_names(command, dialect, depth + 1, names);
  }
}

void collect_interpreted_names(string_view program, Words arguments,
                               std::optional<ShellDialect> shell, std::size_t depth,
                               std::vector<SourceText>& names) {
  if (shell && program == "eval") collect_script_names(join_words(arguments), *shell, depth, names);
  if (shell && program == "trap" && arguments.size() > 1 && !arguments[0].text.starts_with('-'))
    collect_script_names(arguments[0], *shell, depth, names);
  if (const auto dialect = find_shell_dialect(program.substr(program.rfind('/') + 1))) {
    if (const SourceText* script = find_shell_script(arguments))
      collect_script_names(*script, *dialect, depth, names);
  }
  if (is_cmd_interpreter(program) && depth < kMaxScriptDepth) {
    for (const ShellCommand& command : split_cmd_commands(join_words(find_cmd_script(arguments))))
      collect_command_names(command, std::nullopt, depth + 1, names);
  }
}

void collect_command_names(Words words, std::optional<ShellDialect> shell, std::size_t depth,
                           std::vector<SourceText>& names) {
  while (!words.empty()) {
    const std::string& program = words.front().text;
    if (!program.empty()) names.push_back(words.front());
    words = words.subspan(1);
    collect_interpreted_names(program, words, shell, depth, names);
    const Wrapper* const wrapper = find_wrapper(program, shell.has_value());
    if (wrapper == nullptr) return;
    if (!wrapper->is_builtin) shell.reset();
    words = skip_wrapper_arguments(*wrapper, words);
  }
}

}  // namespace

Bytes flatten_exec_call(const std::string& path, const std::vector<std::string>& arguments) {
  Bytes flat_call = path + '\0';
  for (const std::string& argument : arguments) flat_call.append(argument).push_back('\0');
  return flat_call;
}

std::vector<SourceText> find_call_elements(const std::string& path,
                                           const std::vector<std::string>& arguments) {
  ShellCommand words;
  std::size_t offset = 0;
  const auto add_word = [&](const std::string& text) {
    SourceText& word = words.emplace_back();
    for (const char character : text) word.append(character, offset++);
    ++offset;
  };
  add_word(path);
  std::ranges::for_each(arguments, add_word);
  if (!arguments.empty()) words.erase(words.begin() + 1);  // argv[0] selects nothing.
  std::vector<SourceText> names;
  collect_command_names(words, std::nullopt, 0, names);
  return names;
}

std::vector<SourceText> find_program_names(const std::string& path,
                                           const std::vector<std::string>& arguments) {
  std::vector<SourceText> names = find_call_elements(path, arguments);
  std::erase_if(names, is_shell_marker);
  return names;
}

Bytes get_exec_signature(const std::string& path, const std::vector<std::string>& arguments) {
  Bytes signature;
  for (const SourceText& name : find_call_elements(path, arguments)) {
    signature.append(name.text).push_back('\0');
  }
  // A shell runs the file that its first operand names.
  if (arguments.size() > 1 && !arguments[1].starts_with('-') &&
      find_shell_dialect(string_view(path).substr(path.rfind('/') + 1)))
    signature.append(arguments[1]).push_back('\0');
  return signature;
}

bool is_system_interpreter(string_view path) {
  const string_view file_name = get_program_file_name(path);
  const string_view directory = path.substr(0, path.size() - file_name.size());
  return is_cmd_interpreter(path) ||
         (find_shell_dialect(file_name) &&
          (directory.empty() || directory == "/bin/" || directory == "/usr/bin/"));
}

string_view get_program_file_name(string_view name) {
  return name.substr(name.find_last_of(kSeparators) + 1);
}

std::size_t find_parent_reference(string_view name, std::size_t start_index) {
  return std::min(name.find("../", start_index),
                  kHasWindowsPaths ? name.find("..\\", start_index) : string_view::npos);
}

std::vector<std::size_t> list_client_end_indices(string_view name) {
  constexpr std::size_t kMaxIndexCount = kHasWindowsPaths ? 4 : 1;
  constexpr std::size_t kMinStemBytes = 4;
  const std::size_t min_index = name.size() - get_program_file_name(name).size() + kMinStemBytes;
  std::vector<std::size_t> indices = {name.size()};
  for (std::size_t index = name.size(); index-- > min_index && indices.size() < kMaxIndexCount;) {
    if (std::ispunct(static_cast<unsigned char>(name[index])) != 0) indices.push_back(index);
  }
  return indices;
}

bool is_program_chosen_by_client(string_view name, std::size_t first_client_index,
                                 const CallPolicy& policy) {
  if (first_client_index >= name.size() ||
      std::ranges::find(policy.allowed_programs, name) != policy.allowed_programs.end()) {
    return false;
  }
  const string_view prefix = name.substr(0, first_client_index);
  std::istringstream directories(fmt::format("{}:{}", kSystemPath, policy.search_path));
  for (std::string directory; std::getline(directories, directory, ':');) {
    if ((directory + '/').starts_with(prefix)) return true;
  }
  return (kHasWindowsPaths && is_windows_system_prefix(prefix)) ||
         find_parent_reference(name, first_client_index) != string_view::npos;
}

}  // namespace tocsin
