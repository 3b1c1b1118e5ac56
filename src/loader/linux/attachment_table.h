#pragma once

#include <memory>
#include <optional>

#include "loader/linux/record_directory.h"
#include "loader/linux/unit_drop_in.h"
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
// - A cgroup has at most one record, which a rename or another agent only updates.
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
  // Returns the guard's channel. An existing attachment of the unit or cgroup keeps its gate. Until
  // connection_token expires, no other service can take it over. After an error a service that was
  // not attached is still not.
  [[nodiscard]] Result<FileDescriptor> attach_service(const loader_wire::Attachment& record,
                                                      int network_namespace,
                                                      std::weak_ptr<void> connection_token);
  // Fails while an agent uses the attachment.
  [[nodiscard]] Result<> check_unused(ServiceId service_id) const;
  [[nodiscard]] Result<> set_mode(ServiceId service_id, bool is_enforced);
  // Starts the observer if none runs, or if its program has been replaced.
  [[nodiscard]] Result<FileDescriptor> open_observer_channel(ServiceId service_id);
  // After an error the record remains, so that another call can finish.
  [[nodiscard]] Result<> detach_service(ServiceId service_id);
  // Works although the programs cannot be loaded, and also removes pins that have no record.
  [[nodiscard]] Result<> detach_all_services();
  [[nodiscard]] ServerRecord read_server(ServiceId service_id) const {
    return process_hooks_ ? process_hooks_->read_server(service_id) : ServerRecord{};
  }

  // Detaches launched services that have ended, reaps observers, and unloads unused programs.
  void collect_garbage();
  // Restores the drop-in files and the process hooks' links, and repeats a failed reload of
  // systemd.
  // Saves the boot exemptions that have changed.
  void repair_attachments();

 private:
  [[nodiscard]] Path get_gate_marker_directory() const;
  [[nodiscard]] Path get_observer_socket_path(ServiceId service_id) const;
  [[nodiscard]] Result<ServiceId> add_record(const loader_wire::Attachment& record);
  [[nodiscard]] Result<> replace_record(ServiceId service_id,
                                        const loader_wire::Attachment& record);
  [[nodiscard]] Result<> remove_enforcement(ServiceId service_id);
  void save_boot_exemptions(ServiceId service_id);
  void update_activated_ports();
  void remove_gate_marker(const std::string& unit) const;
  [[nodiscard]] bool has_pinned_gate(ServiceId service_id) const;
  [[nodiscard]] Result<FileDescriptor> attach_hooks(ServiceId service_id, int network_namespace);
  [[nodiscard]] Result<> mount_pin_directory() const;
  void unload_hooks();

  LoaderDirectories directories_;
  std::shared_ptr<DescriptorStore> store_;
  RecordDirectory runtime_records_{directories_.runtime / "services"};
  RecordDirectory persistent_records_{directories_.state};
  AttachmentRecords records_;
  std::map<ServiceId, std::weak_ptr<void>> connection_tokens_;
  UnitDropIns drop_ins_{get_gate_marker_directory()};
  std::uint64_t load_time_us_ = 0;  // Of systemd, at the last update_activated_ports.
  std::unique_ptr<ProcessHooks> process_hooks_;
  std::unique_ptr<NetworkHooks> network_hooks_;
  ServiceId last_service_id_ = 0;
  std::vector<ChildProcess> observers_;
};

}  // namespace tocsin
