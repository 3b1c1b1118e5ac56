#pragma once

#include <map>
#include <memory>
#include <optional>

#include "loader/loader.pb.h"
#include "network_hooks/linux/network_hooks.h"
#include "platform/child_process.h"
#include "process_hooks/linux/process_hooks.h"

namespace tocsin {

struct LoaderDirectories {
  Path runtime;      // Holds the records of attachments and the observers' sockets.
  Path pins;         // In a bpf file system; one is mounted there if necessary.
  Path cgroup_root;  // Every attached cgroup is below it.
};

// The services that are attached on this machine, and the kernel programs that they share.
// Not thread-safe. At most one object exists for each runtime directory.
// Invariants:
// - A record is written before its service is attached, and removed after it is detached. So the
//   next loader can finish what a crash has interrupted.
// - Destruction changes nothing in the kernel, and the observers keep running.
class AttachmentTable {
 public:
  using ServiceId = std::uint32_t;
  using Records = std::map<ServiceId, loader_wire::Attachment>;

  explicit AttachmentTable(LoaderDirectories directories) : directories_(std::move(directories)) {}

  // Takes over the services of the previous loader.
  [[nodiscard]] Result<> load_records();
  [[nodiscard]] const Records& get_records() const { return records_; }
  [[nodiscard]] std::optional<ServiceId> find_service(const loader_wire::Service& service) const;
  [[nodiscard]] const Path& get_cgroup_root() const { return directories_.cgroup_root; }

  // Idempotent. An error names the missing kernel feature, and leaves nothing loaded unless a
  // service is attached.
  [[nodiscard]] Result<> load_hooks();
  // Returns the guard's channel. Replaces the service's attachment if that has another cgroup.
  // After an error a service that was not attached is still not.
  [[nodiscard]] Result<FileDescriptor> attach_service(const loader_wire::Attachment& record,
                                                      int network_namespace);
  [[nodiscard]] Result<> set_mode(ServiceId service_id, bool is_enforced);
  // Starts the observer if none runs.
  [[nodiscard]] Result<FileDescriptor> open_observer_channel(ServiceId service_id);
  void detach_service(ServiceId service_id);

  // Detaches launched services that have ended, reaps observers, and unloads unused programs.
  void collect_garbage();

 private:
  [[nodiscard]] Path get_record_path(ServiceId service_id) const;
  [[nodiscard]] Path get_observer_socket_path(ServiceId service_id) const;
  [[nodiscard]] Result<ServiceId> add_record(const loader_wire::Attachment& record);
  [[nodiscard]] Result<FileDescriptor> attach_hooks(ServiceId service_id, int network_namespace);
  [[nodiscard]] Result<> mount_pin_directory() const;
  void unload_hooks();

  LoaderDirectories directories_;
  Records records_;
  std::unique_ptr<ProcessHooks> process_hooks_;
  std::unique_ptr<NetworkHooks> network_hooks_;
  ServiceId last_service_id_ = 0;
  std::vector<ChildProcess> observers_;
};

}  // namespace tocsin
