#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

// Tells which files a running service has opened again, through fanotify(7). A signal cannot: it
// may only reopen a log, and a control socket reloads without one. The service never waits for it.
class ReadWatch {
 public:
  // Collects the events of the processes in the cgroup of `server_id`, and from now on watches
  // `directories`, which are below `root`.
  void update(const Path& root, const std::set<std::string>& directories, int server_id);
  // Starts the period that is_watched and has_read describe.
  void clear_reads();

  // False if an open of `path` may have been missed, for example in a replaced directory.
  [[nodiscard]] bool is_watched(const Path& path) const;
  [[nodiscard]] bool has_read(const Path& path) const;
  [[nodiscard]] bool has_any_read() const { return !read_paths_.empty(); }
  // Whether the service was the last to write it, at any time.
  [[nodiscard]] bool has_written(const Path& path) const;
  [[nodiscard]] bool has_any_write() const { return !written_paths_.empty(); }

 private:
  struct Directory {
    std::pair<std::uint64_t, std::int64_t> identity;  // Its inode number and creation time.
    bool is_marked = false;
    bool is_new = false;  // Its identity has changed in this period.
  };

  void mark_directory(const std::string& path);
  [[nodiscard]] std::string decode_path(ByteView event) const;
  void consume_events(int server_id);

  FileDescriptor group_;
  Path root_;
  std::map<std::string, Directory> directories_;
  std::map<Bytes, std::string> paths_by_handle_;  // See name_to_handle_at(2).
  std::set<std::string> read_paths_;
  std::set<std::string> written_paths_;
  bool has_overflowed_ = false;  // In this period.
};

}  // namespace tocsin
