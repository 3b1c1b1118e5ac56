#include "cli/text_output.h"

#include <fmt/chrono.h>

#include "common/bytes.h"

namespace tocsin {
namespace {

std::string format_field(const nlohmann::json& report, const std::string& key) {
  const nlohmann::json::json_pointer pointer("/" + key);
  if (!report.contains(pointer)) return "";
  const nlohmann::json& value = report.at(pointer);
  if (key.ends_with("_unix_ms"))
    return fmt::format("{:%FT%TZ}", fmt::gmtime(value.get<std::time_t>() / 1000));
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return make_printable(value.is_string() ? value.get<std::string>() : value.dump());
}

void print_aligned(const std::vector<std::vector<std::string>>& lines) {
  std::vector<std::size_t> widths(lines.empty() ? 0 : lines.front().size());
  for (const auto& cells : lines) {
    for (std::size_t index = 0; index < cells.size(); ++index)
      widths[index] = std::max(widths[index], cells[index].size());
  }
  for (const auto& cells : lines) {
    std::string text;
    for (std::size_t index = 0; index < cells.size(); ++index)
      text += fmt::format("{:{}}", cells[index], widths[index] + 2);
    fmt::print("{}\n", text.substr(0, text.find_last_not_of(' ') + 1));
  }
}

}  // namespace

std::string make_printable(std::string_view text) {
  constexpr std::size_t kMaxTextBytes = 2048;
  std::string printable;
  for (const char& character : text.substr(0, kMaxTextBytes))
    printable += character == '\\' ? "\\" : escape_bytes({&character, 1});
  return text.size() > kMaxTextBytes ? printable + "..." : printable;
}

void print_fields(const nlohmann::json& report, const std::vector<TextField>& fields) {
  std::vector<std::vector<std::string>> lines;
  for (const TextField& field : fields) {
    if (const std::string value = format_field(report, field.key); !value.empty())
      lines.push_back({field.label + ":", value});
  }
  print_aligned(lines);
}

void print_table(const nlohmann::json& rows, const std::vector<TextField>& columns) {
  std::vector<std::vector<std::string>> lines(rows.size() + 1);
  for (const TextField& column : columns) {
    lines.front().push_back(column.label);
    for (std::size_t index = 0; index < rows.size(); ++index)
      lines[index + 1].push_back(format_field(rows[index], column.key));
  }
  print_aligned(lines);
}

}  // namespace tocsin
