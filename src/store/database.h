#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <variant>

#include "common/bytes.h"
#include "common/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace tocsin {

struct SqlText {
  std::string_view text;
};

// NULL, INTEGER, BLOB or TEXT.
using SqlParameter = std::variant<std::nullptr_t, std::int64_t, ByteView, SqlText>;

// One result row. It and the views that it returns are valid only inside the row visitor.
class SqlRow {
 public:
  explicit SqlRow(sqlite3_stmt* statement) : statement_(statement) {}
  [[nodiscard]] bool is_null(int column_index) const;
  [[nodiscard]] std::int64_t get_integer(int column_index) const;
  [[nodiscard]] ByteView get_bytes(int column_index) const;

 private:
  sqlite3_stmt* statement_;
};

// Where SQLite keeps its index of the write-ahead log.
enum class WalIndexLocation {
  SharedFile,     // store.db-shm. Other processes can read the database.
  ProcessMemory,  // Needs no disk space, but locks other processes out.
};

// One SQLite connection with a cache of prepared statements. Use from one thread at a time.
// It defines the SQL function row_checksum(column, ...), a 64-bit hash of its arguments.
class Database {
 public:
  using RowVisitor = std::function<void(const SqlRow&)>;

  // Creates the file if necessary, and sets its mode to 0600. Does not read it.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open(const std::filesystem::path& path,
                                                              WalIndexLocation wal_index_location);

  // Changes neither the file nor its log.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open_read_only(
      const std::filesystem::path& path);

  // Runs statements that have no parameters.
  [[nodiscard]] Result<> execute_script(const char* sql);
  // Runs one statement. `sql` must have static storage duration: its address is the cache key.
  [[nodiscard]] Result<> execute_statement(const char* sql,
                                           std::initializer_list<SqlParameter> parameters = {},
                                           const RowVisitor& visitor = {});
  // Returns the first column of the last row, or 0 if there is no row or it is NULL.
  [[nodiscard]] Result<std::int64_t> query_integer(const char* sql);
  // Compiles the statements of a later transaction in advance.
  [[nodiscard]] Result<> prepare_transaction(std::initializer_list<const char*> statements);
  // Runs `body` in a write transaction, and rolls back if `body` or the commit fails.
  [[nodiscard]] Result<> run_transaction(const std::function<Result<>()>& body);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] bool is_read_only() const;
  // Whether the file has been deleted or replaced, or its log deleted. SQLite would still commit.
  [[nodiscard]] bool has_moved() const;
  // SQLite reports some failed reads of the file or its log as corruption.
  [[nodiscard]] bool has_read_failed() const;
  // The primary SQLite result code of the latest failure.
  [[nodiscard]] int get_last_error_code() const { return last_error_code_; }
  // The length of the write-ahead log after this connection's latest commit.
  [[nodiscard]] int get_wal_page_count() const { return wal_page_count_; }

 private:
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Database() = default;
  static Result<std::unique_ptr<Database>> open_connection(const std::filesystem::path& path,
                                                           int flags, const char* vfs_name);
  Result<sqlite3_stmt*> prepare_statement(const char* sql);
  Result<> check_result_code(int result_code);

  std::string path_;
  std::unique_ptr<sqlite3, Deleter> connection_;
  std::unordered_map<const char*, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
  int last_error_code_ = 0;
  int wal_page_count_ = 0;
};

}  // namespace tocsin
