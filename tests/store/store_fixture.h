#pragma once

#include <gtest/gtest.h>
#include <sqlite3.h>

#include <atomic>
#include <map>

#include "platform/files.h"
#include "store/store.h"
#include "tests/support/result_matchers.h"

namespace tocsin {

// Wraps SQLite's default VFS while it exists, to observe and disturb file operations.
class InstrumentedDisk {
 public:
  InstrumentedDisk() {
    instance = this;
    vfs_.zName = "instrumented";
    vfs_.xOpen = open_file;
    sqlite3_vfs_register(&vfs_, 1);
  }
  ~InstrumentedDisk() {
    sqlite3_vfs_unregister(&vfs_);
    sqlite3_vfs_register(real_vfs_, 1);
  }

  // Writes each file's content as of its last sync, which is what a power loss leaves.
  void write_synced_files(const Path& directory) const {
    for (const auto& [path, content] : synced_contents_) {
      if (exists(path)) {
        require_value(write_file(directory / path.filename(), content));
      }
    }
  }

  std::atomic<int> sync_count = 0;
  std::atomic<int> remaining_read_count = 0;  // The read that makes it 0 fails, as after EIO.
  std::atomic<bool> is_full = false;
  std::atomic<bool> is_sync_failing = false;
  std::atomic<bool> is_sync_blocked = false;

 private:
  struct OpenFile {
    Path path;
    const sqlite3_io_methods* real_methods;
    sqlite3_io_methods methods;
  };

  static int open_file(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
                       int* output_flags) {
    const int result =
        instance->real_vfs_->xOpen(instance->real_vfs_, name, file, flags, output_flags);
    if (result == SQLITE_OK && name != nullptr) {
      OpenFile& entry = instance->files_[file] = {name, file->pMethods, *file->pMethods};
      entry.methods.xRead = read_data;
      entry.methods.xWrite = write_data;
      entry.methods.xSync = sync_data;
      file->pMethods = &entry.methods;
    }
    return result;
  }

  static int read_data(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
    return --instance->remaining_read_count == 0
               ? SQLITE_IOERR_CORRUPTFS
               : instance->files_.at(file).real_methods->xRead(file, data, size, offset);
  }

  static int write_data(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
    return instance->is_full
               ? SQLITE_FULL
               : instance->files_.at(file).real_methods->xWrite(file, data, size, offset);
  }

  static int sync_data(sqlite3_file* file, int /*flags*/) {
    ++instance->sync_count;
    instance->is_sync_blocked.wait(true);
    if (instance->is_sync_failing) {
      return SQLITE_IOERR_FSYNC;
    }
    sqlite3_int64 size = 0;
    file->pMethods->xFileSize(file, &size);
    Bytes& content = instance->synced_contents_[instance->files_.at(file).path];
    content.resize(size);
    return file->pMethods->xRead(file, content.data(), static_cast<int>(size), 0);
  }

  static inline InstrumentedDisk* instance = nullptr;
  sqlite3_vfs* real_vfs_ = sqlite3_vfs_find(nullptr);
  sqlite3_vfs vfs_ = *real_vfs_;
  std::map<sqlite3_file*, OpenFile> files_;
  std::map<Path, Bytes> synced_contents_;
};

template <typename Identifier>
Identifier make_identifier(std::uint64_t number) {
  return Identifier{compute_sha256(std::to_string(number)).bytes};
}

inline FilterKey make_filter_key(std::uint64_t bug_number, std::uint64_t build_number = 1) {
  return {"manifest", make_identifier<BuildId>(build_number), make_identifier<BugId>(bug_number)};
}

// An alert and its filter, with `sequence` as the number of the alert and of the bug.
inline StoreTransaction make_alert_transaction(std::uint64_t sequence) {
  const auto alert_id = make_identifier<AlertId>(sequence);
  return {StoredAlert{{sequence, alert_id, make_filter_key(sequence), 1234}, Bytes(1000, 'a')},
          StoredFilter{make_filter_key(sequence), alert_id, Bytes(3000, 'f')}};
}

inline std::vector<std::uint64_t> list_sequences(StoreReader& reader) {
  std::vector<std::uint64_t> sequences;
  require_value(reader.visit_alert_log(
      [&](const AlertLogEntry& entry) { sequences.push_back(entry.sequence); }));
  return sequences;
}

inline std::size_t count_filters(StoreReader& reader) {
  std::size_t filter_count = 0;
  require_value(reader.visit_filters("manifest", [&](const StoredFilter&) { ++filter_count; }));
  return filter_count;
}

}  // namespace tocsin
