#include "store/schema.h"

#include <sqlite3.h>

namespace tocsin {
namespace {

constexpr std::int64_t kFormatVersion = 1;

// Large columns come last, so that reading the others does not touch overflow pages.
constexpr const char* kCreateTables = R"sql(
  PRAGMA user_version = 1;
  CREATE TABLE store_info (checkpoint_count INTEGER NOT NULL);
  INSERT INTO store_info VALUES (0);
  CREATE TABLE alerts (
    sequence INTEGER PRIMARY KEY, alert_id BLOB NOT NULL, service TEXT NOT NULL,
    build_id BLOB NOT NULL, bug_id BLOB NOT NULL, first_seen_unix_ms INTEGER NOT NULL,
    checksum INTEGER NOT NULL, encoded_alert BLOB NOT NULL,
    UNIQUE (alert_id, service, build_id, bug_id));
  CREATE TABLE filters (
    service TEXT NOT NULL, build_id BLOB NOT NULL, bug_id BLOB NOT NULL, alert_id BLOB NOT NULL,
    checksum INTEGER NOT NULL, encoded_filter BLOB NOT NULL, UNIQUE (service, build_id, bug_id));
  CREATE TABLE non_reproductions (
    build_id BLOB, alert_id BLOB, PRIMARY KEY (build_id, alert_id)) WITHOUT ROWID;
  CREATE TABLE disabled_filters (
    service TEXT, bug_id BLOB, disabled_unix_ms INTEGER NOT NULL, expiry_unix_ms INTEGER,
    checksum INTEGER NOT NULL, reason TEXT NOT NULL, PRIMARY KEY (service, bug_id)) WITHOUT ROWID;
)sql";

// integrity_check covers pages and indexes, but not the content of rows.
constexpr const char* kFindDamage = R"sql(
  SELECT 'store_info does not have one row' WHERE (SELECT count(checkpoint_count)
    FROM store_info) != 1
  UNION ALL SELECT 'wrong checksum in table alerts' FROM alerts
    WHERE checksum != row_checksum(sequence, alert_id, service, build_id, bug_id,
                                   first_seen_unix_ms, encoded_alert)
  UNION ALL SELECT 'wrong checksum in table filters' FROM filters
    WHERE checksum != row_checksum(service, build_id, bug_id, alert_id, encoded_filter)
  UNION ALL SELECT 'wrong length in table non_reproductions' FROM non_reproductions
    WHERE length(build_id) != 32 OR length(alert_id) != 32
  UNION ALL SELECT 'wrong checksum in table disabled_filters' FROM disabled_filters
    WHERE checksum != row_checksum(service, bug_id, disabled_unix_ms, expiry_unix_ms, reason)
  UNION ALL SELECT integrity_check FROM pragma_integrity_check WHERE integrity_check != 'ok'
  LIMIT 1
)sql";

// Damage can change user_version too, and must not then pass for a later release's store. So a
// later format must also add the column store_info.format_version.
const char* select_damage_query(std::int64_t format_version) {
  if (format_version == kFormatVersion) return kFindDamage;
  if (format_version == 0) return "SELECT 'tables without a format version' FROM sqlite_schema";
  return "SELECT 'the format version does not match the tables' WHERE NOT EXISTS"
         " (SELECT 1 FROM pragma_table_info('store_info') WHERE name = 'format_version')";
}

constexpr const char* kInsertAlert =
    "INSERT INTO alerts VALUES (?1, ?2, ?3, ?4, ?5, ?6,"
    " row_checksum(?1, ?2, ?3, ?4, ?5, ?6, ?7), ?7)"
    " ON CONFLICT (alert_id, service, build_id, bug_id) DO NOTHING";
constexpr const char* kReplaceFilter =
    "REPLACE INTO filters VALUES (?1, ?2, ?3, ?4, row_checksum(?1, ?2, ?3, ?4, ?5), ?5)";

