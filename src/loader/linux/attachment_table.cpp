#include "loader/linux/attachment_table.h"

#include <arpa/inet.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/vfs.h>

#include <thread>

#include "loader/linux/boot_exemptions.h"
#include "loader/linux/control_group.h"
#include "loader/linux/systemd_client.h"
#include "loader/linux/unit_location.h"
#include "network_hooks/linux/pin_layout.h"
#include "observer/linux/observer_process.h"
#include "process_hooks/linux/kernel_abi.h"
#include "process_hooks/linux/module_holds.h"
#include "tls_hooks/linux/tls_hooks.h"

namespace tocsin {
namespace {

constexpr const char* kMountSource = "tocsin";

// The unit's Slice= may have changed since the record was saved.
void update_unit_location(loader_wire::Attachment& record) {
  if (record.unit().empty()) return;
  if (const Result<> result = locate_attachment(record.unit(), record); !result)
    spdlog::error("service={}: {}", record.service().name(), result.error().message);
}

std::vector<ActivatedPort> list_activated_ports(const loader_wire::Attachment& record) {
  std::vector<ActivatedPort> ports;
  for (const loader_wire::ActivatedPort& entry : record.activated_ports()) {
    ActivatedPort port{
        entry.is_udp() ? IPPROTO_UDP : IPPROTO_TCP, {}, static_cast<std::uint16_t>(entry.port())};
    const bool is_ipv4 = entry.address().find(':') == std::string::npos;
    const std::string address = is_ipv4 ? "::ffff:" + entry.address() : entry.address();
    if (inet_pton(AF_INET6, address.c_str(), port.address.data()) == 1) ports.push_back(port);
  }
  return ports;
}

// Does what systemd would on seeing the input. A reply of systemd can take long.
void activate_unit(const std::string& unit, const Path& cgroup_directory) {
  if (has_cgroup_processes(cgroup_directory)) return;
  std::thread([unit] {
    const Result<> result = SystemdClient::connect().and_then(
        [&](SystemdClient systemd) { return systemd.activate_unit(unit); });
    if (!result) spdlog::warn("unit={}: {}", unit, result.error().message);
  }).detach();
}

}  // namespace

Path AttachmentTable::get_observer_socket_path(ServiceId service_id) const {
  return runtime_records_.get_record_path(service_id).replace_extension(".sock");
}

Path AttachmentTable::get_gate_marker_directory() const {
  return directories_.state.empty() ? Path() : directories_.runtime / "gated-units";
}

Result<> AttachmentTable::load_records() {
  TOCSIN_ASSIGN_OR_RETURN(records, runtime_records_.load_records());
  records_ = std::move(records);
  TOCSIN_ASSIGN_OR_RETURN(enforced_records, persistent_records_.load_records());
  for (auto& [service_id, record] : enforced_records) {
    if (records_.contains(service_id)) continue;
    update_unit_location(record);
    TOCSIN_RETURN_IF_ERROR(runtime_records_.save_record(service_id, record));
    records_[service_id] = record;
  }
  // Without its firewall table, the held input of a service is dropped.
  for (const auto& [service_id, record] : records_) {
    // The previous programs then keep the gate, until the agent has named the mode.
    if (!record.has_current_mode()) continue;
    const bool had_gate = has_pinned_gate(service_id);
    if (const auto channel = attach_hooks(service_id, -1); !channel) {
      spdlog::error("service={}: {}", record.service().name(), channel.error().message);
    } else if (!had_gate) {
      restore_boot_exemptions(directories_.pins, service_id, record.boot_exemptions());
    }
  }
  return {};
}

std::optional<ServiceId> AttachmentTable::find_service(const loader_wire::Service& service) const {
  for (const auto& [service_id, record] : records_) {
    if (record.service().instance() == service.instance() &&
        record.service().name() == service.name() && record.service().unit() == service.unit() &&
        record.service().cgroup_directory() == service.cgroup_directory()) {
      return service_id;
    }
  }
  return std::nullopt;
}

Result<> AttachmentTable::mount_pin_directory() const {
  const Path& directory = directories_.pins;
  std::error_code ignored_error;  // statfs reports it.
  std::filesystem::create_directories(directory, ignored_error);
  struct statfs status {};
  if (statfs(directory.c_str(), &status) == 0 &&
      (status.f_type == BPF_FS_MAGIC || mount(kMountSource, directory.c_str(), "bpf",
                                              MS_NOSUID | MS_NODEV | MS_NOEXEC, "mode=700") == 0)) {
    return {};
  }
  return make_system_error("cannot mount a bpf file system at {}", directory.native());
}

Result<> AttachmentTable::load_hooks() {
  if (network_hooks_) return {};
  TOCSIN_RETURN_IF_ERROR(mount_pin_directory());
  Result<> result =
      ProcessHooks::load(directories_.pins)
          .and_then([&](std::unique_ptr<ProcessHooks> hooks) {
            process_hooks_ = std::move(hooks);
            // Only a TLS service needs them, and its status names the missing feature.
            std::ignore = tls_hooks::load_programs(directories_.pins);
            return NetworkHooks::load(directories_.pins, directories_.cgroup_root, store_);
          })
          .map([&](std::unique_ptr<NetworkHooks> hooks) { network_hooks_ = std::move(hooks); });
  if (!result && records_.empty()) unload_hooks();
  return result;
}

void AttachmentTable::unload_hooks() {
  network_hooks_.reset();
  process_hooks_.reset();
  NetworkHooks::unload(directories_.pins);
  tls_hooks::unload_programs(directories_.pins);
  ProcessHooks::unload(directories_.pins);
  // The loader mounts a file system of its own only below its runtime directory.
  if (directories_.pins.parent_path() == directories_.runtime)
    umount2(directories_.pins.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
}

Result<ServiceId> AttachmentTable::add_record(const loader_wire::Attachment& record) {
  if (records_.size() == kServiceIdLimit - 1)
    return make_error("this machine has max_service_count={} attached services", records_.size());
  // An ID is reused as late as possible, because the kernel may still hold events that carry it.
  do {
    last_service_id_ = last_service_id_ % (kServiceIdLimit - 1) + 1;
  } while (records_.contains(last_service_id_));
  TOCSIN_RETURN_IF_ERROR(runtime_records_.save_record(last_service_id_, record));
  records_[last_service_id_] = record;
  return last_service_id_;
}

Result<FileDescriptor> AttachmentTable::attach_hooks(ServiceId service_id, int network_namespace) {
  const loader_wire::Attachment& record = records_.at(service_id);
  TOCSIN_RETURN_IF_ERROR(load_hooks());
  TOCSIN_RETURN_IF_ERROR(process_hooks_->attach_service(service_id, record.cgroup_directory()));
  // A template has one socket unit.
  const loader_wire::ActivatedPort& first_port =
      record.activated_ports().empty() ? loader_wire::ActivatedPort::default_instance()
                                       : record.activated_ports(0);
  TOCSIN_ASSIGN_OR_RETURN(
      channel, network_hooks_->attach_service(
                   {.service_id = service_id,
                    .cgroup_directory = record.cgroup_directory(),
                    .is_enforced = record.service().is_enforced(),
                    .capture_bytes = record.service().capture_bytes(),
                    .network_namespace = network_namespace,
                    .activated_ports = list_activated_ports(record),
                    .on_activation =
                        std::bind_front(activate_unit, record.unit(), record.cgroup_directory()),
                    .max_connection_count = first_port.max_connection_count(),
                    .max_connections_per_minute = first_port.max_connections_per_minute(),
                    .privileged_ports = {record.service().privileged_ports().begin(),
                                         record.service().privileged_ports().end()}}));
  if (const Path directory = get_gate_marker_directory();
      !directory.empty() && !record.unit().empty()) {
    std::error_code ignored_error;  // The write reports it.
    std::filesystem::create_directory(directory, ignored_error);
    TOCSIN_RETURN_IF_ERROR(write_file(directory / record.unit(), ""));
  }
  return channel;
}

Result<> AttachmentTable::check_unused(ServiceId service_id) const {
  const auto token = connection_tokens_.find(service_id);
  if (token == connection_tokens_.end() || token->second.expired()) return {};
  const loader_wire::Attachment& record = records_.at(service_id);
  return make_error("cgroup={} is attached as service={} of data_directory={}, whose agent runs",
                    record.cgroup_directory(), record.service().name(),
                    record.service().instance());
}

// The service keeps its ID, and with it the gate and the held input.
Result<> AttachmentTable::replace_record(ServiceId service_id,
                                         const loader_wire::Attachment& record) {
  const loader_wire::Attachment previous = records_.at(service_id);
  const bool has_same_cgroup = previous.cgroup_directory() == record.cgroup_directory();
  const bool has_same_unit = previous.unit() == record.unit();
  const bool has_same_user = previous.user_id() == record.user_id();
  if (!has_same_user || find_service(record.service()) != service_id)
    TOCSIN_RETURN_IF_ERROR(check_unused(service_id));
  if (!has_same_cgroup) {
    TOCSIN_RETURN_IF_ERROR(process_hooks_->attach_service(service_id, record.cgroup_directory()));
    process_hooks_->remove_cgroup(service_id, previous.cgroup_directory());
  }
  if (!has_same_unit) {
    TOCSIN_RETURN_IF_ERROR(drop_ins_.remove_file(previous.unit()));
    remove_gate_marker(previous.unit());
  }
  // These are the observer's arguments.
  if (!has_same_cgroup || !has_same_unit || !has_same_user)
    stop_observer(get_observer_socket_path(service_id));
  loader_wire::Attachment& current = records_.at(service_id) = record;
  *current.mutable_boot_exemptions() = previous.boot_exemptions();
  return runtime_records_.save_record(service_id, current);
}

Result<FileDescriptor> AttachmentTable::attach_service(const loader_wire::Attachment& record,
                                                       int network_namespace,
                                                       std::weak_ptr<void> connection_token) {
  const auto attach = [&](ServiceId service_id) -> Result<FileDescriptor> {
    TOCSIN_ASSIGN_OR_RETURN(channel, attach_hooks(service_id, network_namespace));
    TOCSIN_RETURN_IF_ERROR(set_mode(service_id, record.service().is_enforced()));
    connection_tokens_[service_id] = std::move(connection_token);
    return channel;
  };
  TOCSIN_RETURN_IF_ERROR(load_hooks());
  for (const auto& [service_id, other] : records_) {
    if (other.cgroup_directory() == record.cgroup_directory() ||
        (!record.unit().empty() && other.unit() == record.unit())) {
      TOCSIN_RETURN_IF_ERROR(replace_record(service_id, record));
      return attach(service_id);
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(service_id, add_record(record));
  Result<FileDescriptor> channel = attach(service_id);
  if (channel) {
    spdlog::info("attached service={} with cgroup={}", record.service().name(),
                 record.cgroup_directory());
  } else {
    std::ignore = detach_service(service_id);
  }
  return channel;
}

Result<> AttachmentTable::set_mode(ServiceId service_id, bool is_enforced) {
  loader_wire::Attachment& record = records_.at(service_id);
  record.mutable_service()->set_is_enforced(is_enforced);
  TOCSIN_RETURN_IF_ERROR(runtime_records_.save_record(service_id, record));
  if (!is_enforced || record.service().is_launched()) return remove_enforcement(service_id);
  TOCSIN_RETURN_IF_ERROR(persistent_records_.save_record(service_id, record));
  return drop_ins_.write_file(record.unit(), record.cgroup_directory());
}

Result<> AttachmentTable::remove_enforcement(ServiceId service_id) {
  TOCSIN_RETURN_IF_ERROR(drop_ins_.remove_file(records_.at(service_id).unit()));
  persistent_records_.remove_record(service_id);
  return {};
}

void AttachmentTable::remove_gate_marker(const std::string& unit) const {
  const Path directory = get_gate_marker_directory();
  std::error_code ignored_error;
  // Until its reload, systemd still asserts the marker.
  if (!directory.empty() && !unit.empty() && !drop_ins_.is_reload_pending())
    std::filesystem::remove(directory / unit, ignored_error);
}

Result<FileDescriptor> AttachmentTable::open_observer_channel(ServiceId service_id) {
  const Path socket_path = get_observer_socket_path(service_id);
  if (Result<FileDescriptor> channel = connect_observer(socket_path)) {
    if (!is_outdated_observer(channel->get())) return channel;
    // It may not understand the agent, which serves no build until the successor has its filters.
    channel->reset();
    stop_observer(socket_path);
  }
  const loader_wire::Attachment& record = records_.at(service_id);
  TOCSIN_ASSIGN_OR_RETURN(process,
                          spawn_observer({.pin_directory = directories_.pins,
                                          .service_id = service_id,
                                          .cgroup_directory = record.cgroup_directory(),
                                          .unit = record.unit(),
                                          .agent_identity = {record.user_id(), record.group_id()},
                                          .socket_path = socket_path}));
  observers_.push_back(std::move(process));
  return connect_observer(socket_path);
}

bool AttachmentTable::has_pinned_gate(ServiceId service_id) const {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directories_.pins, error)) {
    // The second is for network_services/ of version 0.6.0.
    for (const Path& directory : {entry.path() / kMemoryDirectory, entry.path()}) {
      if (read_file_metadata(directory / std::to_string(service_id)).mode != 0) return true;
    }
  }
  return error && error != std::errc::no_such_file_or_directory;
}

Result<> AttachmentTable::detach_service(ServiceId service_id) {
  const loader_wire::Attachment& record = records_.at(service_id);
  // The removal of all pins needs no programs, but would open the gates of other services.
  if (const Result<> loaded = has_pinned_gate(service_id) ? load_hooks() : Result<>(); !loaded) {
    if (records_.size() == 1) unload_hooks();
    if (has_pinned_gate(service_id)) {
      return make_error("cgroup={} stays attached: {}", record.cgroup_directory(),
                        loaded.error().message);
    }
  }
  // A file that cannot be removed must not keep the gate closed.
  const Result<> removal = remove_enforcement(service_id);
  if (removal) remove_gate_marker(record.unit());
  // Only an observer can remove the checks that a dead one has left in the service's processes.
  if (ModuleHolds::has_processes(directories_.pins, service_id))
    std::ignore = open_observer_channel(service_id);
  stop_observer(get_observer_socket_path(service_id));
  if (network_hooks_) network_hooks_->detach_service(service_id);
  tls_hooks::remove_service(directories_.pins, service_id);
  if (process_hooks_) {
    process_hooks_->detach_service(service_id, record.cgroup_directory());
    process_hooks_->remove_event_ring(service_id);
  }
  connection_tokens_.erase(service_id);
  TOCSIN_RETURN_IF_ERROR(removal);
  spdlog::info("detached service={} with cgroup={}", record.service().name(),
               record.cgroup_directory());
  runtime_records_.remove_record(service_id);
  records_.erase(service_id);
  return {};
}

Result<> AttachmentTable::detach_all_services() {
  if (!network_hooks_) unload_hooks();
  Result<> result;
  for (const auto& [service_id, record] : AttachmentRecords(records_)) {
    if (const Result<> detached = detach_service(service_id); !detached) result = detached;
  }
  unload_hooks();
  return result;
}

void AttachmentTable::save_boot_exemptions(ServiceId service_id) {
  loader_wire::Attachment record = records_.at(service_id);
  if (!record.has_current_mode() || !record.service().is_enforced() ||
      record.service().is_launched())
    return;
  const auto exemptions = read_boot_exemptions(directories_.pins, service_id);
  if (!exemptions ||
      exemptions->SerializeAsString() == record.boot_exemptions().SerializeAsString())
    return;
  *record.mutable_boot_exemptions() = *exemptions;
  // After an error the next call tries again.
  if (persistent_records_.save_record(service_id, record) &&
      runtime_records_.save_record(service_id, record))
    records_.at(service_id) = record;
}

// `systemctl daemon-reload` can change or add a unit's sockets, which systemd creates outside its
// cgroup.
void AttachmentTable::update_activated_ports() {
  const auto has_unit = [](const auto& entry) { return !entry.second.unit().empty(); };
  if (!network_hooks_ || std::ranges::none_of(records_, has_unit)) return;
  const Result<std::uint64_t> load_time_us = SystemdClient::connect().and_then(
      [](SystemdClient systemd) { return systemd.get_load_time_us(); });
  if (!load_time_us || std::exchange(load_time_us_, *load_time_us) == *load_time_us) return;
  for (auto& [service_id, record] : records_) {
    loader_wire::Attachment located = record;
    if (record.unit().empty() || !record.has_current_mode() ||
        !locate_attachment(record.unit(), located))
      continue;
    loader_wire::Attachment updated = record;
    *updated.mutable_activated_ports() = located.activated_ports();
    if (updated.SerializeAsString() == record.SerializeAsString()) continue;
    Result<> result =
        network_hooks_->set_activated_ports(service_id, list_activated_ports(updated));
    if (result) result = runtime_records_.save_record(service_id, updated);
    if (result && record.service().is_enforced())
      result = persistent_records_.save_record(service_id, updated);
    if (result) record = updated;
    if (!result) spdlog::error("service={}: {}", record.service().name(), result.error().message);
  }
}

void AttachmentTable::repair_attachments() {
  update_activated_ports();
  for (const auto& [service_id, record] : records_) save_boot_exemptions(service_id);
  drop_ins_.repair_files();
  if (!process_hooks_ || !process_hooks_->restore_links()) return;
  spdlog::warn("restored the links of the process hooks in {}", directories_.pins.native());
  // A cgroup may have been created meanwhile.
  for (const auto& [service_id, record] : records_)
    std::ignore = process_hooks_->attach_service(service_id, record.cgroup_directory());
}

void AttachmentTable::collect_garbage() {
  for (auto entry = records_.begin(); entry != records_.end();) {
    const auto& [service_id, record] = *entry++;
    if (record.service().is_launched() && remove_abandoned_cgroup(record.cgroup_directory()))
      std::ignore = detach_service(service_id);
  }
  for (auto observer = observers_.begin(); observer != observers_.end();)
    observer =
        observer->wait_for_exit(Duration::zero()) ? observers_.erase(observer) : observer + 1;
  if (records_.empty() && process_hooks_) unload_hooks();
}

}  // namespace tocsin
