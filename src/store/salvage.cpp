#include "store/salvage.h"

#include <set>
#include <tuple>

#include "store/database.h"

namespace tocsin {
namespace {

// A scan ends at a damaged page, so the large tables are also read from their other end.
#define TOCSIN_IN_BOTH_ORDERS(query) \
  { query " ORDER BY rowid", query " ORDER BY rowid DESC" }

constexpr const char* kFilterQueries[] = TOCSIN_IN_BOTH_ORDERS(
    "SELECT service, build_id, bug_id, alert_id, encoded_filter FROM filters"
    " WHERE checksum = row_checksum(service, build_id, bug_id, alert_id, encoded_filter)");
constexpr const char* kAlertQueries[] = TOCSIN_IN_BOTH_ORDERS(
    "SELECT service, build_id, bug_id, alert_id, sequence, first_seen_unix_ms, encoded_alert"
    " FROM alerts WHERE checksum = row_checksum(sequence, alert_id, service, build_id, bug_id,"
    " first_seen_unix_ms, encoded_alert)");
constexpr const char* kDisablementQuery =
    "SELECT service, bug_id, disabled_unix_ms, expiry_unix_ms, reason FROM disabled_filters"
    " WHERE checksum = row_checksum(service, bug_id, disabled_unix_ms, expiry_unix_ms, reason)";

template <typename Identifier>
Identifier read_identifier(const SqlRow& row, int column_index) {
  return Identifier::from_bytes(row.get_bytes(column_index)).value_or(Identifier());
}

FilterKey read_filter_key(const SqlRow& row) {
  return {std::string(row.get_bytes(0)), read_identifier<BuildId>(row, 1),
          read_identifier<BugId>(row, 2)};
}

}  // namespace

StoreTransaction read_intact_records(const std::filesystem::path& path) {
  StoreTransaction records;
  const auto database = Database::open_read_only(path);
  if (!database) return records;
  const auto visit_rows = [&](const char* query, const Database::RowVisitor& visitor) {
    std::ignore = (*database)->execute_statement(query, {}, visitor);
  };
  std::set<std::tuple<std::string, BuildId, BugId>> filter_keys;
  for (const char* query : kFilterQueries) {
    visit_rows(query, [&](const SqlRow& row) {
      const FilterKey key = read_filter_key(row);
      if (!filter_keys.emplace(key.service, key.build_id, key.bug_id).second) return;
      records.emplace_back(
          StoredFilter{key, read_identifier<AlertId>(row, 3), Bytes(row.get_bytes(4))});
    });
  }
  std::set<std::uint64_t> sequences;
  for (const char* query : kAlertQueries) {
    visit_rows(query, [&](const SqlRow& row) {
      const AlertLogEntry entry{static_cast<std::uint64_t>(row.get_integer(4)),
                                read_identifier<AlertId>(row, 3), read_filter_key(row),
                                row.get_integer(5)};
      if (!sequences.insert(entry.sequence).second) return;
      records.emplace_back(StoredAlert{entry, Bytes(row.get_bytes(6))});
      // A filter that does not decode is derived again from its alerts.
      if (filter_keys.emplace(entry.key.service, entry.key.build_id, entry.key.bug_id).second)
        records.emplace_back(StoredFilter{entry.key, entry.alert_id, Bytes()});
    });
  }
  visit_rows(kDisablementQuery, [&](const SqlRow& row) {
    records.emplace_back(DisabledFilter{
        std::string(row.get_bytes(0)), read_identifier<BugId>(row, 1), row.get_integer(2),
        row.is_null(3) ? std::nullopt : std::optional(row.get_integer(3)),
        std::string(row.get_bytes(4))});
  });
  return records;
}

}  // namespace tocsin
