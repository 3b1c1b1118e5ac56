#include "supervisor/linux/build_recorder.h"

#include <span>
#include <thread>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/start_gaps.h"
#include "sandbox/linux/spec/tls_substitution.h"

namespace tocsin {
namespace {

Result<FileDescriptor> reopen_descriptor(int task_id, int descriptor) {
  return open_regular_file(fmt::format("/proc/{}/fd/{}", task_id, descriptor));
}

bool is_outdated(const ReplicaFile& file, int current_descriptor) {
  if (file.role == FileRole::Seed) return false;
  return file.descriptor ||
         read_open_file(current_descriptor, 0, file.content.size() + 1) != file.content;
}

}  // namespace

BuildRecorder::BuildRecorder(ReplicaSpec spec, std::vector<std::string> private_paths,
                             const std::set<std::string>& late_libraries,
                             std::optional<std::int64_t> installation_time_ns)
    : builder_(std::move(spec), std::move(private_paths)) {
  installation_time_ns ? builder_.set_installation_time(*installation_time_ns)
                       : accept_installed_files();
  builder_.set_deployment_time(builder_.get_installation_time());
  keep_first_error(builder_.add_configured_paths());
  builder_.add_scratch_directory(builder_.get_spec().working_directory);
  for (const std::string& path : late_libraries) {
    if (auto file = open_regular_file(path)) add_library(path, std::move(*file), false);
  }
}

void BuildRecorder::accept_installed_files() {
  const std::int64_t time_ns = get_unix_time_ns();
  builder_.set_installation_time(time_ns);
  // Files get the time of the latest clock tick, so the next one separates earlier from later ones.
  constexpr int kMaxSleepCount = 40;  // Two ticks at 100 Hz. The wall clock can also step back.
  timespec tick{};
  for (int count = 0;
       count < kMaxSleepCount && clock_gettime(CLOCK_REALTIME_COARSE, &tick) == 0 &&
       std::chrono::seconds(tick.tv_sec) + Duration(tick.tv_nsec) < Duration(time_ns);
       ++count) {
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
}

void BuildRecorder::apply_settings(const ReplicaSettings& settings) {
  first_error_.clear();
  keep_first_error(builder_.apply_settings(settings));
}

void BuildRecorder::keep_first_error(const Result<>& result) {
  if (!result && first_error_.empty()) first_error_ = result.error().message;
}

ReplicaSpec BuildRecorder::get_spec() const {
  ReplicaSpec spec = substitute_tls_files(builder_.get_spec(), &tls_keys_);
  spec.setup_error = first_error_;
  if (spec.settings.skips_wrappers && !server_launch_.program.empty()) {
    spec.program = server_launch_.program;
    spec.arguments = server_launch_.arguments;
    spec.environment = server_launch_.environment;
    // A wrapper may have cleared the environment.
    if (has_literal_command(builder_.get_spec()) && !has_literal_command(spec))
      spec.environment.emplace_back(kLiteralCommandVariable);
    spec.working_directory = server_launch_.working_directory;
    spec.user_id = server_launch_.user_id;
    spec.group_id = server_launch_.group_id;
  }
  remove_descriptor_variables(spec.environment);  // A replica inherits no descriptors.
  return spec;
}

void BuildRecorder::record_exec_call(int task_id, const ObservedExec& call) {
  const Path program = make_absolute(task_id, call.path);
  const auto file = open_regular_file(program);
  if (!file || is_kernel_path(program)) return;
  builder_.add_symlinks(program);
  if (!is_elf_file(file->get())) keep_first_error(builder_.add_file_with_dependencies(program));
}

void BuildRecorder::record_executable(int task_id) {
  keep_first_error(
      open_regular_file(fmt::format("/proc/{}/exe", task_id)).and_then([&](FileDescriptor file) {
        return builder_.add_program(read_task_link(task_id, "exe"), std::move(file));
      }));
}

void BuildRecorder::record_launch(int task_id) {
  launches_by_task_[task_id] = std::make_shared<const Launch>(
      Launch{read_task_link(task_id, "exe"), read_task_strings(task_id, "cmdline"),
             read_task_strings(task_id, "environ"), read_task_link(task_id, "cwd"),
             static_cast<std::uint32_t>(read_status_number(task_id, "Uid")),
             static_cast<std::uint32_t>(read_status_number(task_id, "Gid"))});
  builder_.forget_created_paths();  // Replicas may start here.
  record_executable(task_id);
}

void BuildRecorder::record_task_creation(int parent_id, int task_id) {
  // The new task's own execve may have been reported first.
  auto& launch = launches_by_task_[task_id];
  if (!launch) launch = launches_by_task_[parent_id];
}

void BuildRecorder::record_listener(int task_id) {
  server_executable_ = read_task_link(task_id, "exe");
  const auto launch = std::exchange(launches_by_task_, {})[task_id];
  if (launch) server_launch_ = *launch;
}

// A file name alone proves nothing: any process of the service can choose it. The arguments matter
// too, because an interpreter may be running another script.
bool BuildRecorder::is_server_start(const Path& executable, const ExecCall& call) const {
  const bool has_same_name = executable.filename() == Path(server_executable_).filename();
  const bool is_called_by_server = call.calling_executable == server_executable_;
  if (call.is_by_server) return has_same_name || is_called_by_server;
  const auto arguments =
      std::span(server_launch_.arguments).subspan(server_launch_.arguments.empty() ? 0 : 1);
  const bool repeats_arguments = std::ranges::all_of(arguments, [&](const std::string& argument) {
    return std::ranges::find(call.arguments, argument) != call.arguments.end();
  });
  if (!repeats_arguments) return false;
  if (executable == server_executable_) return true;
  return is_called_by_server && (call.path == builder_.get_spec().program ||
                                 (!arguments.empty() && (has_same_name || call.is_by_orphan)));
}

bool BuildRecorder::runs_recorded_executable(int task_id) const {
  return builder_.has_file_version(read_task_link(task_id, "exe"),
                                   read_file_metadata(fmt::format("/proc/{}/exe", task_id)));
}

bool BuildRecorder::record_late_exec(int task_id, const ExecCall& call) {
  const Path executable = read_task_link(task_id, "exe");
  if (is_server_start(executable, call)) return record_server_start(task_id);
  // A helper's libraries stay as they are, because the server may still run the old ones.
  if (runs_recorded_executable(task_id) || executable == server_executable_ ||
      !builder_.get_spec().files.contains(executable)) {
    return false;
  }
  keep_first_error(builder_.add_file(executable, FileRole::Code));
  return true;
}

bool BuildRecorder::record_server_start(int task_id) {
  const Path executable = read_task_link(task_id, "exe");
  const bool is_new = !runs_recorded_executable(task_id);
  const bool is_successor = !builder_.get_spec().files.contains(executable);
  const Result<bool> has_changed = builder_.refresh_files();
  if (!has_changed) keep_first_error(forward_error(has_changed));
  if (is_new || has_changed.value_or(true)) {
    accept_installed_files();
    builder_.set_deployment_time(builder_.get_installation_time());
  }
  if (!is_new) return has_changed.value_or(true);
  record_executable(task_id);
  if (is_successor)
    builder_.redirect_file(std::exchange(server_executable_, executable), executable);
  return true;
}

bool BuildRecorder::record_successor(int task_id) {
  if (read_task_link(task_id, "exe").empty() || runs_recorded_executable(task_id)) return false;
  record_server_start(task_id);
  for (const MemoryMapping& mapping : read_memory_mappings(task_id)) {
    if (!mapping.is_executable || has_library(builder_.get_spec(), mapping.path)) continue;
    if (auto file = open_regular_file(mapping.path);
        file && is_elf_file(file->get()) && builder_.is_installed(file->get()))
      add_library(mapping.path, std::move(*file), /*is_starting=*/false);
  }
  return true;
}

bool BuildRecorder::has_outdated_build_file() const {
  return std::ranges::any_of(builder_.get_spec().files, [this](const auto& entry) {
    const auto& [path, file] = entry;
    return (file.role == FileRole::Code || file.role == FileRole::Configuration) &&
           !builder_.has_file_version(path, read_file_metadata(path));
  });
}

void BuildRecorder::record_startup_syscall(int task_id, const Registers& registers) {
  using enum AccessKind;
  if (const auto gap = read_start_gap(builder_.get_spec(), task_id, registers))
    builder_.add_start_gap(*gap);
  const std::optional<PathAccess> access = read_path_access(task_id, registers);
  if (!access) return;
  if (access->error_number != 0 &&
      !(access->kind == MakeDirectory && access->error_number == EEXIST))
    return builder_.add_absent_path(access->path);
  // A package may link to a file in /etc that the start only examines, as Python does with the
  // source of a compiled module.
  if (access->kind == Lookup && find_runtime_directory(builder_.get_spec(), access->path)) {
    if (auto file = open_regular_file(access->path);
        file && is_public_system_file(access->path, file->get()))
      std::ignore = builder_.add_open_file(access->path, std::move(*file), FileRole::Support);
  }
  const int descriptor = access->kind == Read ? static_cast<int>(registers.rax) : -1;
  keep_first_error(builder_.add_access(*access, reopen_descriptor(task_id, descriptor)));
}

bool BuildRecorder::record_reload_syscall(int task_id, const Registers& registers) {
  const auto descriptor = static_cast<int>(registers.rax);
  if (descriptor < 0 || get_access_kind(registers) != AccessKind::Read) return false;
  const Path path = read_path_argument(task_id, registers).value_or(Path());
  auto file = reopen_descriptor(task_id, descriptor);
  if (!file) return builder_.remove_deleted_entries(path);  // It may be a directory.
  if (is_elf_file(file->get())) return false;
  const ReplicaSpec& spec = builder_.get_spec();
  const auto known = spec.files.find(read_descriptor_path(file->get()));
  const bool is_known = known != spec.files.end();
  if (is_known && !is_outdated(known->second, file->get())) {
    // A new symlink can enable a file, as in Debian's sites-enabled.
    const auto previous_symlinks = spec.symlinks;
    builder_.add_symlinks(path);
    return spec.symlinks != previous_symlinks;
  }
  const bool is_listed =
      is_within_any_directory(path.lexically_normal().native(), spec.settings.files);
  if (!is_known && !is_listed && !is_public_system_file(path, file->get())) return false;
  const FileRole unlisted_role = is_known ? known->second.role : FileRole::Support;
  keep_first_error(builder_.replace_file(path, std::move(*file),
                                         is_listed ? FileRole::Configuration : unlisted_role));
  return true;
}

bool BuildRecorder::record_library(int task_id, int descriptor, bool is_starting) {
  const auto& files = builder_.get_spec().files;
  // Programs that the running service executes are not part of its build.
  const std::string executable =
      is_starting
          ? ""
          : builder_.find_file_path(read_task_link(task_id, "exe"),
                                    read_file_metadata(fmt::format("/proc/{}/exe", task_id)));
  if (!is_starting && !files.contains(executable)) return false;
  auto file = reopen_descriptor(task_id, descriptor);
  if (!file || !is_elf_file(file->get())) return false;
  const std::string path = read_descriptor_path(file->get());
  if (path.starts_with("/memfd:")) return false;
  if (!is_starting && has_library(builder_.get_spec(), path) &&
      (executable != server_executable_ || is_libc_plugin(path) ||
       builder_.has_file_version(path, read_file_metadata(file->get())))) {
    return false;
  }
  // A new version at a path of the build is an update.
  if (!files.contains(path) &&
      !(is_starting ? builder_.is_installed(file->get()) : builder_.is_deployed(file->get()))) {
    if (!is_complete_) keep_first_error(builder_.add_extracted_library(std::move(*file)));
    return false;
  }
  add_library(path, std::move(*file), is_starting);
  return true;
}

void BuildRecorder::add_library(const Path& path, FileDescriptor file, bool is_starting) {
  const Result<> added = builder_.add_library(path, std::move(file));
  keep_first_error(added);
  if (is_starting || !added) return;
  late_libraries_.insert(path);
  for (const Path& alias : list_library_aliases(path)) builder_.add_symlinks(alias);
}

}  // namespace tocsin
