#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <sstream>

#include "resources/linux/process_tree.h"
#include "resources/system_resources.h"

namespace tocsin {
namespace {

// The names that differ between the two versions of cgroups.
struct MemoryController {
  std::string_view controller_list;  // The second field in /proc/self/cgroup.
  std::string_view mount_point;
  std::vector<std::string_view> limit_files;
  std::string_view usage_file;
  std::string_view inactive_file_key;
  std::string_view active_file_key;
  std::string_view mapped_file_key;
};

// Version 1 shows the absence of a limit as a number near 2^63.
constexpr std::uint64_t kMaxLimitBytes = std::uint64_t{1} << 62;

std::optional<std::uint64_t> parse_number(const std::string& text) {
  std::uint64_t number = 0;
  return std::istringstream(text) >> number ? std::optional(number) : std::nullopt;
}

// `text` has a key and a number on each line.
std::optional<std::uint64_t> find_field(const std::string& text, std::string_view key) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(key) && line.find_first_of(" \t") == key.size())
      return parse_number(line.substr(key.size()));
  }
  return std::nullopt;
}

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::uint64_t read_group_headroom(const MemoryController& controller, const Path& directory) {
  const auto read_text = [&](std::string_view name) {
    return read_file(directory / name).value_or("");
  };
  std::uint64_t limit_bytes = kMaxLimitBytes;
  for (const std::string_view name : controller.limit_files)
    limit_bytes = std::min(limit_bytes, parse_number(read_text(name)).value_or(kMaxLimitBytes));
  if (limit_bytes == kMaxLimitBytes) return UINT64_MAX;
  const std::string statistics = read_text("memory.stat");
  // The page cache is reclaimable, but a service would fault its active mapped pages in again.
  const std::uint64_t cache_bytes =
      find_field(statistics, controller.inactive_file_key).value_or(0) +
      subtract_saturating(find_field(statistics, controller.active_file_key).value_or(0),
                          find_field(statistics, controller.mapped_file_key).value_or(0));
  const std::uint64_t usage_bytes = parse_number(read_text(controller.usage_file)).value_or(0);
  return subtract_saturating(limit_bytes, subtract_saturating(usage_bytes, cache_bytes));
}

// In a container the mount point can be the group itself, so missing directories are skipped.
std::uint64_t read_hierarchy_headroom(const MemoryController& controller,
                                      const Path& root_directory, const std::string& membership) {
  const std::string marker = fmt::format(":{}:/", controller.controller_list);
  const std::size_t marker_offset = membership.find(marker);
  if (marker_offset == std::string::npos) return UINT64_MAX;
  const std::size_t offset = marker_offset + marker.size();
  Path directory = root_directory / controller.mount_point;
  std::uint64_t headroom_bytes = read_group_headroom(controller, directory);
  for (const Path& name : Path(membership.substr(offset, membership.find('\n', offset) - offset)))
    headroom_bytes = std::min(headroom_bytes, read_group_headroom(controller, directory /= name));
  return headroom_bytes;
}

}  // namespace

std::uint64_t read_available_memory(const Path& root_directory) {
  static const MemoryController controllers[] = {{"",
                                                  "sys/fs/cgroup",
                                                  {"memory.max", "memory.high"},
                                                  "memory.current",
                                                  "inactive_file",
                                                  "active_file",
                                                  "file_mapped"},
                                                 {"memory",
                                                  "sys/fs/cgroup/memory",
                                                  {"memory.limit_in_bytes"},
                                                  "memory.usage_in_bytes",
                                                  "total_inactive_file",
                                                  "total_active_file",
                                                  "total_mapped_file"}};
  const auto kibibytes =
      find_field(read_file(root_directory / "proc/meminfo").value_or(""), "MemAvailable:");
  std::uint64_t available_bytes = kibibytes ? *kibibytes << 10 : UINT64_MAX;
  const std::string membership = read_file(root_directory / "proc/self/cgroup").value_or("");
  for (const MemoryController& controller : controllers) {
    available_bytes =
        std::min(available_bytes, read_hierarchy_headroom(controller, root_directory, membership));
  }
  return available_bytes;
}

std::uint64_t read_helper_memory(int process_id) {
  std::uint64_t total_bytes = 0;
  for (const int member_id : list_process_tree(process_id)) {
    const std::vector<int> thread_ids = list_thread_ids(member_id);
    if (thread_ids.empty()) continue;
    // A main thread that has exited shows no memory.
    const std::string status =
        read_file(fmt::format("/proc/{}/status", thread_ids.back())).value_or("");
    for (const std::string_view key : {"RssAnon:", "RssShmem:"})
      total_bytes += find_field(status, key).value_or(0) << 10;
  }
  return total_bytes;
}

void maximize_oom_score() { std::ignore = write_file("/proc/self/oom_score_adj", "1000"); }

}  // namespace tocsin
