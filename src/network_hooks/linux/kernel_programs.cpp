#include "network_hooks/linux/kernel_programs.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "network_hooks/network_hooks.skel.h"
#include "platform/random.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr const char* kLinkDirectory = "network_links";
constexpr const char* kMemoryDirectory = "network_services";
constexpr std::string_view kOwnMapPrefix = "network_";
constexpr std::size_t kPortCount = 1 << 16;
constexpr std::size_t kMaxCaptureBytes = std::size_t{64} << 20;

std::uint32_t generate_nonzero_value() {
  return static_cast<std::uint32_t>(generate_random_uint64()) | 1;
}

Result<std::shared_ptr<std::uint8_t>> map_memory(int map, std::size_t byte_count) {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, map, 0);
  if (address == MAP_FAILED) return make_system_error("cannot map a map of the network hooks");
  return std::shared_ptr<std::uint8_t>(static_cast<std::uint8_t*>(address),
                                       [byte_count](void* start) { munmap(start, byte_count); });
}

// Returns 0 if the link is detached, or its cgroup has been removed.
std::uint64_t get_link_cgroup_id(const FileDescriptor& link) {
  bpf_link_info information{};
  std::uint32_t length = sizeof(information);
  bpf_obj_get_info_by_fd(link.get(), &information, &length);
  return information.cgroup.cgroup_id;
}

Result<FileDescriptor> create_service_memory(std::uint32_t main_block_count, bool is_enforced) {
  const bpf_map_create_opts options{.sz = sizeof(options),
                                    .map_flags = BPF_F_MMAPABLE | BPF_F_INNER_MAP};
  const std::uint32_t block_count = get_first_block_index(kRingCount, main_block_count);
  FileDescriptor map(bpf_map_create(BPF_MAP_TYPE_ARRAY, "tocsin_capture", sizeof(std::uint32_t),
                                    sizeof(CaptureBlock), block_count, &options));
  if (!map.is_valid()) {
    return make_system_error("cannot allocate {} bytes of capture memory; check MemoryMax=",
                             block_count * sizeof(CaptureBlock));
  }
  TOCSIN_ASSIGN_OR_RETURN(memory, map_memory(map.get(), sizeof(CaptureBlock)));
  if (!is_enforced) {
    ServicePolicy& policy = reinterpret_cast<ServiceControl*>(memory.get())->policy;
    policy.enforce_time_ns = policy.open_deadline_ns = UINT64_MAX;
    policy.is_started = 1;
  }
  return map;
}

}  // namespace

Result<KernelPrograms::Skeleton> KernelPrograms::open_skeleton(const Path& pin_directory) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  network_hooks_bpf* skeleton = network_hooks_bpf__open_opts(&options);
  if (skeleton == nullptr) return make_system_error("cannot open the network hooks");
  return Skeleton(skeleton, &network_hooks_bpf__destroy);
}

Result<std::unique_ptr<KernelPrograms>> KernelPrograms::load(const Path& pin_directory,
                                                             const Path& cgroup_root) {
  std::error_code error;
  for (const char* name : {kLinkDirectory, kMemoryDirectory})
    filesystem::create_directories(pin_directory / name, error);
  TOCSIN_ASSIGN_OR_RETURN(skeleton, open_skeleton(pin_directory));
  if (network_hooks_bpf__load(skeleton.get()) != 0) {
    return make_system_error(
        "cannot load the network hooks into pin_directory={}; they need root, a bpf file system, "
        "and Linux 5.15 with BTF (CONFIG_DEBUG_INFO_BTF) and cgroup programs (CONFIG_CGROUP_BPF), "
        "without lockdown=confidentiality",
        pin_directory.string());
  }
  TOCSIN_ASSIGN_OR_RETURN(port_flags,
                          map_memory(bpf_map__fd(skeleton->maps.network_ports), kPortCount));
  auto programs = std::make_unique<KernelPrograms>();
  programs->pin_directory_ = pin_directory;
  programs->cgroup_root_ = cgroup_root;
  programs->skeleton_ = std::move(skeleton);
  programs->port_flags_ = std::move(port_flags);
  TOCSIN_RETURN_IF_ERROR(programs->attach_programs());
  return programs;
}

