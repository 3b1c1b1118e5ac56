#include "network_hooks/linux/kernel_programs.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "network_hooks/linux/pin_layout.h"
#include "network_hooks/network_hooks.skel.h"
#include "platform/random.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::string_view kOwnMapPrefix = "network_";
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

Result<ServiceMaps> make_service_maps(const AttachmentRecord& record, FileDescriptor memory) {
  TOCSIN_ASSIGN_OR_RETURN(block, map_memory(memory.get(), sizeof(CaptureBlock)));
  return ServiceMaps{record, std::move(memory),
                     std::reinterpret_pointer_cast<ServiceControl>(block)};
}

}  // namespace

Result<KernelPrograms::Skeleton> KernelPrograms::open_skeleton(const Path& pin_directory) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  network_hooks_bpf* skeleton = network_hooks_bpf__open_opts(&options);
  if (skeleton == nullptr) return make_system_error("cannot open the network hooks");
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, skeleton->obj) {
    const char* path = bpf_map__pin_path(map);
    if (path != nullptr && Path(path).filename().native().starts_with(kOwnMapPrefix))
      bpf_map__set_pin_path(map,
                            (get_layout_directory(pin_directory) / Path(path).filename()).c_str());
  }
  return Skeleton(skeleton, &network_hooks_bpf__destroy);
}

Result<std::unique_ptr<KernelPrograms>> KernelPrograms::load(const Path& pin_directory,
                                                             const Path& cgroup_root) {
  std::error_code error;
  for (const char* name : {kLinkDirectory, kMemoryDirectory})
    filesystem::create_directories(get_layout_directory(pin_directory) / name, error);
  TOCSIN_ASSIGN_OR_RETURN(skeleton, open_skeleton(pin_directory));
  if (network_hooks_bpf__load(skeleton.get()) != 0) {
    return make_system_error(
        "cannot load the network hooks into pin_directory={}; they need root, a bpf file system, "
        "and Linux 5.15 with BTF (CONFIG_DEBUG_INFO_BTF) and cgroup programs (CONFIG_CGROUP_BPF), "
        "without lockdown=confidentiality",
        pin_directory.string());
  }
  auto programs = std::make_unique<KernelPrograms>();
  programs->pin_directory_ = pin_directory;
  programs->cgroup_root_ = cgroup_root;
  programs->skeleton_ = std::move(skeleton);
  TOCSIN_RETURN_IF_ERROR(programs->attach_programs());
  retire_other_layouts(pin_directory, 0);
  return programs;
}

// A link coexists with the programs of other software, and only its holder can replace it.
Result<> KernelPrograms::attach_programs() {
  const FileDescriptor cgroup(open(cgroup_root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!cgroup.is_valid()) return make_system_error("cannot open cgroup={}", cgroup_root_.string());
  const auto& programs = skeleton_->progs;
  for (const bpf_program* program :
       {programs.permit_ipv4_bind, programs.permit_ipv6_bind, programs.register_ipv4_socket,
        programs.register_ipv6_socket, programs.unregister_socket, programs.capture_output,
        programs.filter_input}) {
    const Path path =
        get_layout_directory(pin_directory_) / kLinkDirectory / bpf_program__name(program);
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
            "there or above",
            bpf_program__section_name(program), cgroup_root_.string());
      }
    }
    links_.push_back(std::move(link));
  }
  return attach_read_programs();
}

// The link of a tracepoint cannot be updated, so a new one replaces its pin.
Result<> KernelPrograms::attach_read_programs() const {
  const std::uint32_t index = 0;
  const int handler = bpf_program__fd(skeleton_->progs.capture_read);
  const bpf_program* program = skeleton_->progs.check_read;
  const Path path =
      get_layout_directory(pin_directory_) / kLinkDirectory / bpf_program__name(program);
  const FileDescriptor link(bpf_raw_tracepoint_open(nullptr, bpf_program__fd(program)));
  std::error_code error;
  if (link.is_valid()) filesystem::remove(path, error);
  if (!link.is_valid() || bpf_obj_pin(link.get(), path.c_str()) != 0 ||
      bpf_map_update_elem(bpf_map__fd(skeleton_->maps.read_handlers), &index, &handler, BPF_ANY) !=
          0)
    return make_system_error("cannot attach to hook={}", bpf_program__section_name(program));
  return {};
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
  if (attachment.privileged_ports.size() > kMaxPrivilegedPortCount) {
    return make_error("privileged_port_count={} exceeds {}", attachment.privileged_ports.size(),
                      int{kMaxPrivilegedPortCount});
  }
  const int records = bpf_map__fd(skeleton_->maps.network_attachments);
  const Path path = get_memory_path(service_id);
  AttachmentRecord record{};
  bpf_map_lookup_elem(records, &service_id, &record);
  const auto save_record = [&] {
    std::ranges::fill(record.privileged_ports, 0);
    std::ranges::copy(attachment.privileged_ports, record.privileged_ports);
    return bpf_map_update_elem(records, &service_id, &record, BPF_ANY) == 0;
  };
  if (FileDescriptor memory(bpf_obj_get(path.c_str()));
      memory.is_valid() && record.attachment_id != 0 && save_record())
    return make_service_maps(record, std::move(memory));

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
      !save_record())
    return make_system_error("cannot add service_id={} to the network hooks", service_id);
  return make_service_maps(record, std::move(memory));
}

