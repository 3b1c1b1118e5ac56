#include "sandbox/linux/spec/nearby_files.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <deque>

#include "common/text.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::size_t kMaxEntryCount = 3072;
constexpr std::size_t kMaxDirectoryEntryCount = 512;
constexpr std::uint64_t kMaxContentBytes = std::uint64_t{8} << 20;
constexpr std::array kHelperRoots = {"/usr/lib", "/usr/libexec"};
// They hold hundreds of symlinks and units. A start gets those that it uses.
constexpr std::array kOmittedDirectories = {"/etc/alternatives", "/etc/fonts",   "/etc/pki",
                                            "/etc/ssl/certs",    "/etc/systemd", "/run/systemd"};
// Libraries load these at a login or at the first use of TLS.
constexpr std::array kLibraryConfigurationPaths = {
    "/etc/pam.d", "/etc/security", "/etc/ssl/openssl.cnf", "/usr/lib/ssl/openssl.cnf"};

// Returns the absolute paths outside comments. A pattern counts as its directory.
std::vector<Path> list_mentioned_paths(ByteView text) {
  std::vector<Path> paths;
  for (const std::string& line : split_words(text, "\n")) {
    const std::vector<std::string> words = split_words(line, " \t\r=;:,'\"`<>(){}[]");
    if (words.empty() || line[line.find_first_not_of(" \t")] == ';') continue;
    for (const std::string& word : words) {
      if (word.starts_with('#')) break;
      if (!word.starts_with('/') || word.starts_with("//")) continue;
      const std::size_t pattern_offset = word.find_first_of("*?%$\\");
      paths.emplace_back(word.substr(
          0, pattern_offset == std::string::npos ? word.size() : word.rfind('/', pattern_offset)));
    }
  }
  return paths;
}

std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> entries;
  std::error_code error;
  for (filesystem::directory_iterator entry(directory, error), end;
       !error && entry != end && entries.size() < kMaxDirectoryEntryCount; entry.increment(error)) {
    entries.push_back(*entry);
  }
  std::ranges::sort(entries);
  return entries;
}

