#include "sandbox/linux/spec/spec_discovery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>

#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "sandbox/linux/spec/start_probe.h"
#include "sandbox/linux/spec/tls_substitution.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::int64_t kStartTimeResolutionNs = 20'000'000;
constexpr Duration kInitialStallTimeout = std::chrono::seconds(1);
constexpr int kMaxStartCount = 32;
constexpr std::size_t kMaxCandidateCount = 2048;

bool is_host_directory(const Path& path) { return S_ISDIR(read_file_metadata(path).mode); }

bool has_same_content(int first, int second) {
  return read_file_metadata(first).size_bytes == read_file_metadata(second).size_bytes &&
         read_open_file(first).value_or("") == read_open_file(second).value_or("");
}

// Two specs with equal results look the same to a replica.
auto list_entries(const ReplicaSpec& spec) {
  std::set<std::string> file_paths;
  for (const auto& [path, file] : spec.files) file_paths.insert(path);
  return std::tuple(file_paths, spec.symlinks, spec.scratch_directories, spec.directory_modes,
                    spec.runtime_directories, spec.hidden_paths);
}

class SpecDiscovery {
 public:
  SpecDiscovery(const ReplicaSpec& spec, std::vector<std::string> private_paths,
                std::int64_t start_time_ns)
      : builder_(spec, std::move(private_paths)), start_time_ns_(start_time_ns) {
    builder_.set_installation_time(start_time_ns);
    for (const auto& [path, file] : spec.files) {
      if (file.role == FileRole::Code && file.descriptor) running_files_[path] = file;
    }
  }

  Result<ReplicaSpec> discover_spec(bool selects_listeners) {
    TOCSIN_RETURN_IF_ERROR(add_running_code());
    TOCSIN_RETURN_IF_ERROR(builder_.add_configured_paths());
    ProbedStart start;
    ReplicaSpec trial_spec = make_trial_spec();
    Duration stall_timeout = kInitialStallTimeout;
    for (int start_count = 0; start_count < kMaxStartCount; ++start_count) {
      TOCSIN_ASSIGN_OR_RETURN(next_start, probe_replica_start(trial_spec, stall_timeout));
      start = std::move(next_start);
      created_paths_.clear();
      for (const PathAccess& access : start.accesses) add_access(access);
      const ReplicaSpec previous_spec = std::exchange(trial_spec, make_trial_spec());
      if (list_entries(trial_spec) != list_entries(previous_spec)) continue;
      // A start that lacks no file may merely be slow.
      const Duration full_timeout = trial_spec.settings.limits.startup_timeout;
      if (!start.has_stalled || std::exchange(stall_timeout, full_timeout) >= full_timeout) break;
    }
    // A library that the live start wrote within its first clock tick seems to be installed.
    std::set<std::string> copy_paths;
    for (FileDescriptor& library : start.extracted_libraries) {
      for (const auto& [path, file] : running_files_) {
        if (read_creation_time_ns(fmt::format("/proc/self/fd/{}", file.descriptor->get())) >
                start_time_ns_ - kStartTimeResolutionNs &&
            has_same_content(file.descriptor->get(), library.get()))
          copy_paths.insert(path);
      }
      TOCSIN_RETURN_IF_ERROR(builder_.add_extracted_library(std::move(library)));
    }
    for (const ReplicaGap& gap : start.gaps) builder_.add_start_gap(gap);
    ReplicaSpec spec = finish_spec(builder_);
    for (const std::string& path : copy_paths) spec.files.erase(path);
    if (const auto& listeners = start.open_listeners; selects_listeners && !listeners.empty()) {
      spec.protocol = listeners.front().protocol;
      spec.port = listeners.front().port;
      spec.settings.extra_listeners = {listeners.begin() + 1, listeners.end()};
    }
    return spec;
  }

 private:
  // This saves the first starts, which would only find the loader's files.
  Result<> add_running_code() {
    const ReplicaSpec& spec = builder_.get_spec();
    for (const auto& [path, file] : running_files_) {
      FileDescriptor duplicate(fcntl(file.descriptor->get(), F_DUPFD_CLOEXEC, 0));
      TOCSIN_RETURN_IF_ERROR(path == spec.program
                                 ? builder_.add_program(path, std::move(duplicate))
                                 : builder_.add_library(path, std::move(duplicate)));
      for (const Path& alias : list_library_aliases(path)) builder_.add_symlinks(alias);
    }
    builder_.add_symlinks("/lib");
    if (spec.arguments.front().starts_with('/')) builder_.add_symlinks(spec.arguments.front());
    std::ignore = builder_.add_file("/etc/ld.so.cache", FileRole::Support);
    return {};
  }

  // Restores the running code, which an upgrade may have replaced on disk.
  [[nodiscard]] ReplicaSpec finish_spec(const ReplicaSpecBuilder& builder) const {
    ReplicaSpec spec = builder.get_spec();
    for (const auto& [path, file] : running_files_) {
      spec.symlinks.erase(path);
      spec.files[path] = file;
      if (is_libc_plugin(path)) spec.files[path].role = FileRole::Support;
      for (const Path& alias : list_library_aliases(path)) {
        std::error_code error;
        const Path successor = filesystem::canonical(alias, error);
        if (!spec.symlinks.contains(alias) || running_files_.contains(successor)) continue;
        spec.files.erase(successor);
        spec.symlinks[alias] = Path(path).filename();
      }
    }
    return substitute_tls_files(std::move(spec));
  }

