#pragma once

#include <string>

#include "platform/file_descriptor.h"

namespace tocsin {

// Ranks this process for the out-of-memory killer, also after it has lost the right to open files.
// It does nothing on Windows, or if /proc is not writable.
class OomScore {
 public:
  OomScore();

  // A raised score comes after the maximum, and before a process with under 90% of the memory.
  void set_raised(bool is_raised);

 private:
  FileDescriptor file_;
  std::string initial_value_;
  bool is_raised_ = false;
};

}  // namespace tocsin
