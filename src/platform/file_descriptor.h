#pragma once

#include <utility>

#include "common/time.h"

namespace tocsin {

// Owns a file descriptor and closes it on destruction or move assignment.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }
  [[nodiscard]] int release() { return std::exchange(descriptor_, -1); }
  void reset(int descriptor = -1);

 private:
  int descriptor_ = -1;
};

// Returns false after the timeout. End of stream counts as readable. Windows accepts only a socket.
[[nodiscard]] bool wait_until_readable(int descriptor, Duration timeout);

// Raises this process's soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();
// Undoes raise_descriptor_limit before execve: a program that uses select relies on its soft limit
// to keep descriptors below FD_SETSIZE.
void restore_descriptor_limit();

}  // namespace tocsin