// A chroot or a container can have one outside /proc. Its symlinks lead to every process's files.
bool is_in_proc_file_system(const Path& path) {
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

bool is_shell(const Path& path) { return path.filename().native().ends_with("sh"); }

class NearbyFileSearch {
 public:
  NearbyFileSearch(ReplicaSpecBuilder& builder, const std::set<Path>& start_paths,
                   SpecPurpose purpose)
      : builder_(builder),
        spec_(builder.get_spec()),
        start_paths_(start_paths),
        purpose_(purpose) {}

  void add_files() {
    // A request that needs one file of a directory is likely to need others.
    for (const Path path : spec_.settings.requested_libraries) {
      if (has_code_name(path)) queue_.insert(queue_.end(), {path, path.parent_path()});
    }
    for (const auto& [path, file] : spec_.files) follow_build_file(path, file);
    for (const std::string& name : package_names_) {
      queue_.push_back("/etc" / Path(name));
      for (const char* root : kHelperRoots) add_helper_directory(root / Path(name));
    }
    for (const Path& path : configured_paths_) add_configured_file(path);
    for (const std::string& argument : spec_.arguments) {
      for (const std::string& word : split_argument(argument))
        queue_.push_back(spec_.working_directory / Path(word));
    }
    queue_.insert(queue_.end(), start_paths_.begin(), start_paths_.end());
    queue_.insert(queue_.end(), kLibraryConfigurationPaths.begin(),
                  kLibraryConfigurationPaths.end());
    for (const Path& path : list_directory("/etc")) {
      if (S_ISREG(read_file_metadata(path).mode)) queue_.push_back(path);
    }
    add_home_directories();
    for (; !queue_.empty() && visited_paths_.size() < kMaxEntryCount; queue_.pop_front())
      add_entry(queue_.front());
  }

 private:
  // Collects the paths to which a file of the spec leads.
  void follow_build_file(const Path& path, const ReplicaFile& file) {
    if (const auto package =
            file.role == FileRole::Code ? find_runtime_directory(spec_, path) : std::nullopt)
      package_names_.insert(package->filename());
    const bool is_in_etc = is_within_directory(path.native(), "/etc");
    const Path directory = is_in_etc ? "/etc" / *std::next(path.begin(), 2) : path.parent_path();
    const bool is_configuration = file.role == FileRole::Configuration;
    if (is_in_etc ? directory != "/etc/ssl" : is_configuration) queue_.push_back(directory);
    if (!is_configuration) return;
    if (is_in_etc) package_names_.insert(directory.stem());
    if (file.content.find('\0') != Bytes::npos) return;
    for (const Path& mentioned_path : list_mentioned_paths(file.content)) {
      queue_.push_back(mentioned_path);
      if (is_in_etc && !file.is_executable) configured_paths_.push_back(mentioned_path);
    }
  }

  // FTP and mail servers enter the home directory of the user who logs in. Only one in /srv is
  // meant to be served.
  void add_home_directories() {
    for (const std::string& field : split_words(read_file("/etc/passwd").value_or(""), ":")) {
      if (field.starts_with("/srv/")) queue_.emplace_back(field);
      if (field.starts_with("/home/")) builder_.add_empty_directory(field);
    }
  }

  void add_helper_directory(const Path& directory) {
    if (S_ISDIR(read_file_metadata(directory).mode) &&
        builder_.add_runtime_directory(directory / "file"))
      builder_.add_helper_path(directory);
  }

  // `path` stands in a configuration file of /etc.
  void add_configured_file(const Path& path) {
    auto file = open_regular_file(path);
    if (!file || is_shell(path) || has_library_name(path)) return;
    if ((read_file_metadata(file->get()).mode & S_IXOTH) != 0) {
      if (builder_.add_runtime_directory(path)) builder_.add_helper_path(path.lexically_normal());
    } else if (is_account_file(read_descriptor_path(file->get()), file->get())) {
      std::ignore = builder_.add_open_file(path, std::move(*file), FileRole::Support);
    }
  }

  void add_entry(const Path& link) {
    std::error_code error;
    const Path path = filesystem::canonical(link, error);
    if (error || is_kernel_path(path) || is_in_proc_file_system(path) ||
        builder_.is_private_path(path))
      return;
    builder_.add_symlinks(link);
    if (S_ISDIR(read_file_metadata(path).mode) &&
        (is_common_directory(path) || is_within_any_directory(path.native(), kOmittedDirectories)))
      return;
    if (spec_.files.contains(path) || builder_.is_written_path(path) ||
        is_configured_path(spec_.settings, path) || !visited_paths_.insert(path).second)
      return;
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 ||
        builder_.add_runtime_directory(S_ISDIR(status.st_mode) ? path / "file" : path))
      return;
    if (S_ISDIR(status.st_mode)) add_directory(path, status);
    if (S_ISREG(status.st_mode) && !is_optional_file(path) && !spec_.unlisted_files.contains(path))
      add_file(path, status);
  }

  void add_directory(const Path& path, const struct stat& status) {
    builder_.add_empty_directory(path);
    // Root can write everywhere, but a service that starts as root serves under another user.
    if (can_write_file(path) && (status.st_uid != 0 || (status.st_mode & S_IWOTH) != 0) &&
        !is_within_directory(path.native(), "/etc"))
      builder_.add_scratch_directory(path);
    std::ranges::move(list_directory(path), std::back_inserter(queue_));
  }

  void add_file(const Path& path, const struct stat& status) {
    auto file = open_regular_file(path);
    const auto size_bytes = static_cast<std::uint64_t>(status.st_size);
    const bool is_trial = purpose_ == SpecPurpose::Trial;
    if (file && is_elf_file(file->get())) {
      if (is_trial && builder_.is_installed(file->get()))
        std::ignore = builder_.add_open_file(path, std::move(*file), FileRole::Support);
    } else if (file &&
               (is_trial ? builder_.is_installed(file->get())
                         : builder_.is_deployed(file->get())) &&
               is_program_text(spec_, path, file->get())) {
      if (size_bytes <= kMaxSnapshotBytes && (content_bytes_ += size_bytes) > kMaxContentBytes)
        return;
      std::ignore = builder_.add_open_file(path, std::move(*file), FileRole::Support);
    } else if (!is_state_file(path) && !is_within_directory(path.native(), "/run") &&
               // A start opens only the configuration that it sees. A request does better without
               // it.
               (!is_within_directory(path.native(), "/etc") || is_trial ||
                start_paths_.contains(path)) &&
               !(can_write_file(path) && builder_.has_written_entry(path.parent_path()))) {
      // A replica has one user. If that is root, the emulated ones share the access of an owner.
      const unsigned mode = status.st_mode & 0777;
      const bool is_emulated = spec_.user_id == 0 && status.st_uid != 0;
      builder_.add_data_file(path, {is_emulated ? mode | (mode >> 6 & 06) : mode, size_bytes});
    }
  }

  ReplicaSpecBuilder& builder_;
  const ReplicaSpec& spec_;
  const std::set<Path>& start_paths_;
  SpecPurpose purpose_;
  std::set<std::string> package_names_ = {Path(spec_.program).filename()};
  std::vector<Path> configured_paths_;
  std::deque<Path> queue_;
  std::set<Path> visited_paths_;
  std::uint64_t content_bytes_ = 0;
};

}  // namespace

void add_nearby_files(ReplicaSpecBuilder& builder, const std::set<Path>& start_paths,
                      SpecPurpose purpose) {
  NearbyFileSearch(builder, start_paths, purpose).add_files();
}

}  // namespace tocsin
