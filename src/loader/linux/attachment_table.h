#pragma once

#include <memory>
#include <optional>

#include "loader/linux/record_directory.h"
#include "network_hooks/linux/network_hooks.h"
#include "platform/child_process.h"
#include "process_hooks/linux/process_hooks.h"

namespace tocsin {

struct LoaderDirectories {
  Path runtime;      // Holds the records of attachments and the observers' sockets.
  Path pins;         // In a bpf file system; one is mounted there if necessary.
  Path cgroup_root;  // Every attached cgroup is below it.
  Path state;        // Optional. Holds the records of enforced services across a reboot.
};

// The services that are attached on this machine, and the kernel programs that they share.
// Not thread-safe. At most one object exists for each runtime directory.
// Invariants:
// - A record is written before its service is attached, and removed after it is detached. So the
//   next loader can finish what a crash has interrupted.
// - While a unit's drop-in file asserts a gate marker, the state directory has the unit's record.
//   The marker exists only while the kernel gates the unit.
// - Destruction changes nothing in the kernel, and the observers keep running.
class AttachmentTable {
 public:
  AttachmentTable(LoaderDirectories directories, std::shared_ptr<DescriptorStore> store)
      : directories_(std::move(directories)), store_(std::move(store)) {}

  // Takes over the services of the previous loader, and closes the gates of those that were
  // enforced before a reboot.
  [[nodiscard]] Result<> load_records();
  [[nodiscard]] const AttachmentRecords& get_records() const { return records_; }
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
  [[nodiscard]] ServerRecord read_server(ServiceId service_id) const {
    return process_hooks_ ? process_hooks_->read_server(service_id) : ServerRecord{};
  }

  // Detaches launched services that have ended, reaps observers, and unloads unused programs.
  void collect_garbage();

 private:
  [[nodiscard]] Path get_gate_marker_directory() const;
  [[nodiscard]] Path get_observer_socket_path(ServiceId service_id) const;
  [[nodiscard]] Result<ServiceId> add_record(const loader_wire::Attachment& record);
  [[nodiscard]] Result<> remove_enforcement(ServiceId service_id);
  [[nodiscard]] Result<FileDescriptor> attach_hooks(ServiceId service_id, int network_namespace);
  [[nodiscard]] Result<> mount_pin_directory() const;
  void unload_hooks();

  LoaderDirectories directories_;
  std::shared_ptr<DescriptorStore> store_;
  RecordDirectory runtime_records_{directories_.runtime / "services"};
  RecordDirectory persistent_records_{directories_.state};
  AttachmentRecords records_;
  std::unique_ptr<ProcessHooks> process_hooks_;
  std::unique_ptr<NetworkHooks> network_hooks_;
  ServiceId last_service_id_ = 0;
  std::vector<ChildProcess> observers_;
};

}  // namespace tocsin
