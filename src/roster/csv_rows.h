#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

// Rows of spreadsheet cells, read and written with libcsv.
namespace tocsin {

using CsvRow = std::vector<std::string>;

// Calls `visitor` for each row that has a non-empty cell, until it fails. Errors name the row
// number that a spreadsheet shows. Cells lose surrounding spaces and one leading apostrophe, which
// marks text in a spreadsheet. A row has at most 16,384 cells.
[[nodiscard]] Result<> visit_csv_rows(std::string_view text, char delimiter,
                                      const std::function<Result<>(const CsvRow&)>& visitor);

// Returns one comma-separated line.
[[nodiscard]] std::string format_csv_row(const CsvRow& row);

}  // namespace tocsin
