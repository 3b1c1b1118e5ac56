#pragma once

#include <utility>

#include "common/time.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"

// Stream sockets between the processes of one host; on Linux, blocking Unix sockets. Children
// inherit none. A socket's directory may be longer than sockaddr_un permits.
namespace tocsin {

[[nodiscard]] Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair();

// Replaces a stale socket file, and fails if another process listens at path.
[[nodiscard]] Result<FileDescriptor> listen_local_socket(const Path& path, unsigned mode = 0600);
[[nodiscard]] Result<FileDescriptor> connect_local_socket(const Path& path);
// Returns false for an absent or stale socket file. Fails if the caller may not connect.
[[nodiscard]] Result<bool> has_local_listener(const Path& path);

// Makes each blocking send or receive fail after the timeout.
[[nodiscard]] Result<> set_socket_timeout(int descriptor, Duration timeout);

// Never raises SIGPIPE.
[[nodiscard]] Result<> send_all(int descriptor, ByteView data);
[[nodiscard]] Result<Bytes> receive_exactly(int descriptor, std::size_t length);

}  // namespace tocsin
