#include "sandbox/linux/confinement/core_limit.h"

#include <sys/resource.h>

#include "platform/files.h"

namespace tocsin {

Result<> check_core_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_CORE, &limit) == 0 && limit.rlim_max > 0) return {};
  const Result<Bytes> pattern = read_file("/proc/sys/kernel/core_pattern");
  if (pattern && !pattern->starts_with('|')) return {};
  return make_error(
      "the hard RLIMIT_CORE is 0, so a replica's crash could start the program of "
      "kernel.core_pattern; start the agent with a hard limit of at least 1");
}

}  // namespace tocsin
