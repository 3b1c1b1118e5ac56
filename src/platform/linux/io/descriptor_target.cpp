#include "platform/linux/io/descriptor_target.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

namespace tocsin {

DescriptorTarget inspect_descriptor(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return {};
  const bool is_random_device = status.st_rdev == makedev(1, 8) || status.st_rdev == makedev(1, 9);
  return {status.st_dev, status.st_ino, S_ISSOCK(status.st_mode),
          S_ISCHR(status.st_mode) && is_random_device};
}

}  // namespace tocsin
