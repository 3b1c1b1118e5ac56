#pragma once

#include <memory>
#include <vector>

#include "network_hooks/linux/firewall_table.h"
#include "network_hooks/linux/network_hooks.h"

struct network_hooks_bpf;

namespace tocsin {

struct ServiceMaps {
  AttachmentRecord record;
  FileDescriptor memory;
};

// The programs of network_hooks.bpf.c and their maps. Every method is one or a few system calls,
// and may run on any thread.
class KernelPrograms {
 public:
  [[nodiscard]] static Result<std::unique_ptr<KernelPrograms>> load(const Path& pin_directory,
                                                                    const Path& cgroup_root);
  static void unload(const Path& pin_directory);

  // Returns the existing maps of an attached service.
  [[nodiscard]] Result<ServiceMaps> add_service(const NetworkAttachment& attachment) const;
  void remove_service(std::uint32_t service_id) const;

  // Leaves the selector of another attached service in place.
  void add_selector(const SelectorKey& key, std::uint32_t attachment_id) const;
  // Makes a socket of another cgroup a server socket of the service, unless a service has it.
  void claim_socket(int socket, std::uint32_t attachment_id) const;
  // Returns 0 unless the cgroup is a service's own.
  [[nodiscard]] std::uint32_t find_cgroup_service(std::uint64_t cgroup_id) const;

  // Fails if a program no longer runs.
  [[nodiscard]] Result<> check_links() const;
  [[nodiscard]] MatchPrograms get_match_programs() const;
  [[nodiscard]] int get_query_program() const;
  [[nodiscard]] int get_sample_map() const;

 private:
  using Skeleton = std::shared_ptr<network_hooks_bpf>;

  [[nodiscard]] static Result<Skeleton> open_skeleton(const Path& pin_directory);
  [[nodiscard]] Result<> attach_programs();
  [[nodiscard]] bool is_attached(std::uint32_t attachment_id) const;

  Path pin_directory_;
  Path cgroup_root_;
  Skeleton skeleton_;
  std::shared_ptr<std::uint8_t> port_flags_;
  std::vector<FileDescriptor> links_;
};

}  // namespace tocsin
