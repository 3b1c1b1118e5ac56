#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

// Finds the delimiter, the header and the known columns of an inventory file.
namespace tocsin {

enum class InventoryColumn : std::uint8_t {
  Name,
  Site,
  Address,
  PublicKey,
  Port,
  Intermittent,
  Installed
};

inline constexpr std::array<std::string_view, 7> kInventoryColumnNames = {
    "name", "site", "address", "public_key", "port", "intermittent", "installed"};

struct InventoryRow {
  std::size_t row_number = 0;                                   // As a spreadsheet shows it.
  std::array<std::string, kInventoryColumnNames.size()> cells;  // In normalisation form C.
  bool has_comment_mark = false;
  bool has_installed_cell = false;  // Also if it is empty.
  std::string error;  // Found in a cell outside the known columns, or in the row's quoting.

  [[nodiscard]] const std::string& get_cell(InventoryColumn column) const {
    return cells.at(static_cast<std::size_t>(column));
  }
};

// Returns the non-empty rows below the header.
[[nodiscard]] Result<std::vector<InventoryRow>> read_inventory_rows(std::string_view text);

// Folds the text and removes separators: "Public Key" and "public_key" are equal.
[[nodiscard]] std::string normalise_word(std::string_view text);

[[nodiscard]] std::optional<bool> parse_yes_or_no(std::string_view text);

}  // namespace tocsin
