#include "process_hooks/linux/process_hooks.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "platform/random.h"
#include "process_hooks/linux/kernel_abi.h"
#include "process_hooks/linux/module_holds.h"
#include "process_hooks/process_hooks.skel.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr const char* kLinkDirectory = "process_links";
constexpr const char* kStagedLinkDirectory = "staged_process_links";
// An empty directory with this prefix and the version marks the layout. Version 1 may lack it.
constexpr std::string_view kLayoutPrefix = "process_layout_";

std::vector<Path> list_entries(const Path& directory) {
  std::error_code error;
  return {filesystem::directory_iterator(directory, error), filesystem::directory_iterator()};
}

bool is_layout_marker(const Path& path) {
  return path.filename().native().starts_with(kLayoutPrefix);
}

Path get_layout_marker(const Path& pin_directory) {
  return pin_directory / fmt::format("{}{}", kLayoutPrefix, int{kProcessLayoutVersion});
}

// The other version may have maps whose names this one does not know. Every map and program that
// is pinned directly in the directory uses the shared maps, so none remains valid.
void remove_other_layout(const Path& pin_directory) {
  std::error_code error;
  for (const Path& path : list_entries(pin_directory)) {
    if (!filesystem::is_directory(path, error) || is_layout_marker(path))
      filesystem::remove(path, error);
  }
}

using Skeleton = std::unique_ptr<process_hooks_bpf, decltype(&process_hooks_bpf__destroy)>;

Result<Skeleton> open_skeleton(const Path& pin_directory) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  Skeleton skeleton(process_hooks_bpf__open_opts(&options), &process_hooks_bpf__destroy);
  if (!skeleton) return make_system_error("cannot open the process hooks");
  return skeleton;
}

Result<> attach_programs(const process_hooks_bpf& skeleton, const Path& link_directory) {
  std::error_code error;
  filesystem::remove_all(link_directory, error);
  filesystem::create_directory(link_directory, error);
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, skeleton.obj) {
    const std::unique_ptr<bpf_link, decltype(&bpf_link__destroy)> link(bpf_program__attach(program),
                                                                       &bpf_link__destroy);
    if (!link || bpf_link__pin(link.get(), (link_directory / bpf_program__name(program)).c_str()))
      return make_system_error("cannot attach to hook={}", bpf_program__section_name(program));
  }
  return {};
}

FileDescriptor duplicate_map(const bpf_map* map) {
  return FileDescriptor(fcntl(bpf_map__fd(map), F_DUPFD_CLOEXEC, 0));
}

bool is_cgroup_directory(const Path& path) {
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 && status.f_type == CGROUP2_SUPER_MAGIC;
}

// The inode number of a cgroup's directory is its ID. Returns 0 if the cgroup does not exist.
std::uint64_t read_cgroup_id(const Path& directory) { return read_file_metadata(directory).inode; }

// A cgroup's path from the root of its mount, which can be that of a cgroup namespace.
struct CgroupPath {
  Path mount_directory;
  Path relative_path;
};

Result<CgroupPath> split_cgroup_path(const Path& directory) {
  Path mount_directory;
  Path relative_path;
  std::size_t level = 0;
  for (const Path& component : directory.lexically_normal()) {
    if (component.empty()) continue;
    if (!is_cgroup_directory(mount_directory)) {
      mount_directory /= component;
    } else if (component.native().size() < kCgroupNameBytes && ++level <= kMaxCgroupLevel) {
      relative_path /= component;
    } else {
      return make_error("cgroup={} exceeds max_level={} or max_name_bytes={}", directory.string(),
                        int{kMaxCgroupLevel}, kCgroupNameBytes - 1);
    }
  }
  if (!directory.is_absolute() || relative_path.empty()) {
    return make_error("cgroup={} is not below the root of a cgroup v2 file system",
                      directory.string());
  }
  return CgroupPath{mount_directory, relative_path};
}

struct PathNode {
  Path directory;
  CgroupName key;
  CgroupNode value;
};

