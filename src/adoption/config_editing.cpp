#include "adoption/config_editing.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>

#include "config/config.h"

namespace tocsin {
namespace {

std::string format_marker(std::string_view position, const std::string& unit_name) {
  return fmt::format("\n# {} tocsin service adopt {}\n", position, unit_name);
}

struct TextRange {
  std::size_t start = 0;
  std::size_t end = 0;
};

// The marker with its two line breaks, which an editor may have changed to CRLF. The file's last
// line may lack one.
std::optional<TextRange> find_marker(const std::string& text, std::string_view position,
                                     const std::string& unit_name, std::size_t offset = 0) {
  std::string line = format_marker(position, unit_name);
  line.pop_back();
  for (; (offset = text.find(line, offset)) != std::string::npos; ++offset) {
    const std::size_t line_end = offset + line.size();
    const std::size_t last_index = text.find_first_not_of(" \t\r", line_end);
    if (last_index != std::string::npos && text[last_index] != '\n') continue;
    return TextRange{offset > 0 && text[offset - 1] == '\r' ? offset - 1 : offset,
                     last_index == std::string::npos ? text.size() : last_index + 1};
  }
  return std::nullopt;
}

// `text` is a part of a configuration file, which need not be valid. Returns it once for each of
// its [[service]] tables, without that table and its subtables, or once unchanged if it has none.
// The comment lines directly above another table's header stay.
std::vector<std::string> list_table_removals(const std::string& text) {
  std::vector<std::string> results;
  std::optional<std::size_t> table_offset;  // Of the current [[service]] table.
  std::size_t comment_offset = 0;           // Of the comment lines directly above the current line.
  std::size_t offset = 0;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    offset += line.size() + 1;
    std::erase_if(line, [](char character) { return character == ' ' || character == '\t'; });
    if (line.starts_with('#')) continue;
    const bool is_service = line.starts_with("[[service]]");
    if (is_service || line.starts_with("[overlay]") || line.starts_with("[metrics]")) {
      if (table_offset)
        results.push_back(text.substr(0, *table_offset) + text.substr(comment_offset));
      table_offset = is_service ? std::optional(comment_offset) : std::nullopt;
    }
    comment_offset = offset;
  }
  if (table_offset) results.push_back(text.substr(0, *table_offset));
  if (results.empty()) results.push_back(text);
  return results;
}

Result<std::string> cut_unit_table(const std::string& text, const std::string& unit_name,
                                   const std::string& service_name, const Path& config_path) {
  const auto begin = find_marker(text, "BEGIN", unit_name);
  const auto end = begin ? find_marker(text, "END", unit_name, begin->end - 1) : std::nullopt;
  if (!begin || !end)
    return make_error("{} has no table that `service adopt` wrote for unit={}",
                      config_path.string(), unit_name);
  const std::size_t offset = std::min(begin->end, end->start);
  const std::string enclosed_text = text.substr(offset, end->start - offset);
  std::vector<std::string> candidates = list_table_removals(enclosed_text);
  const Result<Config> original = parse_config(text, config_path);
  // The operator has deleted or renamed the unit's table, so any enclosed one may be another's.
  if (original && !get_service_config(*original, service_name))
    std::erase_if(candidates, [&](const std::string& entry) { return entry != enclosed_text; });
  for (std::string& candidate : candidates) {
    if (!candidate.empty()) candidate = fmt::format("\n{}\n", candidate);
    candidate = std::string(text).replace(begin->start, end->end - begin->start, candidate);
  }
  if (candidates.size() == 1) return candidates[0];
  std::erase_if(candidates, [&](const std::string& candidate) {
    const Result<Config> config = parse_config(candidate, config_path);
    return !config || std::ranges::count(config->services, service_name, &ServiceConfig::name) > 0;
  });
  if (candidates.size() == 1) return candidates[0];
  return make_error(
      "{}: cannot identify the table of unit={}; restore its name if that has changed, and move "
      "other tables below its END comment",
      config_path.string(), unit_name);
}

}  // namespace

std::string format_toml_value(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool has_unit_table(const std::string& text, const std::string& unit_name) {
  return find_marker(text, "BEGIN", unit_name).has_value();
}

std::string append_unit_table(const std::string& text, const std::string& unit_name,
                              const std::string& table) {
  return text + format_marker("BEGIN", unit_name) + table + format_marker("END", unit_name);
}

Result<std::string> remove_unit_table(const std::string& text, const std::string& unit_name,
                                      const std::string& service_name, const Path& config_path) {
  TOCSIN_ASSIGN_OR_RETURN(new_text, cut_unit_table(text, unit_name, service_name, config_path));
  // Keys after the END comment belong to the removed table, and would pass to the preceding one.
  const Result<Config> original = parse_config(text, config_path);
  const Result<Config> remainder = parse_config(new_text, config_path);
  const auto is_unchanged = [&](const ServiceConfig& service) {
    return std::ranges::count(original->services, service) > 0;
  };
  if (original && !(remainder && std::ranges::all_of(remainder->services, is_unchanged))) {
    return make_error("{}: settings of unit={} follow its END comment; move them above it",
                      config_path.string(), unit_name);
  }
  TOCSIN_RETURN_IF_ERROR(remainder);
  return new_text;
}

}  // namespace tocsin
