#include "store/database.h"

#include <sqlite3.h>

#include <cerrno>
#include <span>
#include <tuple>

#include "common/digest.h"

namespace tocsin {
namespace {

constexpr const char* kBegin = "BEGIN IMMEDIATE";
constexpr const char* kCommit = "COMMIT";

// SQLite returns a null pointer for an empty value.
ByteView make_view(const void* data, int size) {
  return data == nullptr ? ByteView("") : ByteView(static_cast<const char*>(data), size);
}

struct ParameterBinder {
  sqlite3_stmt* statement;
  int index;

  int operator()(std::nullptr_t) const { return sqlite3_bind_null(statement, index); }
  int operator()(std::int64_t value) const { return sqlite3_bind_int64(statement, index, value); }
  // A null pointer would bind NULL instead of an empty value.
  int operator()(ByteView value) const {
    return sqlite3_bind_blob64(statement, index, value.empty() ? "" : value.data(), value.size(),
                               SQLITE_STATIC);
  }
  int operator()(SqlText value) const {
    return sqlite3_bind_text64(statement, index, value.text.empty() ? "" : value.text.data(),
                               value.text.size(), SQLITE_STATIC, SQLITE_UTF8);
  }
};

void compute_row_checksum(sqlite3_context* context, int column_count, sqlite3_value** columns) {
  Bytes row;
  for (sqlite3_value* column : std::span(columns, column_count)) {
    const void* data = sqlite3_value_blob(column);
    const ByteView value = make_view(data, sqlite3_value_bytes(column));
    append_big_endian<std::uint32_t>(row, value.size());
    row += value;
  }
  const auto checksum = load_big_endian<std::uint64_t>(compute_sha256(row).as_bytes());
  sqlite3_result_int64(context, static_cast<std::int64_t>(checksum));
}

int record_wal_page_count(void* destination, sqlite3* /*connection*/, const char* /*schema*/,
                          int page_count) {
  *static_cast<int*>(destination) = page_count;
  return SQLITE_OK;
}

// psow=0 pads each commit to a sector boundary, so that a torn write of the next cannot damage it.
// SQLITE_FCNTL_POWERSAFE_OVERWRITE has no effect on an open database.
std::string make_database_uri(const std::filesystem::path& path) {
  std::string uri = "file:";
  for (const unsigned char byte : path.string()) uri += fmt::format("%{:02x}", byte);
  return uri + "?psow=0";
}

// Windows has no such VFS, and keeps the index in a file.
const char* find_vfs_name(WalIndexLocation wal_index_location) {
  const sqlite3_vfs* vfs = sqlite3_vfs_find("unix-excl");
  return vfs != nullptr && wal_index_location == WalIndexLocation::ProcessMemory ? vfs->zName
                                                                                 : nullptr;
}

}  // namespace

bool SqlRow::is_null(int column_index) const {
  return sqlite3_column_type(statement_, column_index) == SQLITE_NULL;
}

std::int64_t SqlRow::get_integer(int column_index) const {
  return sqlite3_column_int64(statement_, column_index);
}

ByteView SqlRow::get_bytes(int column_index) const {
  const void* data = sqlite3_column_blob(statement_, column_index);
  return make_view(data, sqlite3_column_bytes(statement_, column_index));
}

void Database::Deleter::operator()(sqlite3* connection) const { sqlite3_close(connection); }
void Database::Deleter::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

Result<std::unique_ptr<Database>> Database::open_connection(const std::filesystem::path& path,
                                                            int flags, const char* vfs_name) {
  std::unique_ptr<Database> database(new Database());
  database->path_ = path.string();
  sqlite3* connection = nullptr;
  const int result_code = sqlite3_open_v2(make_database_uri(path).c_str(), &connection,
                                          SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX | flags, vfs_name);
  database->connection_.reset(connection);
  TOCSIN_RETURN_IF_ERROR(database->check_result_code(result_code));
  TOCSIN_RETURN_IF_ERROR(database->check_result_code(
      sqlite3_create_function(connection, "row_checksum", -1, SQLITE_UTF8 | SQLITE_DETERMINISTIC,
                              nullptr, compute_row_checksum, nullptr, nullptr)));
  return database;
}

Result<std::unique_ptr<Database>> Database::open_read_only(const std::filesystem::path& path) {
  TOCSIN_ASSIGN_OR_RETURN(database, open_connection(path, SQLITE_OPEN_READONLY, nullptr));
  // SQLite then also reads a file that is shorter than its header says.
  std::ignore = database->execute_script("PRAGMA writable_schema = ON");
  return database;
}

Result<std::unique_ptr<Database>> Database::open(const std::filesystem::path& path,
                                                 WalIndexLocation wal_index_location) {
  TOCSIN_ASSIGN_OR_RETURN(database,
                          open_connection(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                                          find_vfs_name(wal_index_location)));
  sqlite3* const connection = database->connection_.get();
  // SQLite gives the log and its index the same mode. A read-only disk refuses any change.
  std::error_code error;
  std::filesystem::permissions(path, std::filesystem::perms{0600}, error);
  if (error && error != std::errc::read_only_file_system) {
    return make_error("cannot set mode=0600 on {}: {}", path.string(), error.message());
  }
  // The hook also replaces automatic checkpoints, which would add fsync calls to some commits.
  sqlite3_wal_hook(connection, record_wal_page_count, &database->wal_page_count_);
  // Keeps the log's disk blocks across restarts, so that commits overwrite instead of allocating.
  int is_wal_persistent = 1;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_PERSIST_WAL, &is_wal_persistent);
  return database;
}

