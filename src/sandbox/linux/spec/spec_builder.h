#pragma once

#include <string>
#include <vector>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// Adds files of the host to a ReplicaSpec, with every symlink on the way to them.
// Invariant: nothing inside a private path enters the spec, whatever symlink leads there.
// Invariant: code that appears after the installation time enters only if is_installed accepts it.
// Relative paths are relative to the spec's working directory. A file that is already in the spec
// keeps its content.
class ReplicaSpecBuilder {
 public:
  explicit ReplicaSpecBuilder(ReplicaSpec spec, std::vector<std::string> private_paths = {})
      : spec_(std::move(spec)), private_paths_(std::move(private_paths)) {}

  // The Unix time at which an operator last started or reloaded the service. No event that a client
  // can cause may advance it. Until the first call, every file counts as installed.
  void set_installation_time(std::int64_t time_ns) { installation_time_ns_ = time_ns; }
  [[nodiscard]] std::int64_t get_installation_time() const { return installation_time_ns_; }
  // The latest such start that has changed the build. It applies to code that no start loads, so
  // a mere restart does not install a client's upload.
  void set_deployment_time(std::int64_t time_ns) { deployment_time_ns_ = time_ns; }
  [[nodiscard]] bool is_installed(int descriptor) const;
  [[nodiscard]] bool is_deployed(int descriptor) const;

  [[nodiscard]] Result<> add_file(const Path& path, FileRole role);
  // Like add_file for a file that is already open under that path.
  [[nodiscard]] Result<> add_open_file(const Path& path, FileDescriptor file, FileRole role);
  [[nodiscard]] Result<> replace_file(const Path& path, FileDescriptor file, FileRole role);
  // Adds an ELF file with its loader and libraries, a script with its interpreter, and any other
  // file as configuration.
  [[nodiscard]] Result<> add_file_with_dependencies(const Path& path);
  // Each adds an open ELF file that a process runs, with its package's directory. A program's
  // loader is added too.
  [[nodiscard]] Result<> add_program(const Path& path, FileDescriptor file);
  [[nodiscard]] Result<> add_library(const Path& path, FileDescriptor file);
  // Adds a library that the start itself has written, perhaps under a random name. Each replica
  // writes its own, so the spec names it by its content; see CopiedModules.
  [[nodiscard]] Result<> add_extracted_library(FileDescriptor file);

  // Provides what a call of a start, live or in a replica, has used or looked for. `file` is the
  // regular file at its path, if the call reads one.
  [[nodiscard]] Result<> add_access(const PathAccess& access, Result<FileDescriptor> file);
  // For a start that creates its files and directories anew.
  void forget_created_paths() { created_paths_.clear(); }
  // These refer to the canonical paths that a start has created or opened for writing.
  [[nodiscard]] bool is_written_path(const Path& path) const {
    return written_paths_.contains(path);
  }
  [[nodiscard]] bool has_written_entry(const Path& directory) const;
  [[nodiscard]] bool is_private_path(const Path& path) const;

  // Workers see the file system below `path`, which may differ from the caller's. A directory that
  // they lack is copied instead of shared.
  void set_worker_root(Path path) { worker_root_ = std::move(path); }
  // Shares the distribution's programs, libraries and their files, so that replicas find them on
  // demand. A subdirectory that is private, or that others than root can write, is hidden.
  void add_system_directories();
  // For a trial start without input: it sees the whole of each copied directory.
  [[nodiscard]] ReplicaSpec share_copied_directories(ReplicaSpec spec) const;
  // Adds the directory of the installed package that holds `path`, without the service's data in
  // it. Returns false if there is no such directory, or if `path` is such data.
  bool add_runtime_directory(const Path& path);
  // Makes the file's directory scratch space, or hides the file if that directory is shared.
  // A file of the command is data if the service updates it (keeps_content), and configuration if
  // the start generates it anew.
  void add_written_file(const Path& path, bool keeps_content = true);
  void add_scratch_directory(const Path& path);
  // Adds a directory of the host, without its content. A state directory in /var is writable.
  void add_empty_directory(const Path& path);
  void add_data_file(const Path& path, DataFile file) { spec_.data_files[path] = file; }
  // For a key or certificate that only root can read; see make_unreadable_key.
  void add_unreadable_key(const Path& path);
  void add_helper_path(const Path& path) { spec_.helper_paths.insert(path); }
  void add_absent_path(const Path& path);
  void add_start_gap(const ReplicaGap& gap);

