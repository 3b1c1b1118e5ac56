#pragma once

#include <cstddef>
#include <filesystem>

#include "common/bytes.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

using Path = std::filesystem::path;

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
  ~TemporaryDirectory();

  [[nodiscard]] const Path& get_path() const { return path_; }

 private:
  Path path_;
};

}  // namespace tocsin
