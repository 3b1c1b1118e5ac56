#include "observer/linux/build_tracker.h"

#include <sys/stat.h>

#include <fstream>

#include "observer/linux/service_root.h"
#include "platform/clock.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr Duration kFileTimeResolution = std::chrono::milliseconds(10);
// A start opens its ports one by one, and a session may open one briefly.
constexpr Duration kPortSettlingTime = std::chrono::seconds(1);
// A start script may write the configuration before it runs the server.
constexpr Duration kStartScriptTime = std::chrono::seconds(1);
// The new workers of a reload import their scripts some time after its signal.
constexpr Duration kMaxReloadDuration = std::chrono::seconds(20);
constexpr Duration kRetryInterval = std::chrono::seconds(10);

auto get_port(const BackendRoute& route) { return std::pair(route.protocol, route.backend.port); }

bool has_same_ports(const std::vector<BackendRoute>& first,
                    const std::vector<BackendRoute>& second) {
  return std::ranges::equal(first, second, {}, get_port, get_port);
}

// A new file in a directory of /etc may be one that the configuration includes. Of any other
// directory only the identity counts.
FileMetadata read_version(const Path& root, const std::string& path) {
  const FileMetadata metadata = read_file_metadata(root / Path(path).relative_path());
  if (!S_ISDIR(metadata.mode) || path.starts_with("/etc/")) return metadata;
  return {metadata.device, metadata.inode};
}

// The paths whose change on disk gives the next start another spec.
std::set<std::string> list_source_paths(const ReplicaSpec& spec) {
  std::set<std::string> paths;
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) paths.insert(path);
  }
  for (const auto& [path, target] : spec.symlinks) paths.insert(path);
  for (const auto& [path, mode] : spec.directory_modes) {
    if (!is_within_any_directory(path, spec.scratch_directories) && path.starts_with("/etc/"))
      paths.insert(path);
  }
  return paths;
}

// Of the process's network namespace, except loopback. See proc_pid_net(5).
std::set<std::string> list_interface_names(int process_id) {
  std::set<std::string> names;
  std::ifstream table(fmt::format("/proc/{}/net/dev", process_id));
  for (std::string line; std::getline(table, line);) {
    const std::size_t begin = line.find_first_not_of(' ');
    if (const std::size_t end = line.find(':'); end != std::string::npos)
      names.insert(line.substr(begin, end - begin));
  }
  names.erase("lo");
  return names;
}

}  // namespace

void BuildTracker::set_settings(const SupervisorSettings& settings) {
  if (settings.replica.files != settings_.replica.files) kept_files_.clear();
  has_new_settings_ |= settings.replica != settings_.replica ||
                       settings.private_paths != settings_.private_paths ||
                       !settings.replica.seed_data.empty();
  settings_ = settings;
}

void BuildTracker::accept_installed_files() { installation_time_ns_ = get_unix_time_ns(); }

void BuildTracker::update_reads(int server_id) {
  if (!std::exchange(has_pending_reads_, recording_.has_value())) reads_.clear_reads();
  std::set<std::string> directories;
  for (const auto& [path, file] : kept_files_) {
    if (file.role == FileRole::Configuration) directories.insert(Path(path).parent_path());
  }
  reads_.update(root_, directories, server_id);
}

std::set<std::string> BuildTracker::list_read_paths(Cause cause) const {
  std::set<std::string> paths;
  if (cause == Cause::Scan && !reads_.has_any_read()) return paths;
  const bool has_signal = cause == Cause::Reload;
  const auto may_have_read = [&](const std::string& path) {
    // An interpreter also opens a script to print a traceback, so only a reload's opens count.
    if (has_code_name(path) || kept_files_.at(path).content.starts_with("#!")) {
      return reads_.has_read(path) ? get_current_time() < reload_deadline_
                                   : has_signal && !reads_.is_watched(path);
    }
    // A reload may use a kept descriptor, or leave the file to a child that ends at once. Without
    // a signal, what the service writes itself is its state, which must not change its build.
    return has_signal || (reads_.has_read(path) && !reads_.has_written(path));
  };
  bool has_configuration = false;
  bool is_reloading = false;
  for (const auto& [path, file] : kept_files_) {
    has_configuration |= file.role == FileRole::Configuration;
    is_reloading |= file.role == FileRole::Configuration && may_have_read(path);
  }
  is_reloading =
      has_signal ? is_reloading || !has_configuration : is_reloading && !reads_.has_any_write();
  const auto is_read = [&](const std::string& path) {
    const auto file = kept_files_.find(path);
    // Nothing shows whether it has followed a symlink, listed a directory or missed a file.
    if (file == kept_files_.end())
      return is_reloading || (has_signal && build_ && build_->spec.symlinks.contains(path));
    // A reload loads no code again.
    return file->second.role != FileRole::Code &&
           (may_have_read(path) ||
            (is_reloading && !has_code_name(path) && read_version(root_, path).mode == 0));
  };
  for (const auto& [path, version] : disk_versions_) {
    if (cause > Cause::Reload || is_read(path)) paths.insert(path);
  }
  return paths;
}

