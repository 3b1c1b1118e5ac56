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
  for (const Path& directory : list_layout_directories(pin_directory)) {
    if (directory == get_layout_directory(pin_directory)) continue;
    detach_service(directory, service_id);
    std::error_code error;
    if (filesystem::is_empty(directory / kMemoryDirectory, error) || error)
      remove_layout(directory);
  }
}

void remove_all_layouts(const Path& pin_directory) {
  for (const Path& directory : list_layout_directories(pin_directory)) remove_layout(directory);
}

}  // namespace tocsin
