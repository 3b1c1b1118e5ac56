#pragma once

#include "platform/windows/win32.h"

// Sockets cannot carry handles. A parent duplicates each one into its child and announces it on an
// anonymous pipe: first the descriptors of SpawnOptions, then those of descriptor_transfer.h.
namespace tocsin {

// The environment variable that holds the child's end of the pipe.
inline constexpr const char* kDescriptorPipeVariable = "TOCSIN_DESCRIPTOR_PIPE";

// The parent's end. Not thread-safe.
class DescriptorPipe {
 public:
  // `process` outlives this object. `channel` is the child's end of the socket pair on whose other
  // end send_some_with_descriptors reaches it, or -1.
  DescriptorPipe(FileDescriptor pipe, HANDLE process, int channel);
  DescriptorPipe(const DescriptorPipe&) = delete;
  DescriptorPipe& operator=(const DescriptorPipe&) = delete;
  ~DescriptorPipe();

  // `number` is the argument of get_inherited_descriptor.
  [[nodiscard]] Result<> send_descriptor(int descriptor, int number = -1) const;

 private:
  FileDescriptor pipe_;
  HANDLE process_;
};

}  // namespace tocsin
