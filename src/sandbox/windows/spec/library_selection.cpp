// Chooses the DLLs that join a build because a replica has looked for them.
#include <set>

#include "platform/windows/io/open_file.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/library_search.h"
#include "sandbox/opaque_replica_spec.h"
#include "sandbox/windows/debug/target_process.h"

namespace tocsin {
namespace {

// A replica chooses the path, so the agent must not open a device or another host's share.
bool is_drive_path(const Path& path) {
  return path.is_absolute() && path.root_name().native().size() == 2;
}

// Returns the path under which a process reports the DLL, or an empty one.
Path find_library(const Path& path) {
  if (std::error_code error; !is_drive_path(path) || !is_regular_file(path, error)) return {};
  const Result<FileDescriptor> file = open_file(path, GENERIC_READ);
  if (!file) return {};
  const auto image = PeImage::open(*file);
  const Path final_path = get_final_path(*file);
  return image && (*image)->is_library() && !is_system_path(final_path) ? final_path : Path();
}

// What a service has written is data, such as an upload.
bool is_owned_by_service(const Path& path) {
  const auto security = open_file(path, READ_CONTROL).and_then([](const FileDescriptor& file) {
    return read_object_security(to_handle(file));
  });
  return security && security->owner_sid == kLocalServiceSid;
}

}  // namespace

std::vector<std::string> select_libraries(const std::vector<std::string>& paths) try {
  std::vector<std::string> libraries;
  std::set<Path> names;
  for (const std::string& path : paths) {
    const Path library = find_library(path);
    if (!library.empty() && names.insert(library.filename()).second)
      libraries.push_back(library.string());
  }
  if (!libraries.empty()) return libraries;
  return find_nearest_libraries(
      paths, [](const Path& root) { return is_drive_path(root) && root.has_relative_path(); },
      [](const Path& path) {
        const Path library = find_library(path);
        return library.empty() || is_owned_by_service(library) ? Path() : library;
      });
} catch (const std::filesystem::filesystem_error&) {
  return {};  // A path is not valid UTF-8.
}

}  // namespace tocsin
