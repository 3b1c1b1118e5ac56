// The members of ReplicaSpecBuilder that apply the operator's settings and the service's arguments.

#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {

namespace filesystem = std::filesystem;

Result<> ReplicaSpecBuilder::apply_settings(const ReplicaSettings& settings) {
  if (settings.files != spec_.settings.files) remove_listed_files(settings.files);
  spec_.settings = settings;
  std::erase_if(spec_.files, [](const auto& entry) { return entry.second.role == FileRole::Seed; });
  copied_bytes_ = 0;
  for (const auto& [path, file] : spec_.files) copied_bytes_ += file.content.size();
  return add_configured_paths();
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
    const Path canonical_path = read_descriptor_path(file->get());
    const bool is_written = spec_.hidden_paths.contains(canonical_path) &&
                            !find_runtime_directory(spec_, canonical_path);
    if (is_elf_file(file->get()) ||
        (!is_written &&
         classify_start_file(spec_, canonical_path, file->get()) == FileRole::Configuration)) {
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
  for (const Path& file : files) {
    // A package's directory can hold a file that only root may read, as /usr/libexec/samba does.
    if (file == spec_.working_directory / path || open_regular_file(file))
      TOCSIN_RETURN_IF_ERROR(add_file_with_dependencies(file));
  }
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
  add_standard_paths();
  TOCSIN_RETURN_IF_ERROR(add_argument_paths());
  return add_paths_of_settings();
}

void ReplicaSpecBuilder::add_standard_paths() {
  for (const char* directory :
       {"/tmp", "/var/tmp", "/var/log", "/run", "/var/run", "/dev/shm", "."}) {
    add_scratch_directory(directory);
  }
  add_libc_runtime_files();
}

Result<> ReplicaSpecBuilder::add_argument_paths() {
  for (std::size_t index = 1; index < spec_.arguments.size(); ++index) {
    TOCSIN_RETURN_IF_ERROR(add_argument_path(spec_.arguments[index]));
    for (const std::string& word : split_argument(spec_.arguments[index])) {
      TOCSIN_RETURN_IF_ERROR(add_argument_path(word));
    }
  }
  return {};
}

Result<> ReplicaSpecBuilder::add_paths_of_settings() {
  for (const std::string& directory : spec_.settings.scratch_directories) {
    add_scratch_directory(directory);
  }
  for (const std::string& listed_path : spec_.settings.files) {
    is_adding_listed_files_ = true;
    const Result<> added = add_listed_path(listed_path);
    is_adding_listed_files_ = false;
    TOCSIN_RETURN_IF_ERROR(added);
  }
  for (const std::string& path : spec_.settings.requested_libraries) add_requested_library(path);
  for (const SeedData& seed : spec_.settings.seed_data) TOCSIN_RETURN_IF_ERROR(add_seed_data(seed));
  return {};
}

}  // namespace tocsin
