#include "network_hooks/linux/pin_layout.h"

#include <bpf/bpf.h>

#include <vector>

#include "network_hooks/linux/service_memory.h"
#include "platform/file_descriptor.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::string_view kLayoutPrefix = "network_";

std::vector<Path> list_layout_directories(const Path& pin_directory) {
  std::vector<Path> directories;
  std::error_code error;
  for (const auto& entry : filesystem::directory_iterator(pin_directory, error)) {
    if (entry.path().filename().native().starts_with(kLayoutPrefix))
      directories.push_back(entry.path());
  }
  return directories;
}

// Version 0.6.0 pinned network_links/, network_services/ and its maps directly in pin_directory.
void collect_unversioned_pins(const Path& pin_directory) {
  const Path directory = pin_directory / fmt::format("{}0", kLayoutPrefix);
  std::error_code error;
  for (const Path& path : list_layout_directories(pin_directory)) {
    const std::string suffix = path.filename().native().substr(kLayoutPrefix.size());
    if (suffix.find_first_not_of("0123456789") == std::string::npos) continue;
    filesystem::create_directory(directory, error);
    const bool is_map = !filesystem::is_directory(path, error);
    filesystem::rename(path, directory / (is_map ? path.filename() : Path(suffix)), error);
  }
}

void remove_layout(const Path& directory) {
  std::error_code error;
  // Unpinning alone would detach them later, and not while another process has them open.
  for (const auto& entry : filesystem::directory_iterator(directory / kLinkDirectory, error))
    bpf_link_detach(FileDescriptor(bpf_obj_get(entry.path().c_str())).get());
  filesystem::remove_all(directory, error);
}

void detach_service(const Path& directory, std::uint32_t service_id) {
  const FileDescriptor attachments(bpf_obj_get((directory / "network_attachments").c_str()));
  bpf_map_info information{};
  std::uint32_t length = sizeof(information);
  if (bpf_obj_get_info_by_fd(attachments.get(), &information, &length) == 0) {
    const std::vector<char> zeros(information.value_size);
    bpf_map_update_elem(attachments.get(), &service_id, zeros.data(), BPF_ANY);
  }
  std::error_code error;
  filesystem::remove(directory / kMemoryDirectory / std::to_string(service_id), error);
}

}  // namespace

Path get_layout_directory(const Path& pin_directory) {
  return pin_directory / fmt::format("{}{}", kLayoutPrefix, int{kLayoutVersion});
}

void retire_other_layouts(const Path& pin_directory, std::uint32_t service_id) {
  collect_unversioned_pins(pin_directory);
  for (const Path& directory : list_layout_directories(pin_directory)) {
    if (directory == get_layout_directory(pin_directory)) continue;
    detach_service(directory, service_id);
    std::error_code error;
    if (filesystem::is_empty(directory / kMemoryDirectory, error) || error)
      remove_layout(directory);
  }
}

void remove_all_layouts(const Path& pin_directory) {
  collect_unversioned_pins(pin_directory);
  for (const Path& directory : list_layout_directories(pin_directory)) remove_layout(directory);
}

}  // namespace tocsin
