#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

// Rows of spreadsheet cells, read and written with libcsv.
namespace tocsin {

using CsvRow = std::vector<std::string>;
using CsvVisitor = std::function<Result<>(std::size_t row_number, const CsvRow&)>;

// Calls `visitor` for each row that has a non-empty cell, until it fails. Errors name the row
// number that a spreadsheet shows. Cells lose surrounding spaces. A quotation mark inside an
// unquoted cell is text. A row has at most 16,384 cells.
[[nodiscard]] Result<> visit_csv_rows(std::string_view text, char delimiter,
                                      const CsvVisitor& visitor);

// Returns one comma-separated line.
[[nodiscard]] std::string format_csv_row(const CsvRow& row);

}  // namespace tocsin
