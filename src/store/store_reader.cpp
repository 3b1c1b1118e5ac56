#include "store/store_reader.h"

#include "store/database.h"

namespace tocsin {
namespace {

// Store::open has verified the rows, so a wrong length is not expected.
template <typename Identifier>
Identifier read_identifier(const SqlRow& row, int column_index) {
  return Identifier::from_bytes(row.get_bytes(column_index)).value_or(Identifier{});
}

FilterKey read_filter_key(const SqlRow& row, int first_column_index) {
  return {std::string(row.get_bytes(first_column_index)),
          read_identifier<BuildId>(row, first_column_index + 1),
          read_identifier<BugId>(row, first_column_index + 2)};
}

// The column indexes below follow the table definitions in schema.cpp.
AlertLogEntry read_log_entry(const SqlRow& row) {
  return {static_cast<std::uint64_t>(row.get_integer(0)), read_identifier<AlertId>(row, 1),
          read_filter_key(row, 2), row.get_integer(5)};
}

StoredAlert read_alert(const SqlRow& row) {
  return {.entry = read_log_entry(row), .encoded_alert = Bytes(row.get_bytes(7))};
}

StoredFilter read_filter(const SqlRow& row) {
  return {read_filter_key(row, 0), read_identifier<AlertId>(row, 3), Bytes(row.get_bytes(5))};
}

DisabledFilter read_disabled_filter(const SqlRow& row) {
  return {std::string(row.get_bytes(0)), read_identifier<BugId>(row, 1), row.get_integer(2),
          row.is_null(3) ? std::nullopt : std::optional(row.get_integer(3)),
          std::string(row.get_bytes(5))};
}

template <typename Record>
Result<std::optional<Record>> find_record(Database& database, const char* sql,
                                          std::initializer_list<SqlParameter> parameters,
                                          Record (*read_record)(const SqlRow&)) {
  std::optional<Record> record;
  TOCSIN_RETURN_IF_ERROR(database.execute_statement(
      sql, parameters, [&](const SqlRow& row) { record = read_record(row); }));
  return record;
}

}  // namespace

StoreReader::StoreReader(std::unique_ptr<Database> database) : database_(std::move(database)) {}
StoreReader::~StoreReader() = default;

Result<> StoreReader::visit_alert_log(const std::function<void(AlertLogEntry)>& visitor) {
  return database_->execute_statement(
      "SELECT sequence, alert_id, service, build_id, bug_id, first_seen_unix_ms"
      " FROM alerts ORDER BY sequence",
      {}, [&](const SqlRow& row) { visitor(read_log_entry(row)); });
}

Result<std::optional<StoredAlert>> StoreReader::find_alert(const AlertId& alert_id) {
  return find_record(*database_,
                     "SELECT * FROM alerts WHERE alert_id = ? ORDER BY sequence DESC LIMIT 1",
                     {alert_id.as_bytes()}, read_alert);
}

Result<> StoreReader::visit_filters(std::string_view service,
                                    const std::function<void(StoredFilter)>& visitor) {
  // A table scan reads the file sequentially; the index would read it in hash order.
  return database_->execute_statement(
      "SELECT * FROM filters NOT INDEXED WHERE service = ? ORDER BY rowid", {SqlText{service}},
      [&](const SqlRow& row) { visitor(read_filter(row)); });
}

Result<std::optional<StoredFilter>> StoreReader::find_filter(const FilterKey& key) {
  return find_record(
      *database_, "SELECT * FROM filters WHERE service = ? AND build_id = ? AND bug_id = ?",
      {SqlText{key.service}, key.build_id.as_bytes(), key.bug_id.as_bytes()}, read_filter);
}

Result<std::vector<AlertId>> StoreReader::list_non_reproducing_alerts(const BuildId& build_id) {
  std::vector<AlertId> alert_ids;
  TOCSIN_RETURN_IF_ERROR(database_->execute_statement(
      "SELECT alert_id FROM non_reproductions WHERE build_id = ?", {build_id.as_bytes()},
      [&](const SqlRow& row) { alert_ids.push_back(read_identifier<AlertId>(row, 0)); }));
  return alert_ids;
}

Result<std::vector<DisabledFilter>> StoreReader::list_disabled_filters() {
  std::vector<DisabledFilter> records;
  TOCSIN_RETURN_IF_ERROR(database_->execute_statement(
      "SELECT * FROM disabled_filters", {},
      [&](const SqlRow& row) { records.push_back(read_disabled_filter(row)); }));
  return records;
}

}  // namespace tocsin
