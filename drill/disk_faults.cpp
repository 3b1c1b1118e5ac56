#include "drill/disk_faults.h"

#include "drill/require.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kSmallDiskBytes = std::size_t{8} << 20;
constexpr std::string_view kEventLogName = "events.jsonl";

std::vector<Path> list_store_files(const Path& directory) {
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_regular_file() && entry.path().filename() != kEventLogName)
      paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

void copy_store(const Path& source_directory, const Path& target_directory) {
  create_directory(target_directory);
  remove_store(target_directory);
  for (const Path& path : list_store_files(source_directory))
    copy_file(path, target_directory / path.filename());
}

Path get_snapshot_directory(const Path& data_directory) {
  return data_directory.parent_path() / "snapshot";
}

}  // namespace

void save_store_snapshot(const Path& data_directory) {
  copy_store(data_directory, get_snapshot_directory(data_directory));
}

void restore_store_snapshot(const Path& data_directory) {
  copy_store(get_snapshot_directory(data_directory), data_directory);
}

void remove_store(const Path& data_directory) {
  for (const Path& path : list_store_files(data_directory)) remove(path);
}

void damage_store(const Path& data_directory, scenario::SeededRandom& random) {
  for (const Path& path : list_store_files(data_directory)) {
    const Bytes content = require_success(read_file(path));
    const std::size_t offset = random.draw_skewed_index(content.size() / 2 + 1);
    require_success(
        write_file(path, content.substr(0, offset) + random.draw_bytes(content.size() - offset)));
  }
}

void mount_small_disk(const Path& data_directory) {
  const Path event_log = data_directory.parent_path() / kEventLogName;
  require_success(mount_tmpfs(data_directory, fmt::format("size={},mode=0700", kSmallDiskBytes)));
  require_success(write_file(event_log, ""));
  require_success(write_file(data_directory / kEventLogName, ""));
  require_success(bind_mount(event_log, data_directory / kEventLogName));
}

void set_disk_full(const Path& data_directory, bool is_full) {
  const Path filler = data_directory / "filler";
  if (!is_full) {
    remove(filler);
  } else if (write_file(filler, Bytes(kSmallDiskBytes, '\0'))) {
    throw std::runtime_error(
        fmt::format("writing {} bytes did not fill {}", kSmallDiskBytes, data_directory.string()));
  }
}

}  // namespace tocsin::drill
