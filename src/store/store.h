#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "store/database.h"
#include "store/records.h"
#include "store/store_reader.h"

namespace tocsin {

// The SQLite database DATA/store.db, with blocking writes. The agent uses it through AsyncStore.
//
// Thread safety: one thread may call commit_transaction() and the checkpoints while another calls
// the remaining functions.
class Store {
 public:
  // Creates `data_directory` (mode 0700) and the database if necessary, and verifies every record.
  // Holds an exclusive lock on the directory until destruction, and fails if another process has
  // it. Moves a damaged database to DATA/damaged-store-N.db and keeps its intact records. Copies a
  // damaged log to DATA/damaged-store-N.db-wal. A read error is no damage, and fails the call.
  [[nodiscard]] static Result<std::unique_ptr<Store>> open(
      const std::filesystem::path& data_directory);
  ~Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  // What was damaged and where it was moved, if open() set a file aside.
  [[nodiscard]] const std::optional<std::string>& get_damage_report() const {
    return damage_report_;
  }
  [[nodiscard]] StoreReader& get_reader() { return *reader_; }
  // False if open() could not sync the records that it found, until a commit succeeds. The
  // transaction may be empty.
  [[nodiscard]] bool is_synced() const { return is_synced_; }
  // Returns a sequence number above all those in the log and all those returned before.
  [[nodiscard]] std::uint64_t allocate_sequence() { return ++last_sequence_; }

  // Durable on success, after exactly one fsync. After a failure (full disk, I/O error) the store
  // stays usable and the transaction can be repeated.
  [[nodiscard]] Result<> commit_transaction(const StoreTransaction& transaction);
  // Checkpoints the write-ahead log if it has grown. Call it after a commit has been reported, so
  // that the checkpoint's fsync calls stay off the critical path.
  [[nodiscard]] Result<> run_maintenance();
  // Checkpoints a log of any length. SQLite cannot tell damage to its last commit from an
  // interrupted write, so no commit should stay only there.
  [[nodiscard]] Result<> restart_wal();

 private:
  Store() = default;
  Result<> open_connections(const std::filesystem::path& path, WalIndexLocation wal_index_location);
  Result<> open_verified_writer(const std::filesystem::path& path,
                                WalIndexLocation wal_index_location);
  Result<> inspect_log(const std::filesystem::path& path);
  [[nodiscard]] Result<> salvage_records(const std::filesystem::path& path);
  Result<> sync_loaded_records();

  FileDescriptor directory_lock_;
  std::unique_ptr<Database> writer_;
  std::unique_ptr<StoreReader> reader_;
  std::uint64_t last_sequence_ = 0;
  std::atomic<bool> is_synced_ = false;
  std::optional<std::string> damage_report_;
};

}  // namespace tocsin
