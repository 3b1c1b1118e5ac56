#include "sandbox/linux/spec/spec_builder.h"

#include <sys/stat.h>

#include <array>
#include <deque>

#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/binary/elf_file.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// Larger files are held open instead of copied, so an edit in place reaches replicas.
constexpr std::uint64_t kMaxSnapshotBytes = std::uint64_t{1} << 20;
constexpr std::size_t kMaxUnlistedFileCount = 8;
constexpr std::size_t kMaxAbsentPathCount = 2048;
constexpr int kMaxSymlinkCount = 40;
constexpr const char* kSystemLoader = "/lib64/ld-linux-x86-64.so.2";

constexpr std::array kPackageDirectories = {
    "/usr/lib/x86_64-linux-gnu", "/usr/lib", "/usr/lib64", "/usr/share", "/usr/local/lib",
    "/usr/local/share"};
// libc and PAM read these on demand. They differ between hosts with one build, even if listed.
constexpr std::array kHostSpecificPaths = {
    "/etc/group",         "/etc/hosts", "/etc/hosts.allow", "/etc/hosts.deny",
    "/etc/nsswitch.conf", "/etc/pam.d", "/etc/passwd",      "/etc/shells"};
constexpr std::array kStateDirectories = {"/var/cache", "/var/lib", "/var/log", "/var/spool"};
constexpr std::array kScriptAndConfigurationExtensions = {
    ".cfg", ".cnf",        ".conf", ".config", ".ini", ".jar", ".js",   ".lua",  ".php",
    ".pl",  ".properties", ".py",   ".rb",     ".sh",  ".tcl", ".toml", ".yaml", ".yml"};

// A program in PREFIX/bin keeps its library in PREFIX/lib.
std::vector<std::string> list_package_directories(const ReplicaSpec& spec) {
  std::vector<std::string> directories(kPackageDirectories.begin(), kPackageDirectories.end());
  for (const auto& [path, file] : spec.files) {
    const Path parent = file.role == FileRole::Code ? Path(path).parent_path() : Path();
    if (parent.filename() == "bin") directories.push_back(parent.parent_path() / "lib");
  }
  return directories;
}

// Returns the directory directly below a package directory that holds the canonical `path`.
std::optional<Path> find_runtime_directory(const ReplicaSpec& spec, const Path& path) {
  const Path parent = path.parent_path();
  for (const std::string& root : list_package_directories(spec)) {
    if (parent == root) break;
    if (is_within_directory(parent.native(), root))
      return root / *parent.lexically_relative(root).begin();
  }
  return std::nullopt;
}

// A package's files have the permissions of its directory. An entry is data if, unlike `directory`,
// it is not world-readable or the caller, who has the service's user, can write it.
std::set<std::string> find_data_paths(const Path& directory) {
  const auto is_public = [](const Path& path) {
    return (read_file_metadata(path).mode & S_IROTH) != 0;
  };
  const bool is_package_public = is_public(directory);
  const bool is_package_writable = can_write_file(directory);
  std::set<std::string> paths;
  std::error_code error;
  for (filesystem::recursive_directory_iterator
           entry(directory, filesystem::directory_options::skip_permission_denied, error),
       end;
       entry != end; entry.increment(error)) {
    if (entry->is_symlink(error)) continue;
    if ((is_package_public && !is_public(*entry)) ||
        (!is_package_writable && can_write_file(*entry))) {
      paths.insert(entry->path());
      entry.disable_recursion_pending();
    }
  }
  return paths;
}

bool is_script_or_configuration(const Path& path) {
  const auto& extensions = kScriptAndConfigurationExtensions;
  return std::find(extensions.begin(), extensions.end(), path.extension()) != extensions.end();
}

