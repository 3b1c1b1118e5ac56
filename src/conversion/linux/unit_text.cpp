#include "conversion/linux/unit_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <regex>
#include <sstream>

#include "common/text.h"

namespace tocsin {
namespace {

// A setting, a section header or a comment, with its continuation lines.
struct UnitLine {
  std::string text;
  std::string key;  // Empty unless it is a setting.
  std::vector<std::string> words;
};

std::vector<UnitLine> split_unit_lines(const std::string& text) {
  std::vector<UnitLine> lines;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part);) {
    UnitLine& line = lines.emplace_back(UnitLine{part + '\n'});
    const auto is_comment = [](const std::string& value) {
      return value.find_first_of("#;") == value.find_first_not_of(" \t") &&
             value.find_first_of("#;") != std::string::npos;
    };
    if (is_comment(part)) continue;
    // systemd.syntax(7): a comment between continuation lines is ignored.
    std::string joined_text = part;
    while (joined_text.ends_with('\\') && std::getline(stream, part)) {
      line.text += part + '\n';
      if (!is_comment(part)) joined_text.replace(joined_text.size() - 1, 1, ' ' + part);
    }
    const std::size_t separator = joined_text.find('=');
    if (separator == std::string::npos) continue;
    line.key = fmt::to_string(fmt::join(split_words(joined_text.substr(0, separator), " \t"), " "));
    line.words = split_words(joined_text.substr(separator + 1), " \t\r");
  }
  return lines;
}

std::string join_words(const std::vector<std::string>& words) {
  return fmt::to_string(fmt::join(words, " "));
}

std::optional<WrapperCall> parse_wrapper_call(const UnitLine& line) {
  static const std::regex kPattern(
      R"re(^([-+!:]*)(?:\S*/)?tocsin exec (?:\S+ )*?--service[ =]"?([^ "]+)"? (?:\S+ )*?-- )re");
  const std::string value = join_words(line.words);
  std::smatch match;
  if (line.key != "ExecStart" || !std::regex_search(value, match, kPattern)) return std::nullopt;
  return WrapperCall{match[2], match.str(1) + match.suffix().str()};
}

// Unlike WrapperCall::command, it keeps the spaces inside quoted arguments.
std::string cut_wrapper_call(const std::string& line_text) {
  static const std::regex kPattern(R"((=[\s\\]*[-+!:]*)\S*tocsin[\s\S]*?\s--\s[\s\\]*)");
  return std::regex_replace(line_text, kPattern, "$1", std::regex_constants::format_first_only);
}

// What `service adopt` and the examples added beside the wrapper. These override a unit's own
// settings, so only a drop-in file can have them.
bool is_wrapper_override(const std::string& setting) {
  static const std::regex kPattern(
      "PIDFile=|Type=notify|NotifyAccess=all|ExecStopPost=-\\+/bin/rm -f .*|"
      "SystemCallFilter=ptrace .*|RestrictAddressFamilies=AF_UNIX AF_INET AF_NETLINK|"
      "CapabilityBoundingSet=CAP_SYS_PTRACE CAP_KILL");
  return std::regex_match(setting, kPattern);
}

bool is_wrapper_word(const std::string& key, const std::string& word) {
  if (key == "Environment") return word.starts_with("TOCSIN_") || word.starts_with("\"TOCSIN_");
  return (key == "Wants" || key == "Requires" || key == "After") && word.starts_with("tocsin");
}

// Returns what replaces a setting other than ExecStart=.
std::string convert_setting(UnitLine line, bool is_drop_in, bool is_forking) {
  const std::string setting = line.key + '=' + join_words(line.words);
  if (setting.ends_with("tocsin-supervisor --flush-signals") ||
      (is_drop_in && is_wrapper_override(setting))) {
    return "";
  }
  if (is_forking && setting == "Type=notify") return "Type=forking\n";
  if (std::erase_if(line.words, std::bind_front(is_wrapper_word, line.key)) == 0) return line.text;
  return line.words.empty() ? "" : fmt::format("{}={}\n", line.key, join_words(line.words));
}

}  // namespace

std::optional<WrapperCall> find_wrapper_call(const std::string& text) {
  std::optional<WrapperCall> result;
  for (const UnitLine& line : split_unit_lines(text)) {
    if (auto call = parse_wrapper_call(line)) result = std::move(call);
  }
  return result;
}

std::string find_start_command(const std::string& text) {
  std::string command;
  for (const UnitLine& line : split_unit_lines(text)) {
    if (line.key == "ExecStart") command = join_words(line.words);
  }
  return command;
}

std::string remove_wrapper(const std::string& text, bool is_drop_in,
                           const std::string& own_command) {
  const bool keeps_command = find_wrapper_call(text).value_or(WrapperCall()).command != own_command;
  const bool is_forking = text.find("TOCSIN_HIDE_NOTIFY_SOCKET=") != std::string::npos ||
                          text.find("TOCSIN_FORKING=") != std::string::npos;
  std::string result;
  std::string comment;  // It goes or stays with the line below it.
  bool has_setting = false;
  for (const UnitLine& line : split_unit_lines(text)) {
    if (line.text.starts_with('#')) {
      comment += line.text;
      continue;
    }
    std::string converted_text = line.text;
    if (line.key == "ExecStart" && !keeps_command) {
      converted_text.clear();
    } else if (parse_wrapper_call(line)) {
      converted_text = cut_wrapper_call(line.text);
    } else if (!line.key.empty()) {
      converted_text = convert_setting(line, is_drop_in, is_forking);
    }
    if (!converted_text.empty()) result += comment + converted_text;
    has_setting |= !line.key.empty() && !converted_text.empty();
    comment.clear();
  }
  return has_setting ? result + comment : "";
}

std::string redirect_wrapper(const std::string& text, const std::string& program_directory) {
  static const std::regex kPattern(
      R"((?:/usr/bin/|/usr/lib/tocsin/)?(tocsin exec|tocsin-supervisor))");
  return std::regex_replace(text, kPattern, program_directory + "/$1");
}

}  // namespace tocsin
