#include "store/store.h"

#include <sqlite3.h>

#include <tuple>

#include "platform/files.h"
#include "platform/private_files.h"
#include "store/log_inspection.h"
#include "store/salvage.h"
#include "store/schema.h"

namespace tocsin {
namespace {

constexpr int kCheckpointPageCount = 256;

// In WAL mode, synchronous=FULL syncs the log once in each commit.
constexpr const char* kWriterSettings =
    "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;"
    "PRAGMA journal_size_limit = 4194304; PRAGMA cache_size = -256; PRAGMA shrink_memory;";
constexpr const char* kReaderSettings =
    "PRAGMA query_only = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -128;";

Path choose_damaged_path(const Path& path) {
  std::error_code error;
  for (int number = 1;; ++number) {
    Path destination = path.parent_path() / fmt::format("damaged-store-{}.db", number);
    if (!exists(destination, error) && !exists(Path(destination.string() + "-wal"), error))
      return destination;
  }
}

// Only what two connections find is damage: a failed read can look like it.
Result<std::optional<std::string>> find_repeated_damage(const Path& path,
                                                        WalIndexLocation wal_index_location,
                                                        std::unique_ptr<Database>& database) {
  if (std::error_code error;
      file_size(path, error) == 0 && exists(Path(path.string() + "-wal"), error)) {
    return "the file is empty";
  }
  Result<std::optional<std::string>> damage;
  for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
    TOCSIN_ASSIGN_OR_RETURN(connection, Database::open(path, wal_index_location));
    damage = find_damage(*connection);
    if (damage && !*damage) database = std::move(connection);
    if (!damage || !*damage) break;
  }
  return damage;
}

// A damaged database has this name until its intact records are in the new one.
Path get_salvage_path(const Path& path) { return path.parent_path() / "damaged-store-pending.db"; }

// Renaming inside one directory also works on a full disk.
Result<> move_damaged_database(const Path& path, const Path& destination) {
  std::error_code error;
  // The database moves last, so an interruption cannot pair its log with a new database.
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) {
    if (std::filesystem::exists(path.string() + suffix, error))
      std::filesystem::rename(path.string() + suffix, destination.string() + suffix, error);
    if (error) {
      return make_error("cannot rename damaged {}{}: {}", path.string(), suffix, error.message());
    }
  }
  return sync_file(path.parent_path());
}

}  // namespace

Store::~Store() = default;

Result<std::unique_ptr<Store>> Store::open(const Path& data_directory) {
  TOCSIN_RETURN_IF_ERROR(create_private_directory(data_directory));
  TOCSIN_ASSIGN_OR_RETURN(directory_lock, lock_directory(data_directory));
  std::unique_ptr<Store> store(new Store());
  store->directory_lock_ = std::move(directory_lock);
  const Path path = data_directory / "store.db";
  TOCSIN_RETURN_IF_ERROR(store->inspect_log(path));
  // On a full disk the index file cannot be created, but the saved filters must still load.
  if (!store->open_connections(path, WalIndexLocation::SharedFile)) {
    store->writer_.reset();
    TOCSIN_RETURN_IF_ERROR(store->open_connections(path, WalIndexLocation::ProcessMemory));
  }
  TOCSIN_RETURN_IF_ERROR(store->salvage_records(path));
  TOCSIN_ASSIGN_OR_RETURN(last_sequence,
                          store->writer_->query_integer("SELECT max(sequence) FROM alerts"));
  store->last_sequence_ = last_sequence;
  // The records must load even if this fails. The next commit repeats it and reports the error.
  std::ignore = store->sync_loaded_records();
  // Makes a new data directory durable. The parent of an old one may be unreadable.
  std::ignore = sync_file(data_directory / "..");
  return store;
}