// Returns one node for each component. Those that are not in the map yet have a user_count of 0.
std::vector<PathNode> read_path_nodes(int cgroup_nodes, const CgroupPath& path) {
  std::vector<PathNode> nodes;
  Path directory = path.mount_directory;
  std::uint64_t parent_node_id = read_cgroup_id(directory);
  for (const Path& component : path.relative_path) {
    PathNode node{directory /= component, {parent_node_id}, {generate_random_uint64()}};
    component.native().copy(node.key.name, sizeof(node.key.name) - 1);
    bpf_map_lookup_elem(cgroup_nodes, &node.key, &node.value);
    parent_node_id = node.value.node_id;
    nodes.push_back(std::move(node));
  }
  return nodes;
}

template <typename Key, typename Value>
Result<> update_map(const FileDescriptor& map, const Key& key, const Value& value) {
  if (bpf_map_update_elem(map.get(), &key, &value, BPF_ANY) == 0) return {};
  return make_system_error("cannot update a map of the process hooks");
}

}  // namespace

Result<std::unique_ptr<ProcessHooks>> ProcessHooks::load(const Path& pin_directory) {
  std::error_code error;
  filesystem::create_directories(pin_directory, error);
  if (has_other_layout(pin_directory)) remove_other_layout(pin_directory);
  filesystem::create_directory(get_layout_marker(pin_directory), error);
  TOCSIN_ASSIGN_OR_RETURN(skeleton, open_skeleton(pin_directory));
  if (process_hooks_bpf__load(skeleton.get()) != 0) {
    return make_system_error(
        "cannot load the process hooks into pin_directory={}; they need root, a bpf file system, "
        "and Linux 5.15 with BTF (CONFIG_DEBUG_INFO_BTF) and BPF tracepoints (CONFIG_BPF_EVENTS), "
        "without lockdown=confidentiality",
        pin_directory.string());
  }
  if (const Result<> attached = attach_programs(*skeleton, pin_directory / kStagedLinkDirectory);
      !attached) {
    filesystem::remove_all(pin_directory / kStagedLinkDirectory, error);
    return forward_error(attached);
  }
  filesystem::remove_all(pin_directory / kLinkDirectory, error);
  filesystem::rename(pin_directory / kStagedLinkDirectory, pin_directory / kLinkDirectory, error);
  if (error) return make_error("cannot pin in {}: {}", pin_directory.string(), error.message());
  TOCSIN_RETURN_IF_ERROR(ModuleHolds::load(pin_directory));
  auto hooks = std::make_unique<ProcessHooks>();
  hooks->pin_directory_ = pin_directory;
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, skeleton->obj) {
    hooks->programs_[pin_directory / kLinkDirectory / bpf_program__name(program)] =
        FileDescriptor(fcntl(bpf_program__fd(program), F_DUPFD_CLOEXEC, 0));
  }
  hooks->event_rings_ = duplicate_map(skeleton->maps.event_rings);
  hooks->cgroup_nodes_ = duplicate_map(skeleton->maps.cgroup_nodes);
  hooks->followed_cgroups_ = duplicate_map(skeleton->maps.followed_cgroups);
  hooks->service_cgroups_ = duplicate_map(skeleton->maps.service_cgroups);
  hooks->service_observers_ = duplicate_map(skeleton->maps.service_observers);
  hooks->service_servers_ = duplicate_map(skeleton->maps.service_servers);
  return hooks;
}

bool ProcessHooks::has_other_layout(const Path& pin_directory) {
  const std::vector<Path> entries = list_entries(pin_directory);
  const auto marker = std::ranges::find_if(entries, is_layout_marker);
  if (marker != entries.end()) return *marker != get_layout_marker(pin_directory);
  return kProcessLayoutVersion != 1 && !entries.empty();
}

bool ProcessHooks::restore_links() {
  bool has_attached = false;
  for (const auto& [path, program] : programs_) {
    std::error_code error;
    if (filesystem::exists(path, error) || error) continue;
    filesystem::create_directory(path.parent_path(), error);
    // A program of type tp_btf names its tracepoint itself.
    const FileDescriptor link(bpf_raw_tracepoint_open(nullptr, program.get()));
    has_attached |= link.is_valid() && bpf_obj_pin(link.get(), path.c_str()) == 0;
  }
  return has_attached;
}

