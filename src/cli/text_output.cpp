#include "cli/text_output.h"

#include <fmt/chrono.h>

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
  constexpr std::size_t kMaxTextBytes = 2048;
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return make_printable(text.substr(0, kMaxTextBytes)) + (text.size() > kMaxTextBytes ? "..." : "");
}

void print_aligned(const std::vector<std::vector<std::string>>& lines) {
  std::vector<std::size_t> widths(lines.empty() ? 0 : lines.front().size());
  for (const auto& cells : lines) {
    for (std::size_t index = 0; index < cells.size(); ++index)
      widths[index] = std::max(widths[index], measure_text_width(cells[index]));
  }
  for (const auto& cells : lines) {
    std::string text;
    for (std::size_t index = 0; index < cells.size(); ++index)
      text += cells[index] + std::string(widths[index] + 2 - measure_text_width(cells[index]), ' ');
    fmt::print("{}\n", text.substr(0, text.find_last_not_of(' ') + 1));
  }
}

}  // namespace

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