Result<Path> find_program(const std::string& name, const ReplicaSpec& spec) {
  std::vector<std::string> directories = {"/usr/local/bin", "/usr/bin", "/bin"};
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with("PATH=")) directories = split_words(variable.substr(5), ":");
  }
  if (name.find('/') != std::string::npos) directories = {spec.working_directory};
  for (const std::string& directory : directories) {
    const Path path = Path(spec.working_directory) / directory / name;
    const unsigned mode = read_file_metadata(path).mode;
    if (S_ISREG(mode) && (mode & 0111) != 0) return path;
  }
  return make_error("program={} does not exist or is not executable", name);
}

}  // namespace

std::vector<std::string> split_words(std::string_view text, std::string_view separators) {
  std::vector<std::string> words;
  for (std::size_t start = 0; start < text.size();) {
    const std::size_t end = std::min(text.find_first_of(separators, start), text.size());
    if (end > start) words.emplace_back(text.substr(start, end - start));
    start = end + 1;
  }
  return words;
}

bool is_kernel_path(const Path& path) {
  return is_within_any_directory(path.native(), std::array{"/proc", "/sys", "/dev"}) &&
         !is_within_directory(path.native(), "/dev/shm");
}

bool is_elf_file(int descriptor) { return read_open_file(descriptor, 0, SELFMAG) == ELFMAG; }

Path ReplicaSpecBuilder::add_symlinks(const Path& path) {
  const Path absolute_path = spec_.working_directory / path;
  std::deque<Path> components(absolute_path.begin(), absolute_path.end());
  Path resolved;
  for (int link_count = 0; !components.empty();) {
    const Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    const Path next = component == ".." ? resolved.parent_path() : resolved / component;
    std::error_code error;
    const Path target = is_kernel_path(next) ? Path() : filesystem::read_symlink(next, error);
    if (target.empty() || ++link_count > kMaxSymlinkCount) {
      if (error == std::errc::invalid_argument) spec_.symlinks.erase(next);  // Not a symlink now.
      resolved = next;
    } else {
      spec_.files.erase(next);
      spec_.symlinks[next] = target;
      components.insert(components.begin(), target.begin(), target.end());
    }
  }
  return resolved;
}

Result<> ReplicaSpecBuilder::insert_file(const Path& destination, FileDescriptor file,
                                         FileRole role) {
  if (is_kernel_path(destination)) {
    return make_error("path={} cannot be part of a replica", destination.string());
  }
  const FileMetadata metadata = read_file_metadata(file.get());
  const auto existing = spec_.files.find(destination);
  const bool is_new_code = role == FileRole::Code && source_metadata_[destination] != metadata;
  if (existing != spec_.files.end() && role != FileRole::Seed && !is_new_code) {
    existing->second.role = std::min(existing->second.role, role);
    return {};
  }
  if (is_within_any_directory(read_descriptor_path(file.get()), private_paths_)) {
    return make_error("path={} is private to the agent", destination.string());
  }
  const bool is_copied = role == FileRole::Seed ||
                         (metadata.size_bytes <= kMaxSnapshotBytes && !is_elf_file(file.get()));
  if (spec_.files.size() >= kMaxReplicaFileCount ||
      (is_copied && metadata.size_bytes > kMaxCopiedFileBytes - copied_bytes_)) {
    return make_error("with path={} a replica exceeds max_file_count={} or max_copied_bytes={}",
                      destination.string(), kMaxReplicaFileCount, kMaxCopiedFileBytes);
  }
  ReplicaFile entry{role, (metadata.mode & 0111) != 0};
  entry.is_private = (metadata.mode & S_IROTH) == 0;
  if (is_copied) {
    TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(file.get(), 0, metadata.size_bytes));
    copied_bytes_ += content.size();
    entry.content = std::move(content);
  } else {
    entry.descriptor = std::make_shared<const FileDescriptor>(std::move(file));
  }
  spec_.files[destination] = std::move(entry);
  spec_.unlisted_files.erase(destination);
  if (role != FileRole::Seed) source_metadata_[destination] = metadata;
  // A new file in a directory of /etc may be one that the service includes.
  if (role == FileRole::Support) {
    source_metadata_[destination.parent_path()] = read_file_metadata(destination.parent_path());
  }
  return {};
}

