#pragma once

#include <map>
#include <optional>
#include <string>

#include "platform/files.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// The small files that the current run of a replica has opened for writing, as they were before.
// It reads each path from the task's memory, where injected code could replace it afterwards.
class FileSnapshot {
 public:
  // Call before the task makes the openat call. Returns false if the file cannot be restored.
  [[nodiscard]] bool record_open(int task_id, const SystemCall& call);
  // Call once the replica has closed the files.
  [[nodiscard]] bool restore_files();

 private:
  struct SavedFile {
    FileDescriptor directory;
    std::optional<Bytes> content;  // Absent if the run has created the file.
  };

  // By the inode of the directory, and the name. All of a replica's writable files share one tmpfs.
  std::map<std::pair<std::uint64_t, std::string>, SavedFile> files_;
};

}  // namespace tocsin
