#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "common/bytes.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// Use string(), which is UTF-8 on Windows, and not native() or an implicit conversion.
using Path = std::filesystem::path;

struct FileMetadata {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;
  std::int64_t change_time_ns = 0;
  unsigned mode = 0;  // Type and permission bits. Linux only.

  [[nodiscard]] bool is_same_file(const FileMetadata& other) const {
    return device == other.device && inode == other.inode;
  }
  bool operator==(const FileMetadata&) const = default;
};

// Both return a zeroed value on failure. Symlinks are followed.
[[nodiscard]] FileMetadata read_file_metadata(int descriptor);
[[nodiscard]] FileMetadata read_file_metadata(const Path& path);

// Reads a whole file. Fails if it holds more than max_bytes.
[[nodiscard]] Result<Bytes> read_file(const Path& path,
                                      std::size_t max_bytes = std::size_t{64} << 20);

// Creates or truncates a file. The data is not durable.
[[nodiscard]] Result<> write_file(const Path& path, ByteView content, unsigned mode = 0644);

// Replaces a file so that a power loss leaves the old or the new content; durable on return.
[[nodiscard]] Result<> write_file_atomically(const Path& path, ByteView content,
                                             unsigned mode = 0644);

[[nodiscard]] Result<FileDescriptor> open_for_append(const Path& path, unsigned mode);
[[nodiscard]] Result<> write_all(int descriptor, ByteView content);

// Calls fsync on a file or directory.
[[nodiscard]] Result<> sync_file(const Path& path);

// A new private directory, removed with its content on destruction.
class TemporaryDirectory {
 public:
  // Throws std::system_error if the directory cannot be created.
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  [[nodiscard]] const Path& get_path() const { return path_; }

 private:
  Path path_;
};

}  // namespace tocsin
