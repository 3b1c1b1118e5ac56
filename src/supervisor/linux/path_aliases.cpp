#include "supervisor/linux/path_aliases.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "common/text.h"
#include "platform/files.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

// The kernel writes a space, a tab, a newline and a backslash as three octal digits.
std::string unescape_path(std::string_view text) {
  std::string path;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    unsigned code = static_cast<unsigned char>(text[offset]);
    if (code == '\\' && offset + 3 < text.size()) {
      std::from_chars(&text[offset + 1], &text[offset + 3] + 1, code, 8);
      offset += 3;
    }
    path += static_cast<char>(code);
  }
  return path;
}

bool contains_path(const std::string& directory, const std::string& path) {
  return directory == "/" || is_within_directory(path, directory);
}

std::string rebase_path(const std::string& path, const std::string& from, const std::string& to) {
  const Path relative = Path(path).lexically_relative(from);
  return relative == "." ? to : (to / relative).native();
}

// The mount that holds the path, or else its nearest parent that exists.
std::uint64_t find_mount_id(Path path) {
  struct statx status {};
  while (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
               STATX_MNT_ID, &status) != 0 &&
         path.has_relative_path()) {
    path = path.parent_path();
  }
  return status.stx_mnt_id;
}

}  // namespace

std::vector<MountEntry> parse_mount_table(ByteView text) {
  std::vector<MountEntry> mounts;
  for (const std::string& line : split_words(text, "\n")) {
    const std::vector<std::string> fields = split_words(line, " ");
    if (fields.size() < 5) continue;
    MountEntry entry{0, fields[2], unescape_path(fields[3]), unescape_path(fields[4])};
    std::from_chars(fields[0].data(), fields[0].data() + fields[0].size(), entry.id);
    mounts.push_back(std::move(entry));
  }
  return mounts;
}

std::vector<MountEntry> read_mount_table() {
  return parse_mount_table(read_file("/proc/self/mountinfo").value_or(""));
}

std::vector<FileSystemPath> locate_path(const std::vector<MountEntry>& mounts,
                                        const std::string& path) {
  const std::uint64_t mount_id = find_mount_id(path);
  std::vector<FileSystemPath> locations;
  for (const MountEntry& mount : mounts) {
    if (mount.id == mount_id && contains_path(mount.mount_point, path)) {
      locations.push_back({mount.device, rebase_path(path, mount.mount_point, mount.root)});
    } else if (mount.mount_point != path && contains_path(path, mount.mount_point)) {
      locations.push_back({mount.device, mount.root});
    }
  }
  return locations;
}

std::vector<std::string> list_aliases(const std::vector<MountEntry>& mounts,
                                      const FileSystemPath& location) {
  std::vector<std::string> aliases;
  for (const MountEntry& mount : mounts) {
    if (mount.device != location.device) continue;
    std::string alias;
    if (contains_path(mount.root, location.path)) {
      alias = rebase_path(location.path, mount.root, mount.mount_point);
    } else if (contains_path(location.path, mount.root)) {
      alias = mount.mount_point;
    }
    // Another mount may cover this one.
    if (!alias.empty() && find_mount_id(alias) == mount.id) aliases.push_back(std::move(alias));
  }
  return aliases;
}

std::vector<std::string> list_traversed_symlinks(const std::string& path) {
  constexpr std::size_t kMaxSymlinkCount = 40;  // See path_resolution(7).
  std::vector<std::string> links;
  std::error_code error;
  std::vector<Path> unresolved{std::filesystem::absolute(path, error)};
  while (!unresolved.empty() && links.size() < kMaxSymlinkCount) {
    const Path next = std::move(unresolved.back());
    unresolved.pop_back();
    Path directory;
    for (const Path& component : next) {
      const Path entry = directory / component;
      if (const Path target = std::filesystem::read_symlink(entry, error); !error) {
        links.push_back(entry);
        unresolved.push_back(directory / target);
      }
      directory = std::filesystem::weakly_canonical(entry, error);
    }
  }
  return links;
}

}  // namespace tocsin
