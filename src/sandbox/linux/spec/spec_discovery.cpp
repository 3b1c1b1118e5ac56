#include "sandbox/linux/spec/spec_discovery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "sandbox/linux/confinement/notification_sink.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/database_schema.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/initial_state.h"
#include "sandbox/linux/spec/key_store_substitution.h"
#include "sandbox/linux/spec/key_substitution.h"
#include "sandbox/linux/spec/nearby_files.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "sandbox/linux/spec/start_probe.h"
#include "sandbox/linux/spec/tls_probe.h"
#include "sandbox/linux/spec/tls_substitution.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::int64_t kStartTimeResolutionNs = 20'000'000;
constexpr Duration kInitialStallTimeout = std::chrono::seconds(1);
constexpr int kMaxStartCount = 32;
constexpr std::size_t kMaxDatabaseCount = 16;

constexpr std::uint64_t kLargeScratchBytes = std::uint64_t{256} << 20;

enum class Provision : std::uint8_t { Absent, Empty, Content };

// What a replica gets for the data that its start reads.
struct StartData {
  Provision possible_configuration = Provision::Absent;  // See may_be_configuration.
  Provision other_data = Provision::Absent;
};

// After a start without any has failed, the first of these that works is chosen.
constexpr auto kStartDataFallbacks =
    std::to_array<StartData>({{Provision::Empty, Provision::Absent},
                              {Provision::Empty, Provision::Empty},
                              {Provision::Content, Provision::Absent},
                              {Provision::Content, Provision::Empty}});

bool has_same_content(int first, int second) {
  return read_file_metadata(first).size_bytes == read_file_metadata(second).size_bytes &&
         read_open_file(first).value_or("") == read_open_file(second).value_or("");
}

// Two results are equal if the call has the same outcome with both specs. `path` is canonical.
auto describe_entry(const ReplicaSpec& spec, const Path& path, AccessKind kind) {
  const auto is_child = [&](const auto& entry) { return Path(entry.first).parent_path() == path; };
  const bool is_shared = is_shared_path(spec, path);
  const bool is_listed =
      !is_shared && kind == AccessKind::Read && spec.directory_modes.contains(path);
  const bool is_written = kind != AccessKind::Read && kind != AccessKind::Lookup;
  return std::tuple(is_shared || spec.files.contains(path), spec.data_files.contains(path),
                    is_shared || spec.directory_modes.contains(path),
                    is_written && spec.directory_modes.contains(path.parent_path()),
                    is_written && is_within_any_directory(path.native(), spec.scratch_directories),
                    is_listed ? std::ranges::count_if(spec.files, is_child) : 0,
                    is_listed ? std::ranges::count_if(spec.symlinks, is_child) : 0);
}

// True if `start`, which had previous_spec, could take another course with `spec`.
bool may_differ(const ProbedStart& start, const ReplicaSpec& previous_spec,
                const ReplicaSpec& spec) {
  const bool has_new_symlink = spec.symlinks.size() > previous_spec.symlinks.size();
  // The kernel reads an interpreter without a call that shows its path.
  if (!start.is_ready && (has_new_symlink || spec.files.size() > previous_spec.files.size()))
    return true;
  return std::ranges::any_of(start.accesses, [&](const PathAccess& access) {
    std::error_code error;
    const Path path = filesystem::weakly_canonical(access.path, error);
    const unsigned mode = read_file_metadata(path).mode;
    if (access.error_number == ENOENT && has_new_symlink && path != access.path && S_ISREG(mode))
      return true;
    // Of the calls that have succeeded, only an open can have got other content.
    const bool is_open = access.kind == AccessKind::Read || access.kind == AccessKind::Update;
    const bool is_irrelevant = access.kind == AccessKind::Lookup && S_ISDIR(mode) &&
                               start.is_ready && is_common_directory(path);
    return (access.error_number == ENOENT || access.error_number == EROFS || is_open) &&
           !is_irrelevant &&
           describe_entry(spec, path, access.kind) !=
               describe_entry(previous_spec, path, access.kind);
  });
}

// JSON has no empty document.
Bytes make_empty_content(const Path& path) {
  if (is_sqlite_database(path)) return copy_sqlite_schema(path);
  if (path.extension() != ".json") return {};
  constexpr std::size_t kExaminedBytes = 64;
  const auto file = open_regular_file(path);
  const Bytes head = file ? read_open_file(file->get(), 0, kExaminedBytes).value_or("") : "";
  return head.find('[') < head.find('{') ? "[]" : "{}";
}

