#include "roster/inventory_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>

#include "roster/csv_rows.h"
#include "roster/roster.h"
#include "roster/unicode.h"

namespace tocsin {
namespace {

constexpr std::size_t kRequiredColumnCount = 4;
// No valid title or value is this long, so cutting a cell here changes no result.
constexpr std::size_t kMaxCellBytes = 4 * kMaxRosterNameBytes;

struct Header {
  std::array<std::optional<std::size_t>, kInventoryColumnNames.size()> cell_indexes;
  // By cell index: the error for a yes or no under a title such as "Not installed".
  std::map<std::size_t, std::string> ambiguity_errors;
};

std::string normalise_title(std::string_view cell) {
  std::string title = normalise_word(cell);
  std::erase_if(title, [](char character) {
    return std::string_view("'?:*()/").find(character) != std::string_view::npos;
  });
  for (const std::string_view suffix : {"yn", "yesno"}) {
    if (title.ends_with(suffix)) title.resize(title.size() - suffix.size());
  }
  return title;
}

// A documented title takes precedence over a synonym.
Result<Header> parse_header(const CsvRow& row) {
  static const std::array<std::vector<std::string_view>, kInventoryColumnNames.size()>
      titles_by_column = {{{"name", "hostname", "host"},
                           {"site", "depot"},
                           {"address", "ipaddress", "ip"},
                           {"publickey", "key"},
                           {"port"},
                           {"intermittent"},
                           {"installed"}}};
  std::multimap<std::string, std::size_t, std::less<>> indexes_by_title;
  for (const std::string& cell : row)
    indexes_by_title.emplace(normalise_title(cell), indexes_by_title.size());
  Header header;
  for (std::size_t column = 0; column < titles_by_column.size(); ++column) {
    const std::string_view name = kInventoryColumnNames.at(column);
    std::optional<std::size_t>& cell_index = header.cell_indexes.at(column);
    for (const std::string_view title : titles_by_column.at(column)) {
      if (cell_index || !indexes_by_title.contains(title)) continue;
      if (indexes_by_title.count(title) > 1)
        return make_error("the header has column \"{}\" twice", name);
      cell_index = indexes_by_title.find(title)->second;
    }
    if (cell_index || column < static_cast<std::size_t>(InventoryColumn::Intermittent)) continue;
    for (const auto& [title, index] : indexes_by_title) {
      if (title.find(name) == std::string::npos) continue;
      header.ambiguity_errors[index] = fmt::format(
          R"(column "{}" is ambiguous; title it "{}", or leave that word out of its title)",
          escape_bytes(row[index]), name);
    }
  }
  return header;
}

std::vector<std::string_view> list_missing_columns(const Header& header) {
  std::vector<std::string_view> names;
  for (std::size_t column = 0; column < kRequiredColumnCount; ++column) {
    if (!header.cell_indexes.at(column)) names.push_back(kInventoryColumnNames.at(column));
  }
  return names;
}

// Two stray quotation marks make one cell of the rows between them, public keys included.
bool contains_other_rows(std::string_view cell) {
  const std::string_view later_lines =
      cell.substr(std::min(cell.find_first_of("\r\n"), cell.size()));
  return std::search_n(later_lines.begin(), later_lines.end(), 2 * kPublicKeyBytes, 0,
                       [](unsigned char character, int /*value*/) {
                         return std::isxdigit(character) != 0;
                       }) != later_lines.end();
}

bool is_spreadsheet_error(std::string_view cell) {
  return cell == "#N/A" || cell == "#NAME?" || cell == "#REF!" || cell == "#VALUE!";
}

InventoryRow select_cells(const Header& header, std::size_t row_number, const CsvRow& cells) {
  InventoryRow row{
      .row_number = row_number,
      .has_comment_mark = cells[0].starts_with('#') && !is_spreadsheet_error(cells[0])};
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    const std::size_t index = header.cell_indexes.at(column).value_or(cells.size());
    if (index >= cells.size()) continue;
    row.has_installed_cell |= column == static_cast<std::size_t>(InventoryColumn::Installed);
    const std::string_view cell = cells[index];
    // A leading apostrophe marks text in a spreadsheet.
    row.cells.at(column) =
        normalise_text(cell.substr(cell.starts_with('\'') ? 1 : 0, kMaxCellBytes));
    if (is_spreadsheet_error(cell))
      row.error =
          fmt::format("{}=\"{}\" is a spreadsheet error", kInventoryColumnNames.at(column), cell);
  }
  for (const auto& [index, error] : header.ambiguity_errors) {
    if (index < cells.size() && parse_yes_or_no(cells[index])) row.error = error;
  }
  if (std::ranges::any_of(cells, contains_other_rows)) {
    row.has_comment_mark = false;
    row.error = "misplaced or unclosed quotation mark: one cell holds several rows";
  }
  return row;
}

}  // namespace

std::string normalise_word(std::string_view text) {
  std::string word = text.empty() ? "" : fold_text(text.substr(0, kMaxCellBytes));
  std::erase_if(word, [](char character) {
    return std::string_view(" _-\n").find(character) != std::string_view::npos;
  });
  return word;
}

std::optional<bool> parse_yes_or_no(std::string_view text) {
  static const std::map<std::string, bool> values = {
      {"true", true},   {"yes", true}, {"y", true},  {"1", true},  {"1.0", true}, {"x", true},
      {"false", false}, {"no", false}, {"n", false}, {"0", false}, {"0.0", false}};
  const auto entry = values.find(normalise_word(text));
  return entry == values.end() ? std::nullopt : std::optional(entry->second);
}

Result<std::vector<InventoryRow>> read_inventory_rows(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  // Of the row that most resembles a header.
  std::vector<std::string_view> missing_columns = list_missing_columns({});
  for (const char delimiter : {',', ';', '\t'}) {
    std::vector<InventoryRow> rows;
    Result<Header> header;
    const Result<> result = visit_csv_rows(
        text, delimiter, [&](std::size_t row_number, const CsvRow& cells) -> Result<> {
          if (rows.size() == kMaxRosterHostCount)
            return make_error("more than max_host_count={} hosts", kMaxRosterHostCount);
          if (missing_columns.empty()) {
            rows.push_back(select_cells(*header, row_number, cells));
            return {};
          }
          header = parse_header(cells);
          TOCSIN_RETURN_IF_ERROR(header);
          if (auto names = list_missing_columns(*header); names.size() < missing_columns.size()) {
            missing_columns = std::move(names);
          }
          return {};
        });
    if (header && !missing_columns.empty()) continue;  // With this delimiter no row is the header.
    TOCSIN_RETURN_IF_ERROR(result);
    return rows;
  }
  return make_error(
      "no header row with the columns name, site, address and public_key (missing: {}); expected "
      "CSV in UTF-8, separated by commas, semicolons or tabs",
      fmt::join(missing_columns, ", "));
}

}  // namespace tocsin
