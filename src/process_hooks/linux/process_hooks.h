#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {

// The kernel programs that observe the processes of all attached services. All state is pinned in a
// directory of a bpf file system, so it outlives this object and its process. Needs root. At most
// one process may change the attachments of a directory at a time. Not thread-safe.
class ProcessHooks {
 public:
  // Creates the directory if necessary. Attached services stay attached: the new programs take over
  // the pinned maps, and the old ones are removed afterwards. An error names the missing feature.
  // Pins of another kProcessLayoutVersion are removed instead, so the caller must attach each
  // service again. Their observers then exit.
  [[nodiscard]] static Result<std::unique_ptr<ProcessHooks>> load(const Path& pin_directory);
  // Whether the pins have another kProcessLayoutVersion than this program.
  [[nodiscard]] static bool has_other_layout(const Path& pin_directory);
  // Detaches the programs and removes their pins.
  static void unload(const Path& pin_directory);

  // Observes the tasks at and below cgroup_directory, an absolute path in a cgroup v2 file system.
  // The cgroup need not exist, and may be removed and created again. Idempotent. Fails if another
  // service has that cgroup. service_id is in 1..kServiceIdLimit-1, and not otherwise in use.
  [[nodiscard]] Result<> attach_service(std::uint32_t service_id, const Path& cgroup_directory);
  // For a service that attach_service has given another cgroup. Idempotent.
  void remove_cgroup(std::uint32_t service_id, const Path& cgroup_directory);
  // Idempotent.
  void detach_service(std::uint32_t service_id, const Path& cgroup_directory);

  // Frees what EventRing::create has installed.
  void remove_event_ring(std::uint32_t service_id);

  // Attaches the programs again whose pin has been removed. Returns whether it has attached one.
  bool restore_links();

  [[nodiscard]] ServerRecord read_server(std::uint32_t service_id) const;

 private:
  Path pin_directory_;
  std::map<Path, FileDescriptor> programs_;  // By the path of their link.
  FileDescriptor event_rings_;
  FileDescriptor cgroup_nodes_;
  FileDescriptor followed_cgroups_;
  FileDescriptor service_cgroups_;
  FileDescriptor service_observers_;
  FileDescriptor service_servers_;
};

}  // namespace tocsin
