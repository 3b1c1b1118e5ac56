#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "platform/files.h"

// Files that are identified by a descriptor, so that they survive replacement of their path.
namespace tocsin {

[[nodiscard]] bool can_access_file(const Path& path, bool must_be_executable);
[[nodiscard]] bool can_write_file(const Path& path);
// False for an O_PATH descriptor, which needs no permission on the file.
[[nodiscard]] bool is_open_for_reading(int descriptor);
// False if the path cannot be resolved.
[[nodiscard]] bool is_on_writable_mount(const Path& path);

// Returns the canonical path under which the file was opened.
[[nodiscard]] std::string read_descriptor_path(int descriptor);

// Opens for reading. Fails, without blocking, on a FIFO, socket, device or directory.
[[nodiscard]] Result<FileDescriptor> open_regular_file(const Path& path);
// Opens for writing. Fails if `name` exists, or if the last component of `directory` is a symlink.
[[nodiscard]] Result<FileDescriptor> create_new_file(const Path& directory, const std::string& name,
                                                     unsigned mode);
// Returns an anonymous file in append mode.
[[nodiscard]] Result<FileDescriptor> create_memory_file(ByteView content);
// Reads up to max_bytes from `offset` without moving the file position.
[[nodiscard]] Result<Bytes> read_open_file(int descriptor, std::uint64_t offset = 0,
                                           std::size_t max_bytes = SIZE_MAX);

// The kernel's limit on descriptors in one message (SCM_MAX_FD).
inline constexpr std::size_t kMaxDescriptorsPerMessage = 253;

struct DescriptorMessage {
  Bytes payload;
  std::vector<FileDescriptor> descriptors;
};

// Each makes one transfer on a Unix socket. `payload` must not be empty. Sending never blocks.
// Receiving blocks, and end of stream is an error.
[[nodiscard]] Result<> send_with_descriptors(int socket, ByteView payload,
                                             std::span<const int> descriptors = {});
[[nodiscard]] Result<DescriptorMessage> receive_with_descriptors(int socket,
                                                                 std::size_t max_payload_bytes);

}  // namespace tocsin