std::map<std::string, FileOwner> read_owners(const ReplicaSpec& spec) {
  std::map<std::string, FileOwner> owners;
  const auto add_owner = [&](Path path) {
    struct stat status {};
    for (; !owners.contains(path); path = path.parent_path()) {
      if (stat(path.c_str(), &status) == 0) owners[path] = {status.st_uid, status.st_gid};
      if (path == "/") break;
    }
  };
  for (const auto& [path, file] : spec.files) add_owner(path);
  for (const auto& [path, file] : spec.data_files) add_owner(path);
  for (const auto& [path, mode] : spec.directory_modes) add_owner(path);
  return owners;
}

// Returns those of spec.interface_names that the command or a copied file mentions.
std::set<std::string> list_named_interfaces(const ReplicaSpec& spec) {
  constexpr std::size_t kMaxInterfaceCount = 32;
  std::set<std::string> names;
  for (const std::string& name : spec.interface_names) {
    const auto has_name = [&](ByteView text) { return text.find(name) != ByteView::npos; };
    const auto has_name_in_file = [&](const auto& entry) { return has_name(entry.second.content); };
    if (names.size() < kMaxInterfaceCount && (std::ranges::any_of(spec.arguments, has_name) ||
                                              std::ranges::any_of(spec.environment, has_name) ||
                                              std::ranges::any_of(spec.files, has_name_in_file)))
      names.insert(name);
  }
  return names;
}

bool has_helper_program(const ReplicaSpec& spec) {
  constexpr int kMaxDepth = 2;
  for (const std::string& directory : spec.helper_paths) {
    std::error_code error;
    for (filesystem::recursive_directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      if (entry.depth() == kMaxDepth) entry.disable_recursion_pending();
      if ((read_file_metadata(*entry).mode & S_IXOTH) == 0 || has_library_name(*entry)) continue;
      if (const auto file = open_regular_file(*entry); file && is_elf_file(file->get()))
        return true;
    }
  }
  return false;
}

// The live service starts its helpers and warms its runtime up once, and a replica in each replay.
void raise_default_limits(ReplicaLimits& limits) {
  if (limits.replay_cpu_limit == ReplicaLimits().replay_cpu_limit)
    limits.replay_cpu_limit = std::chrono::seconds(5);
  if (limits.replay_timeout == ReplicaLimits().replay_timeout)
    limits.replay_timeout = std::chrono::seconds(15);
}

class SpecDiscovery {
 public:
  SpecDiscovery(const ReplicaSpec& spec, const DiscoveryOptions& options)
      : builder_(spec, options.private_paths),
        options_(options),
        is_activated_(!spec.activated_sockets.empty()) {
    builder_.set_installation_time(options.start_time_ns);
    builder_.set_deployment_time(options.deployment_time_ns);
    builder_.set_worker_root(options.worker_root);
    for (const auto& [path, file] : spec.files) {
      if (file.role == FileRole::Code && file.descriptor) running_files_[path] = file;
    }
  }

