#include "platform/linux/io/open_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "platform/descriptor_transfer.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

FileMetadata convert_status(const struct stat& status) {
  return {status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
          status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec, status.st_mode};
}

}  // namespace

FileMetadata read_file_metadata(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 ? convert_status(status) : FileMetadata{};
}

FileMetadata read_file_metadata(const Path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? convert_status(status) : FileMetadata{};
}

bool can_access_file(const Path& path, bool must_be_executable) {
  return access(path.c_str(), R_OK | (must_be_executable ? X_OK : 0)) == 0;
}

bool can_write_file(const Path& path) { return access(path.c_str(), W_OK) == 0; }

bool is_open_for_reading(int descriptor) {
  char unused = 0;
  return pread(descriptor, &unused, 0, 0) == 0;
}

bool is_on_writable_mount(const Path& path) {
  struct statvfs status {};
  return statvfs(path.c_str(), &status) == 0 && (status.f_flag & ST_RDONLY) == 0;
}

std::string read_descriptor_path(int descriptor) {
  return read_task_link(getpid(), fmt::format("fd/{}", descriptor));
}

Result<FileDescriptor> open_regular_file(const Path& path) {
  // Opening a device or FIFO has side effects, so the type is checked on an O_PATH descriptor.
  const FileDescriptor location(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!location.is_valid()) return make_system_error("cannot open path={}", path.string());
  if (!S_ISREG(read_file_metadata(location.get()).mode)) {
    return make_error("path={} is not a regular file", path.string());
  }
  FileDescriptor file(
      open(fmt::format("/proc/self/fd/{}", location.get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error("cannot read path={}", path.string());
  return file;
}

Result<FileDescriptor> create_new_file(const Path& directory, const std::string& name,
                                       unsigned mode) {
  const FileDescriptor parent(
      open(directory.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!parent.is_valid()) return make_system_error("cannot open directory={}", directory.string());
  FileDescriptor file(
      openat(parent.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.is_valid())
    return make_system_error("cannot create path={}", (directory / name).string());
  return file;
}

Result<FileDescriptor> create_memory_file(ByteView content) {
  FileDescriptor file(memfd_create("tocsin", MFD_CLOEXEC));
  if (!file.is_valid() || fcntl(file.get(), F_SETFL, O_APPEND) != 0) {
    return make_system_error("cannot create a memory file");
  }
  TOCSIN_RETURN_IF_ERROR(write_all(file.get(), content));
  return file;
}

Result<Bytes> read_open_file(int descriptor, std::uint64_t offset, std::size_t max_bytes) {
  const std::uint64_t file_bytes = read_file_metadata(descriptor).size_bytes;
  Bytes content(std::min(file_bytes - std::min(file_bytes, offset), max_bytes), '\0');
  for (std::size_t length = 0; length < content.size();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor, &content[length], content.size() - length,
                                 static_cast<off_t>(offset + length)));
    if (count < 0) return make_system_error("cannot read descriptor={}", descriptor);
    if (count == 0) content.resize(length);
    length += count;
  }
  return content;
}

Result<> send_with_descriptors(int socket, ByteView payload, std::span<const int> descriptors) {
  if (send_some_with_descriptors(socket, payload, descriptors) != payload.size()) {
    return make_system_error("cannot send payload_bytes={} with descriptor_count={}",
                             payload.size(), descriptors.size());
  }
  return {};
}

Result<DescriptorMessage> receive_with_descriptors(int socket, std::size_t max_payload_bytes) {
  DescriptorMessage received{Bytes(max_payload_bytes, '\0'), {}};
  const SocketResult<std::size_t> length = receive_some_with_descriptors(
      socket, received.payload, received.descriptors, /*may_block=*/true);
  if (!length && errno == EMSGSIZE) {
    return make_error("a message exceeds max_payload_bytes={} or the limit on open descriptors",
                      max_payload_bytes);
  }
  if (!length) return make_system_error("cannot receive on socket={}", socket);
  if (*length == 0) return make_error("the other process closed the connection");
  received.payload.resize(*length);
  return received;
}

}  // namespace tocsin