void BuildTracker::forget_files(Change change, Cause cause,
                                const std::set<std::string>& read_paths) {
  if (change == Change::None) return;
  std::erase_if(kept_files_, [&](const auto& entry) {
    const auto& [path, file] = entry;
    if (change == Change::SupportFile && file.role != FileRole::Support) return false;
    if (cause > Cause::Reload) return true;
    const auto version = disk_versions_.find(path);
    return file.role != FileRole::Code &&
           (read_paths.contains(path) || version == disk_versions_.end() ||
            version->second == read_version(root_, path));
  });
}

// Such a file is a substitute for the version that the server may have read.
void BuildTracker::mark_uncertain_files(ReplicaSpec& spec) {
  const std::optional<std::int64_t> start_time_ns = std::exchange(unobserved_start_time_ns_, {});
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Configuration) continue;
    if (start_time_ns && !is_within_any_directory(path, spec.settings.files) &&
        read_version(root_, path).change_time_ns > *start_time_ns + kStartScriptTime.count())
      uncertain_paths_.insert(path);
    if (uncertain_paths_.contains(path)) spec.substituted_paths.insert(path);
  }
}

BuildTracker::Change BuildTracker::find_change(const Launch& launch,
                                               const std::set<std::string>& read_paths) const {
  const auto get_options = [](const Launch& value) {
    return std::span(value.command.arguments).subspan(1);
  };
  if (!launch_ || launch_->command.program != launch.command.program ||
      !std::ranges::equal(get_options(*launch_), get_options(launch))) {
    return Change::Build;
  }
  Change change = Change::None;
  for (const std::string& path : read_paths) {
    const FileMetadata current_version = read_version(root_, path);
    if (current_version == disk_versions_.at(path)) continue;
    const auto file = kept_files_.find(path);
    const FileRole role = file != kept_files_.end() ? file->second.role : FileRole::Configuration;
    const bool may_be_client_data = current_version.change_time_ns >= installation_time_ns_ &&
                                    build_ && may_hold_data(build_->spec, path);
    if (may_be_client_data) continue;
    change = std::max(change, role == FileRole::Support ? Change::SupportFile : Change::Build);
  }
  return change;
}

bool BuildTracker::have_ports_changed(const ServerSnapshot& server) {
  const TimePoint time = get_current_time();
  if (!has_same_ports(std::exchange(scanned_listeners_, server.listeners), server.listeners))
    port_change_time_ = time;
  if (has_same_ports(listeners_, server.listeners)) return false;
  const bool have_ports_settled = time - port_change_time_ >= kPortSettlingTime;
  if (!recording_) return have_ports_settled;
  // During a reload the old workers still have a port that the new configuration lacks. The
  // recording would wait for it until startup_timeout.
  const bool has_closed_port = std::ranges::any_of(listeners_, [&](const BackendRoute& route) {
    return std::ranges::count(server.listeners, get_port(route), get_port) == 0;
  });
  return !build_ &&
         (time - server.start_time < kPortSettlingTime || (has_closed_port && have_ports_settled));
}

