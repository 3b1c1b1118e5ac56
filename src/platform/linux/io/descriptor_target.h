#pragma once

#include <cstdint>

namespace tocsin {

struct DescriptorTarget {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;  // The two ends of a pipe share one.
  bool is_socket = false;
  bool is_random_device = false;  // /dev/random or /dev/urandom.
};

// Returns the defaults for an invalid descriptor.
[[nodiscard]] DescriptorTarget inspect_descriptor(int descriptor);

}  // namespace tocsin