Result<> write_record(Database& database, const StoredAlert& alert) {
  const AlertLogEntry& entry = alert.entry;
  return database.execute_statement(
      kInsertAlert, {static_cast<std::int64_t>(entry.sequence), entry.alert_id.as_bytes(),
                     SqlText{entry.key.service}, entry.key.build_id.as_bytes(),
                     entry.key.bug_id.as_bytes(), entry.first_seen_unix_ms, alert.encoded_alert});
}

Result<> write_record(Database& database, const StoredFilter& filter) {
  return database.execute_statement(
      kReplaceFilter,
      {SqlText{filter.key.service}, filter.key.build_id.as_bytes(), filter.key.bug_id.as_bytes(),
       filter.alert_id.as_bytes(), filter.encoded_filter});
}

Result<> write_record(Database& database, const NonReproductionMark& mark) {
  return database.execute_statement("INSERT OR IGNORE INTO non_reproductions VALUES (?, ?)",
                                    {mark.build_id.as_bytes(), mark.alert_id.as_bytes()});
}

Result<> write_record(Database& database, const MarkRemoval& removal) {
  return database.execute_statement(
      "DELETE FROM non_reproductions WHERE build_id = ? AND alert_id = ?",
      {removal.build_id.as_bytes(), removal.alert_id.as_bytes()});
}

Result<> write_record(Database& database, const DisabledFilter& record) {
  return database.execute_statement(
      "REPLACE INTO disabled_filters VALUES (?1, ?2, ?3, ?4, row_checksum(?1, ?2, ?3, ?4, ?5), ?5)",
      {SqlText{record.service}, record.bug_id.as_bytes(), record.disabled_unix_ms,
       record.expiry_unix_ms ? SqlParameter(*record.expiry_unix_ms) : nullptr,
       SqlText{record.reason}});
}

Result<> write_record(Database& database, const FilterEnablement& enablement) {
  return database.execute_statement("DELETE FROM disabled_filters WHERE service = ? AND bug_id = ?",
                                    {SqlText{enablement.service}, enablement.bug_id.as_bytes()});
}

}  // namespace

Result<> ensure_schema(Database& database) {
  TOCSIN_ASSIGN_OR_RETURN(format_version, database.query_integer("PRAGMA user_version"));
  if (format_version == 0) {
    return database.run_transaction([&] { return database.execute_script(kCreateTables); });
  }
  if (format_version != kFormatVersion) {
    return make_error("{} has format_version={}, but this version of tocsin reads only {}",
                      database.get_path(), format_version, kFormatVersion);
  }
  return {};
}

Result<std::optional<std::string>> find_damage(Database& database) {
  const bool is_file_writable = !database.is_read_only();
  std::optional<std::string> damage;
  const Result<> result =
      database.query_integer("PRAGMA user_version").and_then([&](std::int64_t format_version) {
        return database.execute_statement(
            select_damage_query(format_version), {},
            [&](const SqlRow& row) { damage = escape_bytes(row.get_bytes(0)); });
      });
  if ((damage || !result) && database.has_read_failed()) {
    return make_error("{}: disk I/O error during a read", database.get_path());
  }
  if (is_file_writable && database.is_read_only()) {
    return "the file header forbids writing";
  }
  if (result) {
    return damage;
  }
  // The statements are constant, so SQLITE_ERROR means that a table or column is missing.
  const int error_code = database.get_last_error_code();
  if (error_code == SQLITE_CORRUPT || error_code == SQLITE_NOTADB || error_code == SQLITE_ERROR) {
    return escape_bytes(result.error().message);
  }
  return forward_error(result);
}

Result<> prepare_proof_writes(Database& database) {
  return database.prepare_transaction({kInsertAlert, kReplaceFilter});
}

Result<> apply_write(Database& database, const StoreWrite& write) {
  return std::visit([&](const auto& record) { return write_record(database, record); }, write);
}

}  // namespace tocsin