std::map<std::string, ReplicaFile> BuildTracker::open_new_code(const ServerSnapshot& server) {
  std::map<std::string, ReplicaFile> files;
  std::set<std::pair<std::uint64_t, std::uint64_t>> data_inodes;
  const Path prefix = find_root_prefix(server.process_id);
  for (const auto& [mapped_path, link] : server.mapped_code) {
    std::string path = remove_root_prefix(mapped_path, prefix);
    const FileMetadata metadata = read_file_metadata(link);
    // See read_executable_path.
    if (path == "/") {
      const Path executable = fmt::format("/proc/{}/exe", server.process_id);
      if (!metadata.is_same_file(read_file_metadata(executable))) continue;
      path = server.launch.command.program;
    }
    const auto is_mapped_file = [&](const auto& entry) {
      const ReplicaFile& file = entry.second;
      return file.descriptor && (file.role == FileRole::Code || is_libc_plugin(entry.first)) &&
             read_file_metadata(file.descriptor->get()).is_same_file(metadata);
    };
    const auto known = kept_files_.find(path);
    const bool is_known = known != kept_files_.end();  // Another version there is an update.
    if (is_known ? is_mapped_file(*known) : std::ranges::any_of(kept_files_, is_mapped_file))
      continue;
    auto file = open_regular_file(link);
    if (!file || !is_elf_file(file->get())) continue;
    if (is_known || path == server.launch.command.program ||
        (!data_inodes_.contains({metadata.device, metadata.inode}) &&
         is_installed_file(file->get(), server.launch.user_id, deployment_time_ns_))) {
      files[path] = {FileRole::Code, (metadata.mode & 0111) != 0,
                     std::make_shared<const FileDescriptor>(std::move(*file))};
    } else {
      data_inodes.emplace(metadata.device, metadata.inode);
    }
  }
  data_inodes_ = std::move(data_inodes);
  return files;
}

ReplicaSpec BuildTracker::describe_server(const ServerSnapshot& server) const {
  const Launch& launch = server.launch;
  ReplicaSpec spec{.program = launch.command.program,
                   .arguments = launch.command.arguments,
                   .environment = launch.command.environment,
                   .working_directory = launch.working_directory,
                   .protocol = server.listeners.front().protocol,
                   .port = server.listeners.front().backend.port,
                   .user_id = launch.user_id,
                   .group_id = launch.group_id,
                   .files = kept_files_,
                   .has_own_root = root_ != "/",
                   .activated_sockets = launch.activated_sockets,
                   .interface_names = list_interface_names(server.process_id),
                   .settings = settings_.replica};
  std::ranges::copy(server.listed_files, std::back_inserter(spec.settings.files));
  std::vector<PrivateListener>& extra_listeners = spec.settings.extra_listeners;
  extra_listeners.resize(server.listeners.size() - 1);
  for (std::size_t index = 0; index < extra_listeners.size(); ++index) {
    const BackendRoute& listener = server.listeners[index + 1];
    extra_listeners[index] = {listener.protocol, listener.backend.port,
                              extra_listeners[index].uses_tls};
  }
  return spec;
}

