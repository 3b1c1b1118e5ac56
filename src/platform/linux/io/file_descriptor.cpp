#include "platform/file_descriptor.h"

#include <sys/resource.h>
#include <unistd.h>

#include <optional>

namespace tocsin {
namespace {

std::optional<rlimit> initial_descriptor_limit;

}  // namespace

void FileDescriptor::reset(int descriptor) {
  if (is_valid()) close(descriptor_);
  descriptor_ = descriptor;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  if (!initial_descriptor_limit) initial_descriptor_limit = limit;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void restore_descriptor_limit() {
  if (initial_descriptor_limit) setrlimit(RLIMIT_NOFILE, &*initial_descriptor_limit);
}

}  // namespace tocsin