  Result<ReplicaSpec> discover_spec() {
    builder_.add_system_directories();
    TOCSIN_RETURN_IF_ERROR(add_running_code());
    builder_.add_standard_paths();
    TOCSIN_RETURN_IF_ERROR(builder_.add_argument_paths());
    TOCSIN_RETURN_IF_ERROR(
        options_.run_as_agent([this] { return builder_.add_paths_of_settings(); }));
    TOCSIN_ASSIGN_OR_RETURN(start, find_working_start());
    // A library that the live start wrote within its first clock tick seems to be installed.
    std::set<std::string> copy_paths;
    for (FileDescriptor& library : start.extracted_libraries) {
      for (const auto& [path, file] : running_files_) {
        if (read_creation_time_ns(fmt::format("/proc/self/fd/{}", file.descriptor->get())) >
                options_.start_time_ns - kStartTimeResolutionNs &&
            has_same_content(file.descriptor->get(), library.get()))
          copy_paths.insert(path);
      }
      TOCSIN_RETURN_IF_ERROR(builder_.add_extracted_library(std::move(library)));
    }
    for (const ReplicaGap& gap : start.gaps) builder_.add_start_gap(gap);
    // The gaps omit /etc and /usr, where a start that is not repeated would lack many files.
    for (const auto& [path, kind, error_number] : start.accesses) {
      if (error_number == ENOENT &&
          is_within_any_directory(path.native(), std::array{"/etc", "/usr"}) &&
          S_ISREG(read_file_metadata(path).mode) && !is_optional_file(path))
        builder_.add_start_gap({ResourceKind::File, path});
    }
    ReplicaSpec spec = make_spec(SpecPurpose::Result);
    for (const std::string& path : copy_paths) spec.files.erase(path);
    if (has_helper_program(spec)) raise_default_limits(spec.settings.limits);
    if (start.is_ready && !start.has_announced_readiness) {
      std::erase_if(spec.environment, [](const std::string& variable) {
        return has_notification_variable({variable});
      });
    }
    if (const auto& listeners = start.open_listeners;
        options_.selects_listeners && !listeners.empty()) {
      spec.protocol = listeners.front().protocol;
      spec.port = listeners.front().port;
      spec.settings.extra_listeners = {listeners.begin() + 1, listeners.end()};
    }
    // A start that has stalled may finish in time once its system calls are not observed.
    const bool can_start = start.is_ready || !start.open_listeners.empty() ||
                           (start.has_stalled && has_private_key(spec));
    return can_start ? mark_tls_listeners(std::move(spec)) : spec;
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

  Result<ProbedStart> find_working_start() {
    Result<ProbedStart> start = repeat_start();
    const auto has_failed = [&] {
      return start && !start->is_ready && start->open_listeners.empty();
    };
    if (has_failed() && !list_named_interfaces(builder_.get_spec()).empty()) {
      has_interfaces_ = true;
      start = repeat_start();
    }
    // It makes each start slower, so it is used only where it is needed.
    if (has_failed() && !start->has_stalled) {
      emulates_owners_ = true;
      start = repeat_start();
      if (!has_failed()) return start;
    }
    // A service that has stored its sockets with the manager may resume only with its state.
    if (has_failed() && std::exchange(is_activated_, false)) {
      start = repeat_start();
      is_activated_ = has_failed();
    }
    std::set<std::map<std::string, Provision>> tried_provisions = {list_provisions()};
    for (const StartData data : kStartDataFallbacks) {
      if (!has_failed()) break;
      start_data_ = data;
      if (tried_provisions.insert(list_provisions()).second) start = repeat_start();
    }
    if (has_failed()) start_data_ = {};
    // A start may fill a large log or cache.
    if (has_failed() && !start->has_stalled &&
        builder_.get_spec().settings.limits.max_scratch_bytes ==
            ReplicaLimits().max_scratch_bytes) {
      has_large_scratch_ = true;
      start = repeat_start();
      has_large_scratch_ = !has_failed();
    }
    if (std::exchange(emulates_owners_, false) && !has_failed()) {
      start = repeat_start();
      emulates_owners_ = has_failed();
      if (emulates_owners_) start = repeat_start();
    }
    return start;
  }

  // For the data files that the start reads, except the absent ones.
  [[nodiscard]] std::map<std::string, Provision> list_provisions() const {
    std::map<std::string, Provision> provisions;
    // A start may only test for a database, or open it for update.
    for (const Path& path : start_paths_) {
      std::error_code error;
      const Path database = filesystem::canonical(path, error);
      if (start_data_.other_data == Provision::Empty && is_sqlite_database(database) &&
          !builder_.is_private_path(database))
        provisions[database] = Provision::Empty;
    }
    for (const std::string& path : builder_.get_spec().unlisted_files) {
      const auto file = open_regular_file(path);
      const Provision provision = file && builder_.is_installed(file->get()) &&
                                          may_be_configuration(builder_.get_spec(), path)
                                      ? start_data_.possible_configuration
                                      : start_data_.other_data;
      if (provision != Provision::Absent && !builder_.is_private_path(path))
        provisions[path] = provision;
    }
    return provisions;
  }

  // Returns the first start that finds all that it can get.
  Result<ProbedStart> repeat_start() {
    ProbedStart start;
    ReplicaSpec trial_spec = make_spec(SpecPurpose::Trial);
    Duration stall_timeout = kInitialStallTimeout;
    for (int start_count = 0; start_count < kMaxStartCount; ++start_count) {
      TOCSIN_ASSIGN_OR_RETURN(next_start, probe_replica_start(trial_spec, stall_timeout));
      start = std::move(next_start);
      builder_.forget_created_paths();
      for (const PathAccess& access : start.accesses) add_access(access);
      TOCSIN_RETURN_IF_ERROR(initialise_state(start));
      const ReplicaSpec previous_spec = std::exchange(trial_spec, make_spec(SpecPurpose::Trial));
      if (may_differ(start, previous_spec, trial_spec)) continue;
      // A start that lacks no file may merely be slow.
      const Duration full_timeout = trial_spec.settings.limits.startup_timeout;
      if (!start.has_stalled || std::exchange(stall_timeout, full_timeout) >= full_timeout) break;
    }
    return start;
  }

  void add_access(const PathAccess& access) {
    using enum AccessKind;
    const auto& [path, kind, error_number] = access;
    Result<FileDescriptor> file = open_regular_file(path);
    const bool is_installed = file && builder_.is_installed(file->get());
    // The service has read it before it gave up root.
    if (!file && builder_.get_spec().user_id == 0 && has_key_name(path) &&
        !can_access_file(path, /*must_be_executable=*/false) && errno == EACCES)
      return builder_.add_unreadable_key(path);
    // A file that does not fit is left out, and the replica's error then names it.
    if (kind == Execute && is_installed &&
        (is_elf_file(file->get()) || read_open_file(file->get(), 0, 2) == "#!")) {
      std::ignore = builder_.add_file_with_dependencies(path);
      builder_.add_runtime_directory(path);
    } else if (kind == Read && is_installed && is_shared_library(file->get())) {
      std::ignore = builder_.add_library(path, std::move(*file));
    } else {
      if (kind == Lookup && file) builder_.add_runtime_directory(path);
      std::ignore = builder_.add_access(access, std::move(file));
    }
    if (read_file_metadata(path).mode == 0) return;
    start_paths_.insert(path);
    if (kind != Lookup) used_paths_.insert(path);
  }

  // realpath looks each ancestor of a path up. Their other entries belong to other services.
  [[nodiscard]] std::set<Path> list_nearby_roots() const {
    const auto has_resolved_ancestors = [&](Path path) {
      while (start_paths_.contains(path.parent_path()) && path.has_relative_path())
        path = path.parent_path();
      return !path.parent_path().has_relative_path();
    };
    std::set<Path> roots = start_paths_;
    for (const Path& path : start_paths_) {
      const Path parent = path.parent_path();
      if (path.has_filename() && path.filename() != "." && !used_paths_.contains(parent) &&
          parent != builder_.get_spec().working_directory && has_resolved_ancestors(path) &&
          S_ISDIR(read_file_metadata(path).mode))
        roots.erase(parent);
    }
    return roots;
  }

  Result<> initialise_state(const ProbedStart& start) {
    const ReplicaSpec& spec = builder_.get_spec();
    for (const PathAccess& access : start.accesses) {
      const Initialiser* const initialiser = find_initialiser(spec, access.path);
      if (initial_state_ || initialiser == nullptr) continue;
      std::error_code error;
      const Path directory = filesystem::canonical(access.path, error).parent_path();
      if (error || is_configured_path(spec.settings, directory)) continue;
      TOCSIN_ASSIGN_OR_RETURN(
          state, run_initialiser(*initialiser, make_spec(SpecPurpose::Trial), directory));
      initial_state_ = std::move(state);
    }
    return {};
  }

  [[nodiscard]] ReplicaSpec make_spec(SpecPurpose purpose) const {
    ReplicaSpecBuilder builder = builder_;
    std::map<std::string, Bytes> empty_files;
    for (const auto& [path, provision] : list_provisions()) {
      if (provision == Provision::Content)
        std::ignore = builder.add_file(path, FileRole::Configuration);
      if (provision == Provision::Empty) empty_files[path] = make_empty_content(path);
    }
    add_nearby_files(builder, list_nearby_roots(), purpose);
    ReplicaSpec spec = builder.get_spec();
    substitute_key_stores(spec);
    if (initial_state_) add_initial_state(*initial_state_, spec);
    // No request can use a database of zeros.
    for (const auto& [path, file] : spec.data_files) {
      if (empty_files.size() < kMaxDatabaseCount && is_sqlite_database(path))
        empty_files[path] = make_empty_content(path);
    }
    for (const auto& [path, content] : empty_files) {
      spec.data_files.erase(path);
      if (spec.files.try_emplace(path, ReplicaFile{FileRole::Seed, false, nullptr, content})
              .second) {
        spec.scratch_directories.insert(Path(path).parent_path());
        spec.substituted_paths.insert(path);
      }
    }
    spec.interface_names = has_interfaces_ ? list_named_interfaces(spec) : std::set<std::string>();
    if (has_large_scratch_) spec.settings.limits.max_scratch_bytes = kLargeScratchBytes;
    if (emulates_owners_) spec.emulated_owners = read_owners(spec);
    if (!is_activated_) {
      spec.activated_sockets.clear();
      remove_descriptor_variables(spec.environment);
    }
    restore_running_code(spec);
    spec = substitute_tls_files(std::move(spec));
    return purpose == SpecPurpose::Trial ? builder.share_copied_directories(std::move(spec)) : spec;
  }

  // An upgrade may have replaced it on disk.
  void restore_running_code(ReplicaSpec& spec) const {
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
  }

  ReplicaSpecBuilder builder_;
  const DiscoveryOptions& options_;
  bool is_activated_;
  bool emulates_owners_ = false;
  bool has_interfaces_ = false;
  std::map<std::string, ReplicaFile> running_files_;
  std::set<Path> start_paths_;  // Those of the host that a start has used or looked for.
  std::set<Path> used_paths_;   // Those of them with another access than a lookup.
  bool has_large_scratch_ = false;
  StartData start_data_;
  std::optional<InitialState> initial_state_;
};

}  // namespace

Result<ReplicaSpec> discover_replica_spec(const ReplicaSpec& spec,
                                          const DiscoveryOptions& options) {
  if (spec.arguments.empty()) return make_error("the command of program={} is empty", spec.program);
  return SpecDiscovery(spec, options).discover_spec();
}

}  // namespace tocsin