void BuildTracker::follow_server(const ServerSnapshot& server, Cause cause) {
  root_ = find_service_root(server.process_id);
  if (!recording_) cause = std::max(cause, std::exchange(deferred_cause_, Cause::Scan));
  const auto accept_files_of_start = [&] {
    installation_time_ns_ = get_unix_time_ns() - (get_current_time() - server.start_time).count();
    data_inodes_.clear();
  };
  if (cause == Cause::Start) accept_files_of_start();
  if (cause > Cause::Reload) unobserved_start_time_ns_.reset();
  if (!launch_ && server.start_time < creation_time_)
    unobserved_start_time_ns_ = installation_time_ns_;
  if (cause == Cause::Reload) reload_deadline_ = get_current_time() + kMaxReloadDuration;
  update_reads(server.process_id);
  const std::set<std::string> read_paths = list_read_paths(cause);
  const Change change = find_change(server.launch, read_paths);
  const bool has_certain_file = std::erase_if(uncertain_paths_, [&](const std::string& path) {
                                  return cause > Cause::Reload || read_paths.contains(path);
                                }) > 0;
  if (cause == Cause::RestartAfterCrash && change == Change::Build) accept_files_of_start();
  if (change == Change::Build) deployment_time_ns_ = installation_time_ns_;
  // A start may load plug-ins that are new since the last one.
  const bool has_new_code =
      cause == Cause::Start && std::ranges::any_of(server.mapped_code, [&](const auto& entry) {
        const auto file = open_regular_file(entry.second);
        return file && !kept_files_.contains(entry.first) &&
               !is_installed_file(file->get(), server.launch.user_id, deployment_time_ns_) &&
               is_installed_file(file->get(), server.launch.user_id, installation_time_ns_);
      });
  if (has_new_code) build_.reset();
  const bool is_outdated =
      have_ports_changed(server) || change != Change::None || has_new_settings_ || has_certain_file;
  // A recording runs to its end, so that a service that keeps crashing gets a build too.
  if (recording_ && !is_outdated) {
    deferred_cause_ = std::max(deferred_cause_, cause);
    return;
  }
  forget_files(change, cause, read_paths);
  std::map<std::string, ReplicaFile> new_code = open_new_code(server);
  const bool is_retry_due = build_ && !build_->spec.setup_error.empty() &&
                            (cause != Cause::Scan || get_current_time() >= retry_time_);
  // The C library loads its plug-ins on demand, and they are no part of a build.
  if (change == Change::Build ||
      !std::ranges::all_of(new_code, [](const auto& entry) { return is_libc_plugin(entry.first); }))
    build_.reset();
  if (build_ && !is_outdated && new_code.empty() && launch_ == server.launch && !is_retry_due)
    return;
  std::erase_if(disk_versions_,
                [&](const auto& entry) { return !kept_files_.contains(entry.first); });
  for (auto& [path, file] : new_code) {
    disk_versions_[path] = read_file_metadata(file.descriptor->get());
    kept_files_[path] = std::move(file);
  }
  launch_ = server.launch;
  listeners_ = server.listeners;
  has_new_settings_ = false;
  start_recording(describe_server(server), server);
}

void BuildTracker::start_recording(ReplicaSpec spec, const ServerSnapshot& server) {
  auto recorder = SpecRecorder::start(spec, {server.process_id,
                                             agent_identity_,
                                             {settings_.private_paths, installation_time_ns_,
                                              deployment_time_ns_, settings_.service_port == 0},
                                             server.identity});
  if (!recorder) spec.setup_error = recorder.error().message;
  recording_.emplace(
      Recording{std::move(spec), std::nullopt, get_unix_time_ns() - kFileTimeResolution.count()});
  if (!recorder) return finish_recording();
  recording_->recorder.emplace(std::move(*recorder));
}

int BuildTracker::get_descriptor() const {
  return recording_ && recording_->recorder ? recording_->recorder->get_descriptor() : -1;
}

void BuildTracker::finish_recording() {
  std::optional<Recording> recording = std::exchange(recording_, std::nullopt);
  if (!recording) return;
  ReplicaSpec spec = std::move(recording->spec);
  if (recording->recorder) {
    Result<ReplicaSpec> recorded = recording->recorder->receive_spec();
    if (recorded) spec = std::move(*recorded);
    if (!recorded) spec.setup_error = recorded.error().message;
  }
  retry_time_ = get_current_time() + kRetryInterval;
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) kept_files_[path] = file;
  }
  for (const std::string& path : list_source_paths(spec)) {
    // The recorder may have read an earlier version of a file that is newer than its start.
    const FileMetadata metadata = read_version(root_, path);
    disk_versions_.try_emplace(
        path, metadata.change_time_ns < recording->start_time_ns ? metadata : FileMetadata());
  }
  mark_uncertain_files(spec);
  auto build = std::make_shared<Build>();
  const std::vector<PrivateListener> replica_listeners = list_replica_listeners(spec);
  for (BackendRoute route : listeners_) {
    const auto replica_listener =
        std::ranges::find(replica_listeners, get_port(route), [](const PrivateListener& listener) {
          return std::pair(listener.protocol, listener.port);
        });
    const bool is_open = replica_listener != replica_listeners.end();
    route.uses_tls = is_open && replica_listener->uses_tls;
    if (is_open) build->listeners.push_back(route);
    if (!is_open)
      build->unprotected_ports.push_back(
          fmt::format("{} port={}", to_string(route.protocol), route.backend.port));
  }
  if (build->listeners.empty()) build->listeners = listeners_;
  build->build_id = hasher_.compute_build_id(spec);
  build->spec = std::move(spec);
  build_ = std::move(build);
}

}  // namespace tocsin
