#include "report/markup.h"

#include <cmath>

#include "common/bytes.h"

namespace tocsin::report {
namespace {

std::string render_row(const TableRow& cells, std::string_view tag, std::size_t text_column_count) {
  std::string markup = "<tr>";
  for (std::size_t index = 0; index < cells.size(); ++index) {
    markup += fmt::format("<{0}{1}>{2}</{0}>", tag,
                          index < text_column_count ? "" : " class='number'", cells[index]);
  }
  return markup + "</tr>\n";
}

}  // namespace

std::string escape_markup(std::string_view text) {
  std::string markup;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) != std::string_view::npos) {
      markup += fmt::format("&#{};", int{character});
    } else if (static_cast<unsigned char>(character) < ' ' && character != '\n') {
      markup += escape_bytes({&character, 1});
    } else {
      markup += character;
    }
  }
  return markup;
}

std::string format_count(std::uint64_t count) {
  std::string text = std::to_string(count);
  for (auto index = std::ssize(text) - 3; index > 0; index -= 3) text.insert(index, ",");
  return text;
}

std::string format_milliseconds(double time_ms) {
  constexpr std::pair<double, const char*> kUnits[] = {
      {1, "ms"}, {1e3, "s"}, {60e3, "min"}, {3600e3, "h"}};
  for (const auto& [unit_ms, name] : kUnits) {
    const double value = time_ms / unit_ms;
    if (std::abs(value) < (unit_ms == 1 ? 999.5 : 120))
      return fmt::format("{:.3g} {}", value, name);
  }
  return fmt::format("{:.0f} d", time_ms / 86400e3);
}

std::string render_table(const TableRow& titles, std::size_t text_column_count,
                         const std::vector<TableRow>& rows, std::uint64_t total_row_count) {
  std::string markup = "<table>\n" + render_row(titles, "th", text_column_count);
  for (std::size_t index = 0; index < std::min(rows.size(), kMaxTableRowCount); ++index)
    markup += render_row(rows[index], "td", text_column_count);
  markup += "</table>\n";
  if (total_row_count > kMaxTableRowCount) {
    markup += fmt::format("<p>{} more rows are in the output of --json.</p>\n",
                          format_count(total_row_count - kMaxTableRowCount));
  }
  return markup;
}

}  // namespace tocsin::report