bool ReplicaSpecBuilder::is_current() const {
  std::error_code error;
  return std::all_of(
             source_metadata_.begin(), source_metadata_.end(),
             [](const auto& file) { return read_file_metadata(file.first) == file.second; }) &&
         std::all_of(spec_.symlinks.begin(), spec_.symlinks.end(), [&](const auto& link) {
           return filesystem::read_symlink(link.first, error) == link.second;
         });
}

bool ReplicaSpecBuilder::has_file_version(const Path& path, const FileMetadata& metadata) const {
  const auto entry = source_metadata_.find(path);
  return entry != source_metadata_.end() && entry->second == metadata;
}

Result<bool> ReplicaSpecBuilder::refresh_files() {
  std::map<std::string, Path> links_by_old_target;
  for (const auto& [link, old_target] : spec_.symlinks) {
    std::error_code error;
    if (filesystem::read_symlink(link, error) != old_target && !error) {
      links_by_old_target[filesystem::weakly_canonical(Path(link).parent_path() / old_target,
                                                       error)] = link;
    }
  }
  std::map<std::string, Path> sources_by_outdated_path;
  for (const auto& [path, file] : spec_.files) {
    if (file.role == FileRole::Seed) continue;
    if (!has_file_version(path, read_file_metadata(path))) sources_by_outdated_path[path] = path;
    for (const auto& [old_target, link] : links_by_old_target) {
      if (is_within_directory(path, old_target))
        sources_by_outdated_path[path] = link.native() + path.substr(old_target.size());
    }
  }
  bool has_build_changed = false;
  for (const auto& [path, source] : sources_by_outdated_path) {
    const auto outdated = spec_.files.extract(path);
    if (!outdated) continue;
    copied_bytes_ -= outdated.mapped().content.size();
    source_metadata_.erase(path);
    has_build_changed |= outdated.mapped().role != FileRole::Support;
    if (auto file = open_regular_file(source))
      TOCSIN_RETURN_IF_ERROR(replace_file(source, std::move(*file), outdated.mapped().role));
  }
  return has_build_changed;
}

void ReplicaSpecBuilder::redirect_file(const Path& path, const Path& target) {
  if (spec_.files.erase(path) != 0) spec_.symlinks[path] = target;
}

Result<> ReplicaSpecBuilder::add_open_file(const Path& path, FileDescriptor file, FileRole role) {
  const Path canonical_path = add_symlinks(path);
  if (is_adding_listed_files_) {
    const auto existing = spec_.files.find(canonical_path);
    unlisted_roles_.try_emplace(canonical_path, existing == spec_.files.end()
                                                    ? std::nullopt
                                                    : std::optional(existing->second.role));
  } else if (const auto entry = unlisted_roles_.find(canonical_path);
             entry != unlisted_roles_.end()) {
    entry->second = std::min(entry->second.value_or(role), role);
  }
  return insert_file(canonical_path, std::move(file), role);
}

Result<> ReplicaSpecBuilder::replace_file(const Path& path, FileDescriptor file, FileRole role) {
  const Path canonical_path = add_symlinks(path);
  if (const auto entry = spec_.files.extract(canonical_path))
    copied_bytes_ -= entry.mapped().content.size();
  return insert_file(canonical_path, std::move(file), role);
}

Result<> ReplicaSpecBuilder::apply_settings(const ReplicaSettings& settings) {
  if (settings.files != spec_.settings.files) remove_listed_files(settings.files);
  spec_.settings = settings;
  std::erase_if(spec_.files, [](const auto& entry) { return entry.second.role == FileRole::Seed; });
  copied_bytes_ = 0;
  for (const auto& [path, file] : spec_.files) copied_bytes_ += file.content.size();
  return add_configured_paths();
}

