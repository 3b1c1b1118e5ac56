#pragma once

#include "platform/files.h"
#include "platform/windows/win32.h"

namespace tocsin {

// As on Linux, others can read, write, rename and delete the open file. A new file is private if
// `mode` has no permission for other users, and otherwise inherits its directory's ACL.
[[nodiscard]] Result<FileDescriptor> open_file(const Path& path, DWORD access,
                                               DWORD disposition = OPEN_EXISTING,
                                               unsigned mode = 0644);

// Blocks until the buffer is full. Returns false after an error or the end of the file or pipe.
[[nodiscard]] bool read_exactly(int descriptor, void* buffer, std::size_t length);

// Both resolve links, and have the case of the file system. The result is empty on failure.
[[nodiscard]] Path get_final_path(const FileDescriptor& file);
[[nodiscard]] Path get_final_path(const Path& path);

}  // namespace tocsin
