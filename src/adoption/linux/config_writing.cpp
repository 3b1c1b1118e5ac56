#include <sys/stat.h>
#include <unistd.h>

#include "adoption/config_editing.h"

namespace tocsin {

Result<> write_config(const Path& path, ByteView content) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return make_system_error("cannot read {}", path.native());
  TOCSIN_RETURN_IF_ERROR(
      write_file_atomically(std::filesystem::canonical(path), content, status.st_mode & 0777));
  if (chown(path.c_str(), status.st_uid, status.st_gid) == 0) return {};
  return make_system_error("cannot restore the owner of {}", path.native());
}

}  // namespace tocsin