Result<> ReplicaSpecBuilder::add_file(const Path& path, FileRole role) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_regular_file(spec_.working_directory / path));
  return add_open_file(path, std::move(file), role);
}

Result<> ReplicaSpecBuilder::add_file_with_dependencies(const Path& path) {
  const Path canonical_path = add_symlinks(path);
  const auto existing = spec_.files.find(canonical_path);
  if (existing != spec_.files.end() && existing->second.role != FileRole::Support) return {};
  if (const auto elf = ElfFile::open(canonical_path)) {
    TOCSIN_RETURN_IF_ERROR(add_file(canonical_path, FileRole::Code));
    const std::string loader = elf->read_interpreter();
    if (!loader.empty()) return add_libraries(canonical_path, loader);
    const bool is_library = canonical_path.filename().native().find(".so") != std::string::npos;
    // A plug-in may depend on a library that only its host program can locate.
    if (is_library) std::ignore = add_libraries(canonical_path, kSystemLoader);
    return {};
  }
  TOCSIN_RETURN_IF_ERROR(
      add_file(canonical_path, is_within_any_directory(canonical_path.native(), kHostSpecificPaths)
                                   ? FileRole::Support
                                   : FileRole::Configuration));
  const ReplicaFile& file = spec_.files.at(canonical_path);
  if (!file.is_executable || !file.content.starts_with("#!")) return {};
  return add_interpreter(ByteView(file.content).substr(0, file.content.find('\n')));
}

Result<> ReplicaSpecBuilder::add_libraries(const Path& path, const std::string& loader) {
  // The loader resolves the libraries as it would for a real start, and runs none of their code.
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn({{loader, "--list", path},
                                                        {{1, output.get()}, {2, output.get()}}}));
  const auto exit_status = process.wait_for_exit(spec_.settings.limits.startup_timeout);
  TOCSIN_ASSIGN_OR_RETURN(listing, read_open_file(output.get()));
  if (exit_status != 0) {
    return make_error("cannot list the libraries of path={}: {}", path.string(),
                      exit_status ? escape_bytes(listing) : "the loader exceeded startup_timeout");
  }
  for (const std::string& line : split_words(listing, "\n")) {
    const std::size_t start = line.find('/');
    if (start == std::string::npos) continue;
    TOCSIN_RETURN_IF_ERROR(
        add_file(line.substr(start, line.rfind(" (0x") - start), FileRole::Code));
  }
  std::ignore = add_file("/etc/ld.so.cache", FileRole::Support);  // The loader works without it.
  return add_file(loader, FileRole::Code);
}

Result<> ReplicaSpecBuilder::add_interpreter(std::string_view first_line) {
  const std::vector<std::string> words = split_words(first_line.substr(2), " \t");
  if (words.empty()) return {};
  TOCSIN_RETURN_IF_ERROR(add_file_with_dependencies(words[0]));
  if (!words[0].ends_with("/env") || words.size() != 2) return {};
  TOCSIN_ASSIGN_OR_RETURN(interpreter, find_program(words[1], spec_));
  return add_file_with_dependencies(interpreter);
}

bool ReplicaSpecBuilder::add_runtime_directory(const Path& path) {
  std::error_code error;
  const Path canonical_path = filesystem::weakly_canonical(spec_.working_directory / path, error);
  const std::optional<Path> directory = find_runtime_directory(spec_, canonical_path);
  if (!directory) return false;
  for (const std::string& private_path : private_paths_) {
    if (is_within_directory(private_path, directory->native())) return false;
  }
  add_symlinks(path);
  if (spec_.runtime_directories.insert(*directory).second)
    spec_.hidden_paths.merge(find_data_paths(*directory));
  return !is_hidden_path(spec_, canonical_path) ||
         (is_script_or_configuration(path) && add_file(path, FileRole::Support));
}