Result<> Database::execute_script(const char* sql) {
  return check_result_code(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

Result<sqlite3_stmt*> Database::prepare_statement(const char* sql) {
  auto& cached_statement = statements_[sql];
  if (!cached_statement) {
    sqlite3_stmt* statement = nullptr;
    TOCSIN_RETURN_IF_ERROR(check_result_code(sqlite3_prepare_v3(
        connection_.get(), sql, -1, SQLITE_PREPARE_PERSISTENT, &statement, nullptr)));
    cached_statement.reset(statement);
  }
  return cached_statement.get();
}

Result<> Database::execute_statement(const char* sql,
                                     std::initializer_list<SqlParameter> parameters,
                                     const RowVisitor& visitor) {
  TOCSIN_ASSIGN_OR_RETURN(statement, prepare_statement(sql));
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset_guard(statement,
                                                                            sqlite3_reset);
  int index = 0;
  for (const SqlParameter& parameter : parameters) {
    TOCSIN_RETURN_IF_ERROR(
        check_result_code(std::visit(ParameterBinder{statement, ++index}, parameter)));
  }
  int result_code = SQLITE_OK;
  while ((result_code = sqlite3_step(statement)) == SQLITE_ROW) {
    if (visitor) {
      visitor(SqlRow(statement));
    }
  }
  return check_result_code(result_code);
}

Result<std::int64_t> Database::query_integer(const char* sql) {
  std::int64_t value = 0;
  TOCSIN_RETURN_IF_ERROR(
      execute_statement(sql, {}, [&](const SqlRow& row) { value = row.get_integer(0); }));
  return value;
}

Result<> Database::prepare_transaction(std::initializer_list<const char*> statements) {
  for (const char* sql : {kBegin, kCommit}) TOCSIN_RETURN_IF_ERROR(prepare_statement(sql));
  for (const char* sql : statements) TOCSIN_RETURN_IF_ERROR(prepare_statement(sql));
  return {};
}

Result<> Database::run_transaction(const std::function<Result<>()>& body) {
  Result<> result = execute_statement(kBegin).and_then(body).and_then(
      [this] { return execute_statement(kCommit); });
  // After some errors SQLite has already rolled back.
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  }
  return result;
}

bool Database::is_read_only() const { return sqlite3_db_readonly(connection_.get(), "main") == 1; }

bool Database::has_moved() const {
  int has_file_moved = 0;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has_file_moved);
  // SQLite resolves symlinks, and keeps the log beside the target.
  const std::string resolved_path = sqlite3_db_filename(connection_.get(), "main");
  std::error_code error;
  return has_file_moved != 0 || (!std::filesystem::exists(resolved_path + "-wal", error) && !error);
}

bool Database::has_read_failed() const {
  for (const int operation : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    sqlite3_file* file = nullptr;
    sqlite3_file_control(connection_.get(), "main", operation, static_cast<void*>(&file));
    int error_number = 0;
    if (file != nullptr && file->pMethods != nullptr)
      file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &error_number);
    if (error_number == EIO || error_number == ENXIO || error_number == ERANGE) return true;
  }
  return false;
}

Result<> Database::check_result_code(int result_code) {
  if (result_code == SQLITE_OK || result_code == SQLITE_DONE) {
    return {};
  }
  last_error_code_ = result_code;
  const char* message = sqlite3_errmsg(connection_.get());
  const int system_error = sqlite3_system_errno(connection_.get());
  if ((result_code == SQLITE_IOERR || result_code == SQLITE_CANTOPEN) && system_error != 0) {
    return make_error("{}: {}: {}", path_, message, std::generic_category().message(system_error));
  }
  return make_error("{}: {}", path_, message);
}

}  // namespace tocsin
