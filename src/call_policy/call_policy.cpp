#include "call_policy/call_policy.h"

#include <algorithm>
#include <array>
#include <span>
#include <sstream>

#include "call_policy/cmd_lexer.h"

namespace tocsin {
namespace {

using std::string_view;
using Words = std::span<const SourceText>;

constexpr std::size_t kMaxScriptDepth = 8;

constexpr std::array<string_view, 6> kShells = {"sh", "bash", "dash", "ash", "ksh", "zsh"};

// Directories that hold general-purpose programs, so a prefix of one confines nothing.
constexpr string_view kSystemPath = "/bin:/sbin:/usr/bin:/usr/sbin:/usr/local/bin:/usr/local/sbin";

// A program that runs the command in its arguments.
struct Wrapper {
  string_view name;
  string_view valued_options;     // Letters of the options that take the next word as their value.
  std::size_t operand_count = 0;  // Operands before the command.
};

constexpr std::array<Wrapper, 11> kWrappers = {{{"busybox", ""},
                                                {"command", "vV"},
                                                {"env", "uC"},
                                                {"exec", "a"},
                                                {"nice", "n"},
                                                {"nohup", ""},
                                                {"setsid", ""},
                                                {"sudo", "CDRTUghprtu"},
                                                {"time", "fo"},
                                                {"timeout", "ks", 1},
                                                {"xargs", "EILPadns"}}};

bool is_short_option(string_view word) {
  return word.size() >= 2 && word[0] == '-' && word[1] != '-';
}

Words skip_wrapper_arguments(const Wrapper& wrapper, Words arguments) {
  std::size_t index = 0;
  for (; index < arguments.size(); ++index) {
    const std::string& word = arguments[index].text;
    const bool has_equals_sign = word.find('=') != std::string::npos;
    // The next word may be the value of this long option, so the command cannot be identified.
    if (word.starts_with("--") && word != "--" && !has_equals_sign) return {};
    if (!word.starts_with('-') && !has_equals_sign) break;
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
    if (!word.starts_with('-')) return has_command_option ? &arguments[index] : nullptr;
    if (!is_short_option(word)) continue;
    has_command_option = has_command_option || word.find('c') != std::string::npos;
    if (word.ends_with('o')) ++index;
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

void collect_command_names(Words words, std::size_t depth, std::vector<SourceText>& names);

void collect_script_names(const SourceText& script, std::size_t depth,
                          std::vector<SourceText>& names) {
  if (depth == kMaxScriptDepth) return;
  for (const ShellCommand& command : split_shell_commands(script)) {
    collect_command_names(command, depth + 1, names);
  }
}

void collect_command_names(Words words, std::size_t depth, std::vector<SourceText>& names) {
  while (!words.empty()) {
    const std::string& program = words.front().text;
    if (!program.empty()) names.push_back(words.front());
    words = words.subspan(1);
    const string_view base_name = string_view(program).substr(program.rfind('/') + 1);
    if (base_name == "eval") collect_script_names(join_words(words), depth, names);
    if (std::ranges::find(kShells, base_name) != kShells.end()) {
      if (const SourceText* script = find_shell_script(words)) {
        collect_script_names(*script, depth, names);
      }
    }
    if (is_cmd_interpreter(program) && depth < kMaxScriptDepth && !words.empty()) {
      for (const ShellCommand& command : split_cmd_commands(join_words(words.subspan(1))))
        collect_command_names(command, depth + 1, names);
    }
    const auto* const wrapper = std::ranges::find(kWrappers, base_name, &Wrapper::name);
    if (wrapper == kWrappers.end()) return;
    words = skip_wrapper_arguments(*wrapper, words);
  }
}

}  // namespace

Bytes flatten_exec_call(const std::string& path, const std::vector<std::string>& arguments) {
  Bytes flat_call = path + '\0';
  for (const std::string& argument : arguments) flat_call.append(argument).push_back('\0');
  return flat_call;
}

std::vector<SourceText> find_program_names(const std::string& path,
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
  collect_command_names(words, 0, names);
  return names;
}

Bytes get_exec_signature(const std::string& path, const std::vector<std::string>& arguments) {
  Bytes signature;
  for (const SourceText& name : find_program_names(path, arguments)) {
    signature.append(name.text).push_back('\0');
  }
  return signature;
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
  return name.find("../", first_client_index) != string_view::npos;
}

}  // namespace tocsin