  // Calls the next three.
  [[nodiscard]] Result<> add_configured_paths();
  // Adds the usual scratch directories and the files of the C library.
  void add_standard_paths();
  // Adds the programs, libraries, scripts and configuration that the arguments name, and the
  // directories of all other paths as scratch space.
  [[nodiscard]] Result<> add_argument_paths();
  [[nodiscard]] Result<> add_paths_of_settings();
  // Replaces the settings and the seed data, and adds and removes listed paths.
  [[nodiscard]] Result<> apply_settings(const ReplicaSettings& settings);

  // Returns the canonical form of a path, and records the symlinks in it.
  Path add_symlinks(const Path& path);

  // Replaces the files and symlinks that have changed on disk, except seed data. Returns true if
  // code or configuration is among them.
  [[nodiscard]] Result<bool> refresh_files();
  // Removes the symlinks, configuration and support files directly in `directory` that are no
  // longer on disk. Returns true if there were any.
  [[nodiscard]] bool remove_deleted_entries(const Path& directory);
  // Makes a file of the spec a symlink to `target`. Both paths are canonical.
  void redirect_file(const Path& path, const Path& target);

  // Returns the path under which the spec has a file that may have been renamed to `path`.
  [[nodiscard]] std::string find_file_path(const std::string& path,
                                           const FileMetadata& metadata) const;
  [[nodiscard]] bool has_file_version(const Path& path, const FileMetadata& metadata) const;
  // True if the files and symlinks on disk are still those that were added. Seed data is exempt,
  // and with keeps_data_files so is each file that may_hold_data.
  [[nodiscard]] bool is_current(bool keeps_data_files = false) const;
  [[nodiscard]] const ReplicaSpec& get_spec() const { return spec_; }

 private:
  [[nodiscard]] Result<> insert_file(const Path& destination, FileDescriptor file, FileRole role);
  [[nodiscard]] Result<> add_read_file(const Path& path, FileDescriptor file);
  void add_unlisted_file(const Path& path);
  [[nodiscard]] bool is_installed_directory(const Path& path) const;
  [[nodiscard]] bool can_share_directory(const Path& directory) const;
  // Returns false if the canonical `directory` holds a private path, or is private.
  [[nodiscard]] bool insert_runtime_directory(const Path& directory);
  // Adds the public files that the C library loads on first use. A host must verify an alert even
  // if no client has made its own service load them.
  void add_libc_runtime_files();
  void add_directory_mode(const Path& directory, const Path& source);
  [[nodiscard]] Result<> add_libraries(const Path& path, const std::string& loader);
  // It may also be a script. Replaces no file, because the live service may still run the old one.
  void add_requested_library(const Path& path);
  [[nodiscard]] Result<> add_interpreter(std::string_view first_line);
  [[nodiscard]] Result<> add_argument_path(const Path& path);
  [[nodiscard]] Result<> add_listed_path(const Path& path);
  void remove_listed_files(const std::vector<std::string>& kept_paths);
  [[nodiscard]] Result<> add_seed_data(const SeedData& seed);
  [[nodiscard]] Result<std::vector<Path>> list_regular_files(const Path& path) const;

  ReplicaSpec spec_;
  std::vector<std::string> private_paths_;  // Canonical.
  std::int64_t installation_time_ns_ = INT64_MAX;
  std::int64_t deployment_time_ns_ = INT64_MAX;
  std::size_t copied_bytes_ = 0;
  std::set<std::string> copied_directories_;  // See list_copied_entries.
  Path worker_root_;                          // Empty if it is the caller's root.
  std::set<std::string> created_paths_;       // By the latest start.
  std::set<std::string> written_paths_;
  // For each file that settings.files has brought in: its role without that setting, if any.
  std::map<std::string, std::optional<FileRole>> unlisted_roles_;
  bool is_adding_listed_files_ = false;
  std::map<std::string, FileMetadata> source_metadata_;
};

}  // namespace tocsin