void ReplicaSpecBuilder::add_written_file(const Path& path) {
  add_scratch_directory(path.parent_path());
  std::error_code error;
  const Path canonical_path = filesystem::weakly_canonical(spec_.working_directory / path, error);
  if (find_runtime_directory(spec_, canonical_path)) spec_.hidden_paths.insert(canonical_path);
}

void ReplicaSpecBuilder::add_scratch_directory(const Path& path) {
  const Path directory = add_symlinks(path);
  if (directory == "/" || is_kernel_path(directory)) return;
  spec_.scratch_directories.insert(directory);
  add_directory_mode(directory, directory);
}

void ReplicaSpecBuilder::add_directory_mode(const Path& directory, const Path& source) {
  const unsigned mode = read_file_metadata(source).mode;
  if (S_ISDIR(mode) && directory != "/" && !is_kernel_path(directory) &&
      !is_within_any_directory(source.native(), private_paths_) &&
      spec_.directory_modes.size() < kMaxReplicaFileCount) {
    spec_.directory_modes.try_emplace(directory, mode & 01777);
  }
}

void ReplicaSpecBuilder::add_empty_directory(const Path& path) {
  if (spec_.directory_modes.contains(path) || !S_ISDIR(read_file_metadata(path).mode)) return;
  const Path directory = add_symlinks(path);
  add_directory_mode(directory, directory);
  if (is_within_any_directory(directory.parent_path().native(), kStateDirectories))
    add_scratch_directory(directory);
}

void ReplicaSpecBuilder::add_absent_path(const Path& path) {
  if (spec_.absent_paths.size() < kMaxAbsentPathCount) spec_.absent_paths.insert(path);
}

void ReplicaSpecBuilder::add_unlisted_file(const Path& path) {
  if (spec_.unlisted_files.size() < kMaxUnlistedFileCount && !spec_.files.contains(path)) {
    spec_.unlisted_files.insert(path);
  }
}

Result<std::vector<Path>> ReplicaSpecBuilder::list_regular_files(const Path& path) const {
  const Path root = spec_.working_directory / path;
  std::error_code error;
  if (!filesystem::is_directory(root, error)) return std::vector{root};
  std::vector<Path> files;
  for (filesystem::recursive_directory_iterator entry(root, error), end; !error && entry != end;
       entry.increment(error)) {
    // A socket or FIFO would connect the replica to a process outside.
    std::error_code entry_error;
    if (entry->is_regular_file(entry_error) &&
        !is_within_any_directory(filesystem::canonical(*entry, entry_error).native(),
                                 private_paths_)) {
      files.push_back(entry->path());
    }
    if (files.size() > kMaxReplicaFileCount) {
      return make_error("directory={} exceeds max_file_count={}", root.string(),
                        kMaxReplicaFileCount);
    }
  }
  if (error) return make_error("cannot read directory={}: {}", root.string(), error.message());
  return files;
}

Result<> ReplicaSpecBuilder::add_argument_path(const Path& path) {
  const Path absolute_path = spec_.working_directory / path;
  std::error_code error;
  if (is_kernel_path(absolute_path)) return {};
  if (const auto file = open_regular_file(absolute_path);
      file && !is_within_any_directory(read_descriptor_path(file->get()), private_paths_)) {
    if (is_elf_file(file->get()) || read_open_file(file->get(), 0, 2) == "#!" ||
        is_script_or_configuration(path)) {
      return add_file_with_dependencies(absolute_path);
    }
  }
  if (filesystem::is_directory(absolute_path, error)) {
    add_scratch_directory(absolute_path);
  } else if (filesystem::is_directory(absolute_path.parent_path(), error)) {
    add_scratch_directory(absolute_path.parent_path());
  }
  return {};
}

Result<> ReplicaSpecBuilder::add_listed_path(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(files, list_regular_files(path));
  add_empty_directory(path);
  for (const Path& file : files) TOCSIN_RETURN_IF_ERROR(add_file_with_dependencies(file));
  return {};
}

