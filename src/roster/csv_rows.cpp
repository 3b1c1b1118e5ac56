#include "roster/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <memory>

namespace tocsin {
namespace {

constexpr std::size_t kMaxCellCount = 16384;

struct ParserState {
  const CsvVisitor& visitor;
  CsvRow row;
  std::size_t row_number = 1;
  Result<> result;
};

std::string_view trim_cell(std::string_view cell) {
  constexpr std::string_view kNoBreakSpace = "\xc2\xa0";
  for (std::size_t previous_size = 0; cell.size() != previous_size;) {
    previous_size = cell.size();
    for (const std::string_view space :
         {std::string_view(" "), std::string_view("\t"), kNoBreakSpace}) {
      cell.remove_prefix(cell.starts_with(space) ? space.size() : 0);
      cell.remove_suffix(cell.ends_with(space) ? space.size() : 0);
    }
  }
  return cell;
}

void add_cell(void* data, std::size_t size, void* context) {
  auto& state = *static_cast<ParserState*>(context);
  if (state.result && state.row.size() == kMaxCellCount) {
    state.result = make_error("more than max_cell_count={} cells", kMaxCellCount);
  } else if (state.result) {
    state.row.emplace_back(trim_cell({static_cast<const char*>(data), size}));
  }
}

void end_row(int /*terminator*/, void* context) {
  auto& state = *static_cast<ParserState*>(context);
  if (state.result &&
      !std::all_of(state.row.begin(), state.row.end(), std::mem_fn(&std::string::empty))) {
    state.result = state.visitor(state.row_number, state.row);
  }
  state.row.clear();
  state.row_number += state.result ? 1 : 0;
}

// libcsv would report each CRLF as two rows.
std::string normalise_line_ends(std::string_view text) {
  std::string output;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (!text.substr(index).starts_with("\r\n")) {
      output.push_back(text[index]);
    }
  }
  return output;
}

}  // namespace

Result<> visit_csv_rows(std::string_view text, char delimiter, const CsvVisitor& visitor) {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT_FINI | CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser_guard(&parser, csv_free);
  csv_set_delim(&parser, delimiter);
  csv_set_blk_size(&parser, std::size_t{1} << 20);
  const std::string input = normalise_line_ends(text);
  ParserState state{visitor};
  const bool is_well_formed =
      csv_parse(&parser, input.data(), input.size(), add_cell, end_row, &state) == input.size() &&
      csv_fini(&parser, add_cell, end_row, &state) == 0;
  if (!state.result) {
    return make_error("row {}: {}", state.row_number, state.result.error().message);
  }
  if (!is_well_formed) {
    return make_error("row {}: misplaced or unclosed quotation mark", state.row_number);
  }
  return {};
}

std::string format_csv_row(const CsvRow& row) {
  std::string line;
  for (std::string cell : row) {
    if (cell.find_first_of("=+-@'#") == 0) {
      cell.insert(0, "'");
    }
    if (cell.find_first_of(",\"\r\n") != std::string::npos) {
      std::string quoted_cell(csv_write(nullptr, 0, cell.data(), cell.size()), '\0');
      csv_write(quoted_cell.data(), quoted_cell.size(), cell.data(), cell.size());
      cell = quoted_cell;
    }
    line += cell + ',';
  }
  return line.substr(0, line.size() - 1) + '\n';
}

}  // namespace tocsin
