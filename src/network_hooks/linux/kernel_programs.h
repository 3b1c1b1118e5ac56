#pragma once

#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "network_hooks/linux/firewall_table.h"
#include "network_hooks/linux/network_hooks.h"

struct network_hooks_bpf;

inline bool operator==(const SelectorKey& left, const SelectorKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) == 0;
}

namespace tocsin {

struct ServiceMaps {
  AttachmentRecord record;
  FileDescriptor memory;
  std::shared_ptr<ServiceControl> control;  // The guard can write it too.
};

// The programs of network_hooks.bpf.c and their maps. Every method is one or a few system calls,
// and may run on any thread.
class KernelPrograms {
 public:
  [[nodiscard]] static Result<std::unique_ptr<KernelPrograms>> load(const Path& pin_directory,
                                                                    const Path& cgroup_root);

  // Returns the existing maps of an attached service.
  [[nodiscard]] Result<ServiceMaps> add_service(const NetworkAttachment& attachment) const;
  // See AttachmentRecord::is_complete.
  void complete_attachment(std::uint32_t service_id) const;
  void remove_service(std::uint32_t service_id) const;
  // Detaches the service from the hooks of other layouts. Call it once its sockets are registered.
  void finish_takeover(std::uint32_t service_id) const;

  // Whether the service has an entry in the selector of the address or of its wildcard.
  [[nodiscard]] bool has_selector(SelectorKey key, std::uint32_t attachment_id) const;
  void update_selector(const SelectorUpdate& update) const;
  // See NetworkAttachment::activated_ports.
  [[nodiscard]] Result<> set_reservations(std::uint32_t attachment_id,
                                          std::span<const SelectorKey> keys) const;
  // Makes a socket of another cgroup a server socket of the service, unless a service has it.
  void claim_socket(int socket, std::uint32_t attachment_id) const;
  // Returns 0 unless the cgroup is a service's own.
  [[nodiscard]] std::uint32_t find_cgroup_service(std::uint64_t cgroup_id) const;

  // Fails if a program no longer runs.
  [[nodiscard]] Result<> check_links() const;
  [[nodiscard]] MatchPrograms get_match_programs() const;
  [[nodiscard]] int get_query_program() const;
  [[nodiscard]] int get_sample_map() const;
  [[nodiscard]] const Path& get_pin_directory() const { return pin_directory_; }

 private:
  using Skeleton = std::shared_ptr<network_hooks_bpf>;

  [[nodiscard]] static Result<Skeleton> open_skeleton(const Path& pin_directory);
  [[nodiscard]] Result<> attach_programs();
  [[nodiscard]] Result<> attach_read_programs() const;
  [[nodiscard]] bool is_attached(std::uint32_t attachment_id) const;
  [[nodiscard]] Path get_memory_path(std::uint32_t service_id) const;
  void remove_reservations(std::uint32_t service_id, std::span<const SelectorKey> kept_keys) const;

  Path pin_directory_;
  Path cgroup_root_;
  Skeleton skeleton_;
  std::vector<FileDescriptor> links_;
};

}  // namespace tocsin