ServerRecord ProcessHooks::read_server(std::uint32_t service_id) const {
  ServerRecord record{};
  bpf_map_lookup_elem(service_servers_.get(), &service_id, &record);
  return record;
}

void ProcessHooks::unload(const Path& pin_directory) {
  ModuleHolds::unload(pin_directory);
  std::error_code error;
  for (const char* name : {kLinkDirectory, kStagedLinkDirectory})
    filesystem::remove_all(pin_directory / name, error);
  if (has_other_layout(pin_directory)) remove_other_layout(pin_directory);
  filesystem::remove(get_layout_marker(pin_directory), error);
  const auto skeleton = open_skeleton(pin_directory);
  if (!skeleton) return;
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, (*skeleton)->obj) {
    if (const char* path = bpf_map__pin_path(map)) filesystem::remove(path, error);
  }
}

Result<> ProcessHooks::attach_service(std::uint32_t service_id, const Path& cgroup_directory) {
  if (service_id == 0 || service_id >= kServiceIdLimit)
    return make_error("service_id={} is not in 1..{}", service_id, kServiceIdLimit - 1);
  TOCSIN_ASSIGN_OR_RETURN(path, split_cgroup_path(cgroup_directory));
  std::vector<PathNode> nodes = read_path_nodes(cgroup_nodes_.get(), path);
  const std::uint32_t previous_id = std::exchange(nodes.back().value.service_id, service_id);
  if (previous_id != 0 && previous_id != service_id)
    return make_error("cgroup={} belongs to another service", cgroup_directory.string());
  if (previous_id == 0) {
    const ObserverRecord observer{read_file_metadata("/proc/self/ns/pid").inode};
    TOCSIN_RETURN_IF_ERROR(update_map(service_observers_, service_id, observer));
  }
  const std::uint64_t root_id = nodes.front().key.parent_node_id;
  TOCSIN_RETURN_IF_ERROR(update_map(followed_cgroups_, root_id, root_id));
  // The kernel follows a node from the update on, so no cgroup that is created meanwhile is missed.
  for (PathNode& node : nodes) {
    if (previous_id == 0) ++node.value.user_count;
    TOCSIN_RETURN_IF_ERROR(update_map(cgroup_nodes_, node.key, node.value));
    const std::uint64_t cgroup_id = read_cgroup_id(node.directory);
    if (cgroup_id == 0) continue;
    TOCSIN_RETURN_IF_ERROR(update_map(followed_cgroups_, cgroup_id, node.value.node_id));
    if (node.value.service_id != 0)
      TOCSIN_RETURN_IF_ERROR(update_map(service_cgroups_, cgroup_id, node.value.service_id));
  }
  return {};
}

void ProcessHooks::detach_service(std::uint32_t service_id, const Path& cgroup_directory) {
  ModuleHolds::remove_service(pin_directory_, service_id);
  remove_cgroup(service_id, cgroup_directory);
  std::ignore = update_map(service_servers_, service_id, ServerRecord{});
}

void ProcessHooks::remove_event_ring(std::uint32_t service_id) {
  bpf_map_delete_elem(event_rings_.get(), &service_id);
}

void ProcessHooks::remove_cgroup(std::uint32_t service_id, const Path& cgroup_directory) {
  const auto path = split_cgroup_path(cgroup_directory);
  if (!path) return;
  std::vector<PathNode> nodes = read_path_nodes(cgroup_nodes_.get(), *path);
  if (std::exchange(nodes.back().value.service_id, 0) != service_id) return;
  for (PathNode& node : nodes) {
    if (--node.value.user_count != 0) {
      std::ignore = update_map(cgroup_nodes_, node.key, node.value);
      continue;
    }
    bpf_map_delete_elem(cgroup_nodes_.get(), &node.key);
    const std::uint64_t cgroup_id = read_cgroup_id(node.directory);
    bpf_map_delete_elem(followed_cgroups_.get(), &cgroup_id);
  }
  const std::uint64_t cgroup_id = read_cgroup_id(cgroup_directory);
  bpf_map_delete_elem(service_cgroups_.get(), &cgroup_id);
}

}  // namespace tocsin