void ReplicaSpecBuilder::remove_listed_files(const std::vector<std::string>& kept_paths) {
  std::erase_if(unlisted_roles_, [&](const auto& entry) {
    const auto& [path, unlisted_role] = entry;
    const auto file = spec_.files.find(path);
    if (file == spec_.files.end()) return true;
    // A program that stays listed is added again, with the libraries that it needs.
    if (file->second.role != FileRole::Code && is_within_any_directory(path, kept_paths))
      return false;
    if (unlisted_role) {
      file->second.role = *unlisted_role;
    } else {
      spec_.files.erase(file);
    }
    return true;
  });
}

Result<> ReplicaSpecBuilder::add_seed_data(const SeedData& seed) {
  const Path source = spec_.working_directory / Path(seed.source);
  TOCSIN_ASSIGN_OR_RETURN(files, list_regular_files(source));
  const Path destination = add_symlinks(seed.destination);
  const bool is_single_file = files == std::vector{source};
  add_scratch_directory(is_single_file ? destination.parent_path() : destination);
  add_directory_mode(destination, source);
  std::error_code error;
  for (filesystem::recursive_directory_iterator entry(source, error), end; !error && entry != end;
       entry.increment(error)) {
    add_directory_mode(destination / entry->path().lexically_relative(source), *entry);
  }
  for (const Path& path : files) {
    TOCSIN_ASSIGN_OR_RETURN(file, open_regular_file(path));
    const Path target =
        is_single_file ? destination : destination / path.lexically_relative(source);
    TOCSIN_RETURN_IF_ERROR(insert_file(target, std::move(file), FileRole::Seed));
  }
  return {};
}

Result<> ReplicaSpecBuilder::add_configured_paths() {
  for (const char* directory :
       {"/tmp", "/var/tmp", "/var/log", "/run", "/var/run", "/dev/shm", "."}) {
    add_scratch_directory(directory);
  }
  // glibc loads this library on the first pthread_exit, pthread_cancel or backtrace.
  std::ignore = add_file("/lib/x86_64-linux-gnu/libgcc_s.so.1", FileRole::Support);
  for (const std::string& directory : spec_.settings.scratch_directories) {
    add_scratch_directory(directory);
  }
  for (std::size_t index = 1; index < spec_.arguments.size(); ++index) {
    TOCSIN_RETURN_IF_ERROR(add_argument_path(spec_.arguments[index]));
    for (const std::string& word : split_words(spec_.arguments[index])) {
      TOCSIN_RETURN_IF_ERROR(add_argument_path(word));
    }
  }
  for (const std::string& listed_path : spec_.settings.files) {
    is_adding_listed_files_ = true;
    const Result<> added = add_listed_path(listed_path);
    is_adding_listed_files_ = false;
    TOCSIN_RETURN_IF_ERROR(added);
  }
  for (const SeedData& seed : spec_.settings.seed_data) TOCSIN_RETURN_IF_ERROR(add_seed_data(seed));
  return {};
}

Result<ReplicaSpec> describe_command(const std::vector<std::string>& command,
                                     const std::vector<std::string>& variables,
                                     const std::string& working_directory) {
  if (command.empty()) return make_error("command is empty");
  const UserIdentity identity = get_effective_identity();
  std::error_code error;
  ReplicaSpec spec{.arguments = command,
                   .environment = get_environment(),
                   .working_directory = filesystem::canonical("." / Path(working_directory), error),
                   .user_id = identity.user_id,
                   .group_id = identity.group_id};
  if (error && !working_directory.empty()) {
    return make_error("working_directory={}: {}", working_directory, error.message());
  }
  if (error) spec.working_directory = "/";  // The caller's directory is deleted or inaccessible.
  for (const std::string& variable : variables) set_variable(spec.environment, variable);
  TOCSIN_ASSIGN_OR_RETURN(program, find_program(command[0], spec));
  spec.program = program;
  return spec;
}

}  // namespace tocsin