Result<> Store::open_connections(const Path& path, WalIndexLocation wal_index_location) {
  TOCSIN_RETURN_IF_ERROR(open_verified_writer(path, wal_index_location));
  TOCSIN_RETURN_IF_ERROR(writer_->execute_script(kWriterSettings));
  TOCSIN_RETURN_IF_ERROR(ensure_schema(*writer_));
  TOCSIN_RETURN_IF_ERROR(prepare_proof_writes(*writer_));
  TOCSIN_ASSIGN_OR_RETURN(database, Database::open(path, wal_index_location));
  TOCSIN_RETURN_IF_ERROR(database->execute_script(kReaderSettings));
  reader_ = std::make_unique<StoreReader>(std::move(database));
  return {};
}

Result<> Store::open_verified_writer(const Path& path, WalIndexLocation wal_index_location) {
  TOCSIN_ASSIGN_OR_RETURN(damage, find_repeated_damage(path, wal_index_location, writer_));
  if (!damage) return {};
  std::error_code error;
  const bool is_salvaging = exists(get_salvage_path(path), error);
  TOCSIN_RETURN_IF_ERROR(move_damaged_database(
      path, is_salvaging ? choose_damaged_path(path) : get_salvage_path(path)));
  damage_report_ = fmt::format("the store is damaged ({})", *damage);
  TOCSIN_ASSIGN_OR_RETURN(empty_database, Database::open(path, wal_index_location));
  writer_ = std::move(empty_database);
  return {};
}

Result<> Store::salvage_records(const Path& path) {
  const Path source = get_salvage_path(path);
  if (std::error_code error; !exists(source, error)) return {};
  const StoreTransaction records = read_intact_records(source);
  Result<> result = records.empty() ? Result<>() : commit_transaction(records);
  // The next start tries again, unless the records themselves are the cause.
  const int code = writer_->get_last_error_code();
  if (!result && (code == SQLITE_FULL || code == SQLITE_IOERR)) return result;
  const Path destination = choose_damaged_path(path);
  damage_report_ = fmt::format("{}; moved it to {} and kept record_count={}",
                               damage_report_.value_or("the store is damaged"),
                               destination.string(), result ? records.size() : 0);
  return move_damaged_database(source, destination);
}

Result<> Store::inspect_log(const Path& path) {
  const Path log_path = path.string() + "-wal";
  if (std::error_code error; !exists(log_path, error)) return {};
  TOCSIN_ASSIGN_OR_RETURN(log, read_file(log_path, SIZE_MAX / 2));
  if (!has_damaged_commit(log)) return {};
  const Path destination = choose_damaged_path(path).string() + "-wal";
  damage_report_ = fmt::format("the store's log is damaged, and its later commits are lost; see {}",
                               destination.string());
  std::ignore = write_file(destination, log, 0600);  // The store must open on a full disk too.
  return {};
}

Result<> Store::commit_transaction(const StoreTransaction& transaction) {
  if (writer_->has_moved()) {
    return make_error("{} or its log has been deleted or replaced; restart the agent",
                      writer_->get_path());
  }
  if (!is_synced_) TOCSIN_RETURN_IF_ERROR(sync_loaded_records());
  return writer_->run_transaction([&]() -> Result<> {
    for (const StoreWrite& write : transaction) {
      TOCSIN_RETURN_IF_ERROR(apply_write(*writer_, write));
    }
    return {};
  });
}

// A killed agent may have written a commit without syncing it. A checkpoint writes those pages
// again, which a plain fsync does not do after an earlier one has failed.
Result<> Store::sync_loaded_records() {
  Result<> result = restart_wal();
  // A checkpoint syncs the log before it needs any disk space.
  if (!result && writer_->get_last_error_code() != SQLITE_FULL) return result;
  is_synced_ = true;
  return {};
}

Result<> Store::run_maintenance() {
  return writer_->get_wal_page_count() < kCheckpointPageCount ? Result<>() : restart_wal();
}

// The first commit after a checkpoint also syncs the log's header, and the first one of a
// connection also syncs the directory. This commit pays for both, so that an alert's does not.
Result<> Store::restart_wal() {
  return writer_->execute_script(
      "PRAGMA wal_checkpoint(PASSIVE); UPDATE store_info SET checkpoint_count = checkpoint_count + "
      "1;");
}

}  // namespace tocsin
