#include "store/store.h"

#include <sqlite3.h>

#include <tuple>

#include "platform/private_files.h"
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

// Returns the new name of the database. Renaming inside one directory also works on a full disk.
Result<Path> move_damaged_database(const Path& path) {
  std::error_code error;
  Path destination;
  int number = 0;
  do {
    destination = path.parent_path() / fmt::format("damaged-store-{}.db", ++number);
  } while (std::filesystem::exists(destination, error));
  // The database moves last, so an interruption cannot pair its log with a new database.
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) {
    if (std::filesystem::exists(path.string() + suffix, error))
      std::filesystem::rename(path.string() + suffix, destination.string() + suffix, error);
    if (error) {
      return make_error("cannot rename damaged {}{}: {}", path.string(), suffix, error.message());
    }
  }
  TOCSIN_RETURN_IF_ERROR(sync_file(path.parent_path()));
  return destination;
}

}  // namespace

Store::~Store() = default;

Result<std::unique_ptr<Store>> Store::open(const Path& data_directory) {
  TOCSIN_RETURN_IF_ERROR(create_private_directory(data_directory));
  TOCSIN_ASSIGN_OR_RETURN(directory_lock, lock_directory(data_directory));
  std::unique_ptr<Store> store(new Store());
  store->directory_lock_ = std::move(directory_lock);
  const Path path = data_directory / "store.db";
  // On a full disk the index file cannot be created, but the saved filters must still load.
  if (!store->open_connections(path, WalIndexLocation::SharedFile)) {
    store->writer_.reset();
    TOCSIN_RETURN_IF_ERROR(store->open_connections(path, WalIndexLocation::ProcessMemory));
  }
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
  TOCSIN_ASSIGN_OR_RETURN(database, Database::open(path, wal_index_location));
  TOCSIN_ASSIGN_OR_RETURN(damage, find_damage(*database));
  if (!damage) {
    writer_ = std::move(database);
    return {};
  }
  database.reset();
  TOCSIN_ASSIGN_OR_RETURN(destination, move_damaged_database(path));
  damage_report_ = fmt::format("the store is damaged ({}); moved it to {} and started an empty one",
                               *damage, destination.string());
  TOCSIN_ASSIGN_OR_RETURN(empty_database, Database::open(path, wal_index_location));
  writer_ = std::move(empty_database);
  return {};
}

Result<> Store::commit_transaction(const StoreTransaction& transaction) {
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