void KernelPrograms::complete_attachment(std::uint32_t service_id) const {
  const int records = bpf_map__fd(skeleton_->maps.network_attachments);
  AttachmentRecord record{};
  bpf_map_lookup_elem(records, &service_id, &record);
  record.is_complete = 1;
  bpf_map_update_elem(records, &service_id, &record, BPF_ANY);
}

void KernelPrograms::remove_service(std::uint32_t service_id) const {
  const AttachmentRecord record{};
  bpf_map_update_elem(bpf_map__fd(skeleton_->maps.network_attachments), &service_id, &record,
                      BPF_ANY);
  bpf_map_delete_elem(bpf_map__fd(skeleton_->maps.network_memory), &service_id);
  std::error_code error;
  filesystem::remove(get_memory_path(service_id), error);
  remove_reservations(service_id, {});
  finish_takeover(service_id);
}

void KernelPrograms::finish_takeover(std::uint32_t service_id) const {
  retire_other_layouts(pin_directory_, service_id);
}

Path KernelPrograms::get_memory_path(std::uint32_t service_id) const {
  return get_layout_directory(pin_directory_) / kMemoryDirectory / std::to_string(service_id);
}

bool KernelPrograms::is_attached(std::uint32_t attachment_id) const {
  const std::uint32_t service_id = attachment_id % kServiceIdLimit;
  AttachmentRecord record{};
  bpf_map_lookup_elem(bpf_map__fd(skeleton_->maps.network_attachments), &service_id, &record);
  return attachment_id != 0 && record.attachment_id == attachment_id;
}

// A full selector has no room for the entries of further services.
bool KernelPrograms::has_selector(SelectorKey key, std::uint32_t attachment_id) const {
  const auto has_entry = [&] {
    Selector selector{};
    bpf_map_lookup_elem(bpf_map__fd(skeleton_->maps.network_selectors), &key, &selector);
    return std::ranges::count(selector.entries, attachment_id, &SelectorEntry::owner_id) != 0 ||
           selector.entries[kSelectorEntryCount - 1].owner_id != 0;
  };
  if (has_entry()) return true;
  const bool is_ipv4 =
      key.address[0] == 0 && key.address[1] == 0 && key.address[2] == htonl(0xffff);
  std::ranges::copy(is_ipv4 ? kIpv4Wildcard : kIpv6Wildcard, key.address);
  return has_entry();
}

void KernelPrograms::update_selector(const SelectorUpdate& update) const {
  bpf_test_run_opts options{
      .sz = sizeof(options), .ctx_in = &update, .ctx_size_in = sizeof(update)};
  bpf_prog_test_run_opts(bpf_program__fd(skeleton_->progs.apply_selector_update), &options);
}

Result<> KernelPrograms::set_reservations(std::uint32_t attachment_id,
                                          std::span<const SelectorKey> keys) const {
  const int reservations = bpf_map__fd(skeleton_->maps.network_reserved);
  for (const SelectorKey& key : keys) {
    if (bpf_map_update_elem(reservations, &key, &attachment_id, BPF_ANY) != 0)
      return make_system_error("cannot reserve port={} for a socket unit", key.port);
    update_selector({key, kExistingSockets, attachment_id});
  }
  remove_reservations(attachment_id % kServiceIdLimit, keys);
  return {};
}

void KernelPrograms::remove_reservations(std::uint32_t service_id,
                                         std::span<const SelectorKey> kept_keys) const {
  const int reservations = bpf_map__fd(skeleton_->maps.network_reserved);
  std::vector<SelectorKey> keys;
  for (SelectorKey key{};
       bpf_map_get_next_key(reservations, keys.empty() ? nullptr : &keys.back(), &key) == 0;)
    keys.push_back(key);
  for (const SelectorKey& key : keys) {
    std::uint32_t attachment_id = 0;
    bpf_map_lookup_elem(reservations, &key, &attachment_id);
    if (attachment_id % kServiceIdLimit == service_id &&
        std::ranges::find(kept_keys, key) == kept_keys.end())
      bpf_map_delete_elem(reservations, &key);
  }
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
  MatchPrograms programs{bpf_program__fd(skeleton_->progs.may_hold_input),
                         bpf_program__fd(skeleton_->progs.record_socket_cgroup),
                         bpf_program__fd(skeleton_->progs.match_held_input)};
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
