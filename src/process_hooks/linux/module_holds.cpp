#include "process_hooks/linux/module_holds.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <memory>
#include <span>
#include <thread>

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "process_hooks/linux/module_holds_abi.h"
#include "process_hooks/module_holds.skel.h"

namespace tocsin {
namespace {

constexpr const char* kProgramName = "module_hold_program";
constexpr const char* kLinkName = "module_hold_link";
constexpr const char* kModuleMapName = "held_modules";
constexpr const char* kProcessMapName = "held_processes";
constexpr int kMaxAttachCount = 1000;
constexpr std::size_t kBatchEntryCount = 256;

// Serialises the changes of the pins.
Result<FileDescriptor> lock_directory(const Path& directory, int operation = LOCK_EX) {
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (TEMP_FAILURE_RETRY(flock(lock.get(), operation)) != 0)
    return make_system_error("cannot lock directory={}", directory.string());
  return lock;
}

Result<FileDescriptor> open_pin(const Path& path) {
  const int descriptor = bpf_obj_get(path.c_str());
  if (descriptor < 0) return make_system_error("cannot open pin={}", path.string());
  return FileDescriptor(descriptor);
}

Result<> replace_pin(int descriptor, const Path& path) {
  const std::string staged_path = path.string() + "_staged";
  unlink(staged_path.c_str());
  if (bpf_obj_pin(descriptor, staged_path.c_str()) != 0 ||
      rename(staged_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot create pin={}", path.string());
  }
  return {};
}

bool is_attached(const Path& pin_directory) {
  return access((pin_directory / kLinkName).c_str(), F_OK) == 0;
}

Result<> attach_program(const Path& pin_directory) {
  TOCSIN_ASSIGN_OR_RETURN(program, open_pin(pin_directory / kProgramName));
  int link = bpf_raw_tracepoint_open(nullptr, program.get());
  // An unpinned link goes away asynchronously, and Linux 6.1 refuses a second one until then.
  for (int count = 1; link == -EEXIST && count < kMaxAttachCount; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    link = bpf_raw_tracepoint_open(nullptr, program.get());
  }
  if (link < 0) return make_system_error("cannot attach to hook=tp_btf/sys_exit");
  return replace_pin(FileDescriptor(link).get(), pin_directory / kLinkName);
}

}  // namespace

Result<> ModuleHolds::load(const Path& pin_directory) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  const std::unique_ptr<module_holds_bpf, decltype(&module_holds_bpf__destroy)> skeleton(
      module_holds_bpf__open_opts(&options), &module_holds_bpf__destroy);
  if (!skeleton || module_holds_bpf__load(skeleton.get()) != 0)
    return make_system_error("cannot load a program for hook=tp_btf/sys_exit");
  TOCSIN_ASSIGN_OR_RETURN(lock, lock_directory(pin_directory));
  TOCSIN_RETURN_IF_ERROR(
      replace_pin(bpf_program__fd(skeleton->progs.hold_process), pin_directory / kProgramName));
  return is_attached(pin_directory) ? attach_program(pin_directory) : Result<>();
}

void ModuleHolds::unload(const Path& pin_directory) {
  for (const char* name : {kLinkName, kProgramName, kModuleMapName, kProcessMapName})
    unlink((pin_directory / name).c_str());
}

void ModuleHolds::remove_service(const Path& pin_directory, std::uint32_t service_id) {
  const Result<ModuleHolds> holds = open(pin_directory, service_id);
  if (!holds) return;
  std::ignore = holds->set_modules({});
  const ProcessIds ids = holds->list_processes();
  for (const int process_id : ids.held) {
    const bool is_same_process = holds->read_start_time(process_id) == read_start_ticks(process_id);
    if (holds->take_hold(process_id) && is_same_process) signal_process(process_id, SIGCONT);
  }
  for (const int process_id : ids.marked) holds->unmark_process(process_id);
}

bool ModuleHolds::has_processes(const Path& pin_directory, std::uint32_t service_id) {
  const Result<ModuleHolds> holds = open(pin_directory, service_id);
  const ProcessIds ids = holds ? holds->list_processes() : ProcessIds();
  return !ids.held.empty() || !ids.marked.empty();
}

Result<ModuleHolds> ModuleHolds::open(const Path& pin_directory, std::uint32_t service_id) {
  TOCSIN_ASSIGN_OR_RETURN(held_modules, open_pin(pin_directory / kModuleMapName));
  TOCSIN_ASSIGN_OR_RETURN(held_processes, open_pin(pin_directory / kProcessMapName));
  ModuleHolds holds;
  holds.pin_directory_ = pin_directory;
  holds.service_id_ = service_id;
  holds.held_modules_ = std::move(held_modules);
  holds.held_processes_ = std::move(held_processes);
  return holds;
}

Result<> ModuleHolds::set_modules(const std::vector<HeldModule>& modules) const {
  if (modules.empty()) {
    if (bpf_map_delete_elem(held_modules_.get(), &service_id_) != 0) return {};
    TOCSIN_ASSIGN_OR_RETURN(lock, lock_directory(pin_directory_));
    std::uint32_t other_service_id = 0;
    if (bpf_map_get_next_key(held_modules_.get(), nullptr, &other_service_id) == -ENOENT)
      unlink((pin_directory_ / kLinkName).c_str());
    return {};
  }
  if (modules.size() > kMaxHeldModuleCount) {
    return make_error("module_count={} exceeds max_module_count={}", modules.size(),
                      int{kMaxHeldModuleCount});
  }
  HeldModuleTable table{static_cast<std::uint32_t>(getpid())};
  for (const auto& [name, size_bytes, needs_tracer] : modules)
    table.entries[table.entry_count++] = {hash_module_name(name.c_str()), size_bytes, needs_tracer};
  if (bpf_map_update_elem(held_modules_.get(), &service_id_, &table, BPF_ANY) != 0)
    return make_system_error("cannot set the held modules of service_id={}", service_id_);
  // With many services, a preempted holder of the exclusive lock would delay all their filters.
  if (const auto lock = lock_directory(pin_directory_, LOCK_SH);
      lock && is_attached(pin_directory_))
    return {};
  TOCSIN_ASSIGN_OR_RETURN(lock, lock_directory(pin_directory_));
  return is_attached(pin_directory_) ? Result<>() : attach_program(pin_directory_);
}

// The map has the entries of all services, so a system call for each would grow with their number.
ModuleHolds::ProcessIds ModuleHolds::list_processes() const {
  ProcessIds ids;
  std::array<HeldProcess, kBatchEntryCount> keys;
  std::array<std::uint64_t, kBatchEntryCount> values;
  std::uint32_t bucket_index = 0;
  for (int result = 0; result == 0;) {
    std::uint32_t count = keys.size();
    result = bpf_map_lookup_batch(held_processes_.get(), &bucket_index, &bucket_index, keys.data(),
                                  values.data(), &count, nullptr);
    // linux/bpf.h: the last batch is returned with ENOENT.
    if (result != 0 && result != -ENOENT) break;
    for (const HeldProcess& key : std::span(keys).first(count)) {
      if (key.service_id != service_id_) continue;
      ((key.process_id & kTracedProcessFlag) != 0 ? ids.marked : ids.held)
          .insert(static_cast<int>(key.process_id & ~kTracedProcessFlag));
    }
  }
  return ids;
}

std::optional<std::uint64_t> ModuleHolds::read_start_time(int process_id) const {
  const HeldProcess key{service_id_, static_cast<std::uint32_t>(process_id)};
  std::uint64_t start_time = 0;
  if (bpf_map_lookup_elem(held_processes_.get(), &key, &start_time) != 0) return std::nullopt;
  return start_time;
}

bool ModuleHolds::has_hold(int process_id) const { return read_start_time(process_id).has_value(); }

bool ModuleHolds::mark_process(int process_id) const {
  const HeldProcess key{service_id_, static_cast<std::uint32_t>(process_id | kTracedProcessFlag)};
  const std::uint64_t value = 0;
  return bpf_map_update_elem(held_processes_.get(), &key, &value, BPF_NOEXIST) != -EEXIST;
}

void ModuleHolds::unmark_process(int process_id) const {
  take_hold(process_id | kTracedProcessFlag);
}

bool ModuleHolds::take_hold(int process_id) const {
  const HeldProcess key{service_id_, static_cast<std::uint32_t>(process_id)};
  return bpf_map_delete_elem(held_processes_.get(), &key) == 0;
}

}  // namespace tocsin
