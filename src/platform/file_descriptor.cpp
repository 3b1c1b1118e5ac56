#include "platform/file_descriptor.h"

#include <sys/resource.h>
#include <unistd.h>

namespace tocsin {

void FileDescriptor::reset(int descriptor) {
  if (is_valid()) close(descriptor_);
  descriptor_ = descriptor;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tocsin
