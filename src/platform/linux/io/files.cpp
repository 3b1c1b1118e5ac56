#include "platform/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "platform/random.h"

namespace tocsin {
namespace {

Result<FileDescriptor> open_file(const Path& path, int flags, unsigned mode = 0) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_valid()) return make_system_error("cannot open {}", path.native());
  return file;
}

Result<> write_and_rename(const Path& temporary_path, const Path& path, ByteView content,
                          unsigned mode) {
  TOCSIN_RETURN_IF_ERROR(write_file(temporary_path, content, mode));
  TOCSIN_RETURN_IF_ERROR(sync_file(temporary_path));
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot replace {}", path.native());
  }
  return sync_file(path.has_parent_path() ? path.parent_path() : Path("."));
}

}  // namespace

Result<Bytes> read_file(const Path& path, std::size_t max_bytes) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, O_RDONLY));
  Bytes content;
  std::array<char, 16384> buffer;
  while (content.size() <= max_bytes) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()));
    if (count < 0) return make_system_error("cannot read {}", path.native());
    if (count == 0) return content;
    content.append(buffer.data(), count);
  }
  return make_error("{} exceeds max_bytes={}", path.native(), max_bytes);
}

Result<> write_file(const Path& path, ByteView content, unsigned mode) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  if (const auto result = write_all(file.get(), content); !result) {
    return make_error("{}: {}", path.native(), result.error().message);
  }
  return {};
}

Result<> write_file_atomically(const Path& path, ByteView content, unsigned mode) {
  const Path temporary_path = fmt::format("{}.{:x}.tmp", path.native(), generate_random_uint64());
  Result<> result = write_and_rename(temporary_path, path, content, mode);
  if (!result) unlink(temporary_path.c_str());
  return result;
}

Result<FileDescriptor> open_for_append(const Path& path, unsigned mode) {
  return open_file(path, O_WRONLY | O_CREAT | O_APPEND, mode);
}

Result<> write_all(int descriptor, ByteView content) {
  while (!content.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, content.data(), content.size()));
    if (count < 0) return make_system_error("write failed");
    content.remove_prefix(count);
  }
  return {};
}

Result<> sync_file(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, O_RDONLY));
  if (fsync(file.get()) != 0) return make_system_error("cannot fsync {}", path.native());
  return {};
}

TemporaryDirectory::TemporaryDirectory(const Path& parent) {
  std::string name = parent / "tocsin-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + name);
  }
  path_ = name;
}

}  // namespace tocsin
