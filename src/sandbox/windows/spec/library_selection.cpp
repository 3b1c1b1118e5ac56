// Chooses the DLLs that join a build because a replica has looked for them.
#include <set>

#include "platform/windows/io/open_file.h"
#include "platform/windows/security/access_control.h"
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

// Appends the libraries at the smallest depth below `root` that has any. A service that scans its
// plug-in directory never looks up the library in a replica.
void append_nearest_libraries(const Path& root, std::size_t& visited_entry_count,
                              std::vector<std::string>& libraries) {
  constexpr int kMaxDepth = 3;
  constexpr std::size_t kMaxEntryCount = 2048;
  constexpr std::size_t kMaxLibraryCount = 128;
  if (!is_drive_path(root) || !root.has_relative_path()) return;
  const std::size_t previous_count = libraries.size();
  std::vector<Path> directories = {root};
  for (int depth = 0; depth < kMaxDepth && libraries.size() == previous_count; ++depth) {
    for (const Path& directory : std::exchange(directories, {})) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
           entry.increment(error)) {
        if (++visited_entry_count > kMaxEntryCount || libraries.size() >= kMaxLibraryCount) return;
        if (entry->is_directory(error)) {
          directories.push_back(entry->path());
        } else if (const Path library = find_library(entry->path());
                   !library.empty() && !is_owned_by_service(library)) {
          libraries.push_back(library.string());
        }
      }
    }
  }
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
  std::size_t visited_entry_count = 0;
  for (const std::string& path : paths)
    append_nearest_libraries(path, visited_entry_count, libraries);
  return libraries;
} catch (const std::filesystem::filesystem_error&) {
  return {};  // A path is not valid UTF-8.
}

}  // namespace tocsin
