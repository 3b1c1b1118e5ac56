#include "sandbox/linux/spec/database_schema.h"

#include <fmt/format.h>
#include <sqlite3.h>

#include <memory>
#include <vector>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

// Each use of a null result fails.
Database open_database(const std::string& name, int flags) {
  sqlite3* handle = nullptr;
  const int status = sqlite3_open_v2(name.c_str(), &handle, flags, nullptr);
  Database database(handle, sqlite3_close);
  if (status != SQLITE_OK) return {nullptr, sqlite3_close};
  // The service chooses the file's content.
  sqlite3_db_config(handle, SQLITE_DBCONFIG_DEFENSIVE, 1, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_TRUSTED_SCHEMA, 0, nullptr);
  sqlite3_limit(handle, SQLITE_LIMIT_ATTACHED, 0);
  return database;
}

// Runs the first statement of `text` only. Returns the first column of each row.
std::vector<std::string> run_statement(const Database& database, const std::string& text) {
  std::vector<std::string> values;
  sqlite3_stmt* statement = nullptr;
  if (database) sqlite3_prepare_v2(database.get(), text.c_str(), -1, &statement, nullptr);
  while (statement != nullptr && sqlite3_step(statement) == SQLITE_ROW) {
    if (const auto* value = sqlite3_column_text(statement, 0))
      values.emplace_back(reinterpret_cast<const char*>(value));
  }
  sqlite3_finalize(statement);
  return values;
}

std::string make_immutable_uri(const Path& path) {
  std::string uri = "file:";
  for (const unsigned char byte : path.native()) uri += fmt::format("%{:02x}", byte);
  return uri + "?immutable=1";
}

}  // namespace

bool is_sqlite_database(const Path& path) {
  constexpr ByteView kMagic = "SQLite format 3";
  const auto file = open_regular_file(path);
  return file && read_open_file(file->get(), 0, kMagic.size()) == kMagic;
}

Bytes copy_sqlite_schema(const Path& path) {
  const Database source =
      open_database(make_immutable_uri(path), SQLITE_OPEN_READONLY | SQLITE_OPEN_URI);
  const Database copy = open_database(":memory:", SQLITE_OPEN_READWRITE);
  if (!copy) return {};
  for (const std::string& definition : run_statement(
           source,
           "SELECT sql FROM sqlite_schema WHERE sql LIKE 'CREATE %' ORDER BY rowid LIMIT 4096"))
    run_statement(copy, definition);
  for (const std::string& version : run_statement(source, "PRAGMA user_version"))
    run_statement(copy, "PRAGMA user_version = " + version);
  sqlite3_int64 size_bytes = 0;
  const std::unique_ptr<unsigned char, decltype(&sqlite3_free)> content(
      sqlite3_serialize(copy.get(), "main", &size_bytes, 0), sqlite3_free);
  return content ? Bytes(reinterpret_cast<const char*>(content.get()), size_bytes) : Bytes();
}

}  // namespace tocsin