  // A start opens only what it has seen in a directory or with stat. Such candidates are offered to
  // it, and become part of the result only once it opens them.
  [[nodiscard]] ReplicaSpec make_trial_spec() const {
    ReplicaSpecBuilder trial = builder_;
    std::deque<Path> paths(candidates_.begin(), candidates_.end());
    for (std::size_t count = 0; !paths.empty() && count < kMaxCandidateCount; ++count) {
      const Path path = std::move(paths.front());
      paths.pop_front();
      if (auto file = open_regular_file(path)) add_file(trial, path, std::move(*file));
      if (!is_host_directory(path) || path.parent_path() == "/" ||
          trial.add_runtime_directory(path / "."))
        continue;
      trial.add_empty_directory(path);
      std::error_code error;
      for (filesystem::directory_iterator entry(path, error), end;
           !error && entry != end && paths.size() < kMaxCandidateCount; entry.increment(error)) {
        paths.push_back(*entry);
      }
    }
    return finish_spec(trial);
  }

  void add_access(const PathAccess& access) {
    using enum AccessKind;
    const auto& [path, kind, error_number, is_path_only] = access;
    if (is_within_any_directory(path.lexically_normal().native(), created_paths_)) return;
    const bool is_creation =
        kind == Bind || kind == MakeDirectory || kind == Update || kind == Truncate;
    if (is_creation && error_number == 0) {
      created_paths_.insert(path.lexically_normal());
    } else if (read_file_metadata(is_creation ? path.parent_path() : path).mode == 0) {
      builder_.add_absent_path(path);
    } else if (kind == Update || kind == Truncate) {
      builder_.add_written_file(path, /*keeps_content=*/kind == Update);
    } else if (kind == EnterDirectory || (kind == MakeDirectory && is_installed_directory(path))) {
      builder_.add_scratch_directory(path);
    } else if (is_creation) {
      builder_.add_scratch_directory(path.parent_path());
    } else if (kind == Lookup && !is_host_directory(path)) {
      if (error_number != 0) candidates_.insert(path);
    } else if (auto file = open_regular_file(path)) {
      add_opened_file(access, std::move(*file));
    } else {
      builder_.add_empty_directory(path);
      if (kind == Read && !is_path_only && !is_shared_directory(path)) candidates_.insert(path);
    }
  }

  void add_opened_file(const PathAccess& access, FileDescriptor file) {
    if (access.kind == AccessKind::Execute && is_installed(file) && is_executable(file)) {
      std::ignore = builder_.add_file_with_dependencies(access.path);
    } else {
      add_file(builder_, access.path, std::move(file));
    }
  }

  // A file that does not fit is left out, and the replica's error then names it.
  void add_file(ReplicaSpecBuilder& builder, const Path& path, FileDescriptor file) const {
    if (is_installed(file) && is_shared_library(file.get())) {
      std::ignore = builder.add_library(path, std::move(file));
    } else if (is_own_configuration(read_descriptor_path(file.get()))) {
      std::ignore = builder.add_open_file(path, std::move(file), FileRole::Configuration);
    } else {
      std::ignore = builder.add_read_file(path, std::move(file));
    }
  }

  [[nodiscard]] bool is_installed(const FileDescriptor& file) const {
    return builder_.is_installed(file.get());
  }

  [[nodiscard]] static bool is_executable(const FileDescriptor& file) {
    return is_elf_file(file.get()) || read_open_file(file.get(), 0, 2) == "#!";
  }

  // The live service has created any other, and a replica's mkdir may have to succeed too.
  [[nodiscard]] bool is_installed_directory(const Path& path) const {
    return is_host_directory(path) &&
           (path.parent_path() == "/" || read_creation_time_ns(path) < start_time_ns_);
  }

  [[nodiscard]] bool is_shared_directory(const Path& path) const {
    return is_within_any_directory(path.native(), builder_.get_spec().runtime_directories);
  }

  // The other files of /etc, such as those of libc and OpenSSL, differ between hosts with one
  // build.
  [[nodiscard]] bool is_own_configuration(const Path& path) const {
    const ReplicaSpec& spec = builder_.get_spec();
    if (spec.hidden_paths.contains(path) || find_runtime_directory(spec, path)) return false;
    if (!is_within_directory(path.native(), "/etc"))
      return is_script_or_configuration(path) && !is_data_argument(spec, path);
    const std::string package_name = std::next(path.begin(), 2)->stem();
    const std::string program_name = Path(spec.program).filename();
    return (program_name.starts_with(package_name) || package_name.starts_with(program_name)) &&
           (is_script_or_configuration(path) ||
            is_world_readable(path, read_file_metadata(path).mode));
  }

  ReplicaSpecBuilder builder_;
  std::int64_t start_time_ns_;
  std::map<std::string, ReplicaFile> running_files_;
  std::set<Path> candidates_;
  std::set<std::string> created_paths_;  // By the latest start.
};

}  // namespace

Result<ReplicaSpec> discover_replica_spec(const ReplicaSpec& spec,
                                          const DiscoveryOptions& options) {
  if (spec.arguments.empty()) return make_error("the command of program={} is empty", spec.program);
  return SpecDiscovery(spec, options.private_paths, options.start_time_ns)
      .discover_spec(options.selects_listeners);
}

}  // namespace tocsin
