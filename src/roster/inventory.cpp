#include "roster/inventory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "roster/csv_rows.h"
#include "roster/inventory_table.h"

namespace tocsin {
namespace {

using Column = InventoryColumn;

constexpr std::size_t kMaxReportedErrorCount = 1000;

// empty_value is the meaning of an empty cell, if it has one.
Result<bool> parse_flag(const InventoryRow& row, Column column, std::optional<bool> empty_value) {
  const std::string& cell = row.get_cell(column);
  if (const std::optional<bool> value = cell.empty() ? empty_value : parse_yes_or_no(cell))
    return *value;
  return make_error("{}=\"{}\" is not yes or no",
                    kInventoryColumnNames.at(static_cast<std::size_t>(column)), escape_bytes(cell));
}

// People mark the installed hosts with "x", or the others with "no". Beside "yes", an empty cell
// could mean either.
std::optional<bool> interpret_empty_installed_cell(const std::vector<InventoryRow>& rows) {
  std::optional<bool> value = true;
  for (const InventoryRow& row : rows) {
    const std::string& cell = row.get_cell(Column::Installed);
    if (cell == "x" || cell == "X") return false;
    if (value && parse_yes_or_no(cell) == true) value.reset();
  }
  return value;
}

Result<Endpoint> parse_address(const InventoryRow& row) {
  const std::string& address = row.get_cell(Column::Address);
  std::string port = row.get_cell(Column::Port);
  // A data frame writes a column of integers this way if it has an empty cell.
  if (port.size() > 2 && port.ends_with(".0")) port.resize(port.size() - 2);
  if (auto endpoint = parse_endpoint(address);
      endpoint && (port.empty() || port == std::to_string(endpoint->port))) {
    return endpoint;
  }
  const bool needs_brackets = address.find(':') != std::string::npos && !address.starts_with('[');
  if (auto endpoint = parse_endpoint((needs_brackets ? "[" + address + "]" : address) + ":" +
                                     (port.empty() ? std::to_string(kDefaultPeerPort) : port))) {
    return endpoint;
  }
  return make_error(
      "address=\"{}\"{} is not a numeric IP address with at most one port in 1..65535",
      escape_bytes(address),
      port.empty() ? "" : fmt::format(" with port=\"{}\"", escape_bytes(port)));
}

// Returns nothing for a host that has no key yet.
Result<std::optional<RosterHost>> parse_host(const InventoryRow& row,
                                             std::optional<bool> empty_installed_value) {
  if (!row.error.empty()) return make_error("{}", row.error);
  TOCSIN_RETURN_IF_ERROR(validate_roster_name("name", row.get_cell(Column::Name)));
  TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", row.get_cell(Column::Site)));
  // A short row that was appended to the output of `roster show` has the defaults.
  if (!empty_installed_value && !row.has_installed_cell) empty_installed_value = true;
  const std::string& key_text = row.get_cell(Column::PublicKey);
  TOCSIN_ASSIGN_OR_RETURN(
      is_installed,
      parse_flag(row, Column::Installed, key_text.empty() ? false : empty_installed_value));
  if (key_text.empty() && !is_installed) return std::nullopt;
  const auto public_key = PublicKey::parse(key_text);
  if (!public_key) return make_error("public_key={}", public_key.error().message);
  TOCSIN_RETURN_IF_ERROR(public_key->validate_order());
  TOCSIN_ASSIGN_OR_RETURN(address, parse_address(row));
  TOCSIN_ASSIGN_OR_RETURN(is_intermittent, parse_flag(row, Column::Intermittent, false));
  return RosterHost{row.get_cell(Column::Name),
                    row.get_cell(Column::Site),
                    address,
                    *public_key,
                    is_intermittent,
                    is_installed};
}

}  // namespace

Result<Inventory> parse_inventory(std::string_view text) {
  TOCSIN_ASSIGN_OR_RETURN(rows, read_inventory_rows(text));
  Inventory inventory;
  // If every row starts with "#" in an ignored column, that holds numbers such as "#17".
  if (!std::ranges::all_of(rows, [](const InventoryRow& row) {
        return row.has_comment_mark && std::ranges::none_of(row.cells, [](const std::string& cell) {
                 return cell.starts_with('#');
               });
      })) {
    inventory.comment_row_count = std::erase_if(rows, std::mem_fn(&InventoryRow::has_comment_mark));
  }
  const std::optional<bool> empty_installed_value = interpret_empty_installed_cell(rows);
  std::vector<std::string> errors;
  std::size_t error_count = 0;
  UniqueHostFields unique_fields;
  for (const InventoryRow& row : std::exchange(rows, {})) {
    const Result<> result =
        parse_host(row, empty_installed_value)
            .and_then([&](std::optional<RosterHost> host) -> Result<> {
              if (host)
                return unique_fields.add_host(inventory.hosts.emplace_back(std::move(*host)));
              inventory.unenrolled_names.push_back(row.get_cell(Column::Name));
              return {};
            });
    if (!result && error_count++ < kMaxReportedErrorCount) {
      errors.push_back(fmt::format("row {}: {}", row.row_number, result.error().message));
    }
  }
  if (error_count == 1) return make_error("{}", errors.front());
  if (error_count > 1)
    return make_error("{} rows are invalid; the first {} follow\n{}", error_count, errors.size(),
                      fmt::join(errors, "\n"));
  unique_fields = {};
  TOCSIN_RETURN_IF_ERROR(validate_roster_hosts(inventory.hosts));
  return inventory;
}

std::set<std::pair<std::string, std::string>> list_similar_site_names(
    const std::vector<RosterHost>& hosts) {
  std::map<std::string, std::string> first_spellings;
  std::set<std::pair<std::string, std::string>> pairs;
  for (const RosterHost& host : hosts) {
    std::string key = normalise_word(host.site);
    std::erase(key, '.');
    const auto entry = first_spellings.try_emplace(std::move(key), host.site).first;
    if (entry->second != host.site) pairs.emplace(entry->second, host.site);
  }
  return pairs;
}

std::string format_inventory(const std::vector<RosterHost>& hosts) {
  std::string text =
      format_csv_row({"name", "site", "address", "public_key", "intermittent", "installed"});
  for (const RosterHost& host : hosts) {
    text +=
        format_csv_row({host.name, host.site, to_string(host.address), host.public_key.to_string(),
                        host.is_intermittent ? "yes" : "no", host.is_installed ? "yes" : "no"});
  }
  return text;
}

}  // namespace tocsin
