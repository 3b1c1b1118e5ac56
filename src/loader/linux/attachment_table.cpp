#include "loader/linux/attachment_table.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "loader/linux/control_group.h"
#include "loader/linux/restart_policy.h"
#include "observer/linux/observer_process.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

constexpr std::string_view kRecordDirectoryName = "services";
constexpr std::string_view kRecordExtension = ".record";
constexpr const char* kMountSource = "tocsin";

}  // namespace

Path AttachmentTable::get_record_path(ServiceId service_id) const {
  return directories_.runtime / kRecordDirectoryName /
         fmt::format("{}{}", service_id, kRecordExtension);
}

Path AttachmentTable::get_observer_socket_path(ServiceId service_id) const {
  return get_record_path(service_id).replace_extension(".sock");
}

Result<> AttachmentTable::load_records() {
  const Path directory = directories_.runtime / kRecordDirectoryName;
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST)
    return make_system_error("cannot create {}", directory.native());
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const Path& path = entry.path();
    if (path.extension() != kRecordExtension) continue;
    TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path));
    if (!records_[std::strtoul(path.stem().c_str(), nullptr, 10)].ParseFromString(encoding))
      return make_error("{} is damaged", path.native());
  }
  if (records_.empty()) return {};
  // Without its firewall table, the held input of a service is dropped.
  for (const auto& [service_id, record] : records_) {
    if (const auto channel = attach_hooks(service_id, -1); !channel)
      spdlog::error("service={}: {}", record.service().name(), channel.error().message);
  }
  return {};
}

std::optional<AttachmentTable::ServiceId> AttachmentTable::find_service(
    const loader_wire::Service& service) const {
  for (const auto& [service_id, record] : records_) {
    if (record.service().instance() == service.instance() &&
        record.service().name() == service.name()) {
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
            return NetworkHooks::load(directories_.pins, directories_.cgroup_root);
          })
          .map([&](std::unique_ptr<NetworkHooks> hooks) { network_hooks_ = std::move(hooks); });
  if (!result && records_.empty()) unload_hooks();
  return result;
}

void AttachmentTable::unload_hooks() {
  network_hooks_.reset();
  process_hooks_.reset();
  NetworkHooks::unload(directories_.pins);
  ProcessHooks::unload(directories_.pins);
  // The loader mounts a file system of its own only below its runtime directory.
  if (directories_.pins.parent_path() == directories_.runtime)
    umount2(directories_.pins.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
}

Result<AttachmentTable::ServiceId> AttachmentTable::add_record(
    const loader_wire::Attachment& record) {
  for (const auto& [service_id, other] : records_) {
    if (other.cgroup_directory() == record.cgroup_directory()) {
      return make_error("cgroup={} is attached as service={} of data_directory={}",
                        record.cgroup_directory(), other.service().name(),
                        other.service().instance());
    }
  }
  if (records_.size() == kServiceIdLimit - 1)
    return make_error("this machine has max_service_count={} attached services", records_.size());
  // An ID is reused as late as possible, because the kernel may still hold events that carry it.
  do {
    last_service_id_ = last_service_id_ % (kServiceIdLimit - 1) + 1;
  } while (records_.contains(last_service_id_));
  TOCSIN_RETURN_IF_ERROR(
      write_file(get_record_path(last_service_id_), record.SerializeAsString(), 0600));
  records_[last_service_id_] = record;
  return last_service_id_;
}

Result<FileDescriptor> AttachmentTable::attach_hooks(ServiceId service_id, int network_namespace) {
  const loader_wire::Attachment& record = records_.at(service_id);
  TOCSIN_RETURN_IF_ERROR(load_hooks());
  TOCSIN_RETURN_IF_ERROR(process_hooks_->attach_service(service_id, record.cgroup_directory()));
  return network_hooks_->attach_service({.service_id = service_id,
                                         .cgroup_directory = record.cgroup_directory(),
                                         .is_enforced = record.service().is_enforced(),
                                         .capture_bytes = record.service().capture_bytes(),
                                         .network_namespace = network_namespace});
}

Result<FileDescriptor> AttachmentTable::attach_service(const loader_wire::Attachment& record,
                                                       int network_namespace) {
  const auto attach = [&](ServiceId service_id) {
    return set_mode(service_id, record.service().is_enforced()).and_then([&] {
      return attach_hooks(service_id, network_namespace);
    });
  };
  if (const std::optional<ServiceId> service_id = find_service(record.service())) {
    const loader_wire::Attachment& previous = records_.at(*service_id);
    if (previous.cgroup_directory() == record.cgroup_directory() &&
        previous.unit() == record.unit() && previous.user_id() == record.user_id()) {
      return attach(*service_id);
    }
    detach_service(*service_id);
  }
  TOCSIN_RETURN_IF_ERROR(load_hooks());
  TOCSIN_ASSIGN_OR_RETURN(service_id, add_record(record));
  Result<FileDescriptor> channel = attach(service_id);
  if (channel) {
    spdlog::info("attached service={} with cgroup={}", record.service().name(),
                 record.cgroup_directory());
  } else {
    detach_service(service_id);
  }
  return channel;
}

Result<> AttachmentTable::set_mode(ServiceId service_id, bool is_enforced) {
  loader_wire::Attachment& record = records_.at(service_id);
  record.mutable_service()->set_is_enforced(is_enforced);
  return set_restart_policy(record.unit(), is_enforced);
}

Result<FileDescriptor> AttachmentTable::open_observer_channel(ServiceId service_id) {
  const Path socket_path = get_observer_socket_path(service_id);
  if (Result<FileDescriptor> channel = connect_observer(socket_path)) return channel;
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

void AttachmentTable::detach_service(ServiceId service_id) {
  const loader_wire::Attachment& record = records_.at(service_id);
  stop_observer(get_observer_socket_path(service_id));
  if (network_hooks_) network_hooks_->detach_service(service_id);
  if (process_hooks_) process_hooks_->detach_service(service_id, record.cgroup_directory());
  if (const Result<> result = set_restart_policy(record.unit(), false); !result)
    spdlog::error("service={}: {}", record.service().name(), result.error().message);
  spdlog::info("detached service={} with cgroup={}", record.service().name(),
               record.cgroup_directory());
  std::error_code ignored_error;
  std::filesystem::remove(get_record_path(service_id), ignored_error);
  records_.erase(service_id);
}

void AttachmentTable::collect_garbage() {
  for (auto entry = records_.begin(); entry != records_.end();) {
    const auto& [service_id, record] = *entry++;
    if (record.service().is_launched() && remove_abandoned_cgroup(record.cgroup_directory()))
      detach_service(service_id);
  }
  for (auto observer = observers_.begin(); observer != observers_.end();)
    observer =
        observer->wait_for_exit(Duration::zero()) ? observers_.erase(observer) : observer + 1;
  if (records_.empty() && process_hooks_) unload_hooks();
}

}  // namespace tocsin