// A link coexists with the programs of other software, and only its holder can replace it.
Result<> KernelPrograms::attach_programs() {
  const FileDescriptor cgroup(open(cgroup_root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!cgroup.is_valid()) return make_system_error("cannot open cgroup={}", cgroup_root_.string());
  const auto& programs = skeleton_->progs;
  for (const bpf_program* program : {programs.register_ipv4_socket, programs.register_ipv6_socket,
                                     programs.capture_output, programs.filter_input}) {
    const Path path = pin_directory_ / kLinkDirectory / bpf_program__name(program);
    FileDescriptor link(bpf_obj_get(path.c_str()));
    if (get_link_cgroup_id(link) != read_file_metadata(cgroup_root_).inode ||
        bpf_link_update(link.get(), bpf_program__fd(program), nullptr) != 0) {
      std::error_code error;
      filesystem::remove(path, error);
      link.reset(bpf_link_create(bpf_program__fd(program), cgroup.get(),
                                 bpf_program__expected_attach_type(program), nullptr));
      if (!link.is_valid() || bpf_obj_pin(link.get(), path.c_str()) != 0) {
        return make_system_error(
            "cannot attach hook={} to cgroup={}; it needs cgroup v2, and no exclusive program "
            "there "
            "or above",
            bpf_program__section_name(program), cgroup_root_.string());
      }
    }
    links_.push_back(std::move(link));
  }
  return {};
}

void KernelPrograms::unload(const Path& pin_directory) {
  std::error_code error;
  // Unpinning alone would detach them later, and not while another process has them open.
  for (const auto& entry : filesystem::directory_iterator(pin_directory / kLinkDirectory, error))
    bpf_link_detach(FileDescriptor(bpf_obj_get(entry.path().c_str())).get());
  for (const auto& entry : filesystem::directory_iterator(pin_directory, error)) {
    if (entry.path().filename().native().starts_with(kOwnMapPrefix))
      filesystem::remove_all(entry.path(), error);
  }
}

Result<ServiceMaps> KernelPrograms::add_service(const NetworkAttachment& attachment) const {
  const std::uint32_t service_id = attachment.service_id;
  if (service_id == 0 || service_id >= kServiceIdLimit)
    return make_error("service_id={} is not in 1..{}", service_id, kServiceIdLimit - 1);
  const std::size_t capture_bytes = attachment.capture_bytes;
  if (!std::has_single_bit(capture_bytes) || capture_bytes < kBlockDataBytes ||
      capture_bytes > kMaxCaptureBytes) {
    return make_error("capture_bytes={} is not a power of two from {} to {}", capture_bytes,
                      int{kBlockDataBytes}, kMaxCaptureBytes);
  }
  const int records = bpf_map__fd(skeleton_->maps.network_attachments);
  const Path path = pin_directory_ / kMemoryDirectory / std::to_string(service_id);
  AttachmentRecord record{};
  bpf_map_lookup_elem(records, &service_id, &record);
  if (FileDescriptor memory(bpf_obj_get(path.c_str()));
      memory.is_valid() && record.attachment_id != 0)
    return ServiceMaps{record, std::move(memory)};

  record = {generate_nonzero_value() << kServiceIdBitCount | service_id,
            static_cast<std::uint32_t>(capture_bytes / kBlockDataBytes), generate_nonzero_value(),
            generate_nonzero_value()};
  TOCSIN_ASSIGN_OR_RETURN(memory,
                          create_service_memory(record.main_block_count, attachment.is_enforced));
  std::error_code error;
  filesystem::remove(path, error);
  const int descriptor = memory.get();
  if (bpf_obj_pin(descriptor, path.c_str()) != 0 ||
      bpf_map_update_elem(bpf_map__fd(skeleton_->maps.network_memory), &service_id, &descriptor,
                          BPF_ANY) != 0 ||
      bpf_map_update_elem(records, &service_id, &record, BPF_ANY) != 0)
    return make_system_error("cannot add service_id={} to the network hooks", service_id);
  return ServiceMaps{record, std::move(memory)};
}

void KernelPrograms::remove_service(std::uint32_t service_id) const {
  const AttachmentRecord record{};
  bpf_map_update_elem(bpf_map__fd(skeleton_->maps.network_attachments), &service_id, &record,
                      BPF_ANY);
  bpf_map_delete_elem(bpf_map__fd(skeleton_->maps.network_memory), &service_id);
  std::error_code error;
  filesystem::remove(pin_directory_ / kMemoryDirectory / std::to_string(service_id), error);
}

bool KernelPrograms::is_attached(std::uint32_t attachment_id) const {
  const std::uint32_t service_id = attachment_id % kServiceIdLimit;
  AttachmentRecord record{};
  bpf_map_lookup_elem(bpf_map__fd(skeleton_->maps.network_attachments), &service_id, &record);
  return attachment_id != 0 && record.attachment_id == attachment_id;
}

void KernelPrograms::add_selector(const SelectorKey& key, std::uint32_t attachment_id) const {
  const int selectors = bpf_map__fd(skeleton_->maps.network_selectors);
  std::uint32_t previous_id = 0;
  bpf_map_lookup_elem(selectors, &key, &previous_id);
  if (!is_attached(previous_id)) bpf_map_update_elem(selectors, &key, &attachment_id, BPF_ANY);
  port_flags_.get()[key.port] = 1;
}

void KernelPrograms::claim_socket(int socket, std::uint32_t attachment_id) const {
  const int sockets = bpf_map__fd(skeleton_->maps.network_sockets);
  SocketState state{};
  bpf_map_lookup_elem(sockets, &socket, &state);
  if (is_attached(state.attachment_id)) return;
  state = {.attachment_id = attachment_id, .is_server = 1};
  bpf_map_update_elem(sockets, &socket, &state, BPF_ANY);
}

std::uint32_t KernelPrograms::find_cgroup_service(std::uint64_t cgroup_id) const {
  std::uint32_t service_id = 0;
  bpf_map_lookup_elem(bpf_map__fd(skeleton_->maps.service_cgroups), &cgroup_id, &service_id);
  return service_id;
}

Result<> KernelPrograms::check_links() const {
  if (std::ranges::all_of(links_, get_link_cgroup_id)) return {};
  return make_error("the network hooks have been detached from cgroup={}; restart the loader",
                    cgroup_root_.string());
}

MatchPrograms KernelPrograms::get_match_programs() const {
  MatchPrograms programs{bpf_program__fd(skeleton_->progs.match_held_input)};
  for (std::size_t bit = 0; bit < kServiceIdBitCount; ++bit) {
    programs.service_id_bits.at(bit) = bpf_program__fd(
        bpf_object__find_program_by_name(skeleton_->obj, fmt::format("match_bit_{}", bit).c_str()));
  }
  return programs;
}

int KernelPrograms::get_query_program() const {
  return bpf_program__fd(skeleton_->progs.query_connection);
}

int KernelPrograms::get_sample_map() const { return bpf_map__fd(skeleton_->maps.network_samples); }

}  // namespace tocsin
