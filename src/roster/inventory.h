#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "roster/roster.h"

// The operator's host inventory: a CSV file as a spreadsheet saves it. No I/O.
namespace tocsin {

inline constexpr std::size_t kMaxInventoryBytes = std::size_t{256} << 20;

struct Inventory {
  std::vector<RosterHost> hosts;
  // Rows without a public key: hosts that the roll-out has not reached.
  std::vector<std::string> unenrolled_names;
  std::size_t comment_row_count = 0;  // Rows that start with "#".
};

// Accepts UTF-8 with commas, semicolons or tabs, and ignores empty rows, rows above the header and
// unknown columns. docs/deployment.md lists the columns. An error names each bad row, with its
// column and value.
[[nodiscard]] Result<Inventory> parse_inventory(std::string_view text);

// Lists pairs of site names that differ only in ASCII letter case or separators: probable typos.
[[nodiscard]] std::set<std::pair<std::string, std::string>> list_similar_site_names(
    const std::vector<RosterHost>& hosts);

// The inverse of parse_inventory. A cell that a spreadsheet would evaluate gets a leading
// apostrophe.
[[nodiscard]] std::string format_inventory(const std::vector<RosterHost>& hosts);

}  // namespace tocsin
