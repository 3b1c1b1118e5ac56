#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// Text and tables for HTML and SVG documents.
namespace tocsin::report {

// Returns markup that displays `text`, in an element or in a quoted attribute. Control characters
// other than LF become \xNN.
[[nodiscard]] std::string escape_markup(std::string_view text);

// "12,345".
[[nodiscard]] std::string format_count(std::uint64_t count);
// Three significant digits and a unit: "133 ms", "2.5 s".
[[nodiscard]] std::string format_milliseconds(double time_ms);

// The markup of each cell.
using TableRow = std::vector<std::string>;

inline constexpr std::size_t kMaxTableRowCount = 500;

// Columns from text_column_count on are right-aligned. Rows past kMaxTableRowCount are only
// counted, so `rows` need not contain them.
[[nodiscard]] std::string render_table(const TableRow& titles, std::size_t text_column_count,
                                       const std::vector<TableRow>& rows,
                                       std::uint64_t total_row_count);

}  // namespace tocsin::report
