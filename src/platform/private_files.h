#pragma once

#include "platform/files.h"

// On Windows, private means an ACL for SYSTEM, the administrators and the creating user only.
namespace tocsin {

// Creates `path` with mode 0700, and its missing parents. Keeps an existing directory.
[[nodiscard]] Result<> create_private_directory(const Path& path);

// Creates a file with mode 0600, atomically and durably. Succeeds without a change if it exists.
// When root creates it in another user's directory, that user owns it.
[[nodiscard]] Result<> create_private_file(const Path& path, ByteView content);

// Fails if other users have access to the file.
[[nodiscard]] Result<> check_file_is_private(const Path& path);

// Takes an exclusive lock that lasts until the descriptor is closed or the process ends.
// Fails at once if the lock is held. On Windows, where files inherit their directory's ACL, it also
// makes the directory private.
[[nodiscard]] Result<FileDescriptor> lock_directory(const Path& path);

}  // namespace tocsin
