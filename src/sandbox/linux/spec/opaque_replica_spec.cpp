#include "sandbox/opaque_replica_spec.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "platform/linux/io/open_file.h"
#include "sandbox/library_search.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/spec_encoding.h"

namespace tocsin {
namespace {

// Returns all that decides how a replica behaves, with each open file's identity for its content.
std::pair<Bytes, std::vector<FileMetadata>> describe_replicas(ReplicaSpec spec) {
  spec.unlisted_files.clear();
  spec.absent_paths.clear();
  spec.consulted_paths.clear();
  spec.settings.requested_libraries.clear();
  std::vector<int> descriptors;
  Bytes encoding = encode_replica_spec(spec, descriptors).SerializeAsString();
  std::vector<FileMetadata> files;
  files.reserve(descriptors.size());
  for (const int descriptor : descriptors) files.push_back(read_file_metadata(descriptor));
  return {std::move(encoding), std::move(files)};
}

// Replicas read runtime directories from the host, so a package's update changes them.
bool append_runtime_files(const ReplicaSpec& spec, std::vector<FileMetadata>& files) {
  constexpr std::size_t kMaxRuntimeFileCount = 4096;
  // Every spec has these. They have over 10,000 entries, and none of the service's code.
  constexpr std::array<std::string_view, 3> kLibcDataNames = {"locale", "gconv", "zoneinfo"};
  const std::size_t max_size = files.size() + kMaxRuntimeFileCount;
  for (const Path directory : spec.runtime_directories) {
    if (std::ranges::count(kLibcDataNames, directory.filename().native()) != 0) continue;
    if (spec.has_own_root) return false;
    files.push_back(read_file_metadata(directory));
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      if (spec.hidden_paths.contains(entry->path())) {
        entry.disable_recursion_pending();
      } else {
        files.push_back(read_file_metadata(entry->path()));
      }
      if (files.size() > max_size) return false;
    }
    if (error) return false;
  }
  return true;
}

// The service's user may have access to a path that the caller cannot examine.
bool may_be_library(const Path& path) {
  if (!path.is_absolute() || is_kernel_path(path) || is_libc_plugin(path)) return false;
  if (const auto file = open_regular_file(path)) return is_shared_library(file->get());
  return !can_access_file(path, /*must_be_executable=*/false) && errno == EACCES &&
         has_library_name(path);
}

bool is_public_script(const Path& path) {
  const unsigned mode = read_file_metadata(path).mode;
  return path.is_absolute() && has_code_name(path) && !has_library_name(path) && S_ISREG(mode) &&
         !is_optional_file(path) && is_world_readable(path, mode);
}

// A directory that the service lists may hold its clients' uploads.
bool is_private_data(const Path& path) {
  const unsigned mode = read_file_metadata(path).mode;
  return (mode & 0111) == 0 && !is_world_readable(path, mode);
}

}  // namespace

std::vector<std::string> select_libraries(const std::vector<std::string>& paths) {
  std::vector<std::string> libraries;
  std::set<std::string> readable_names;
  for (const std::string& path : paths) {
    if (is_public_script(path)) libraries.push_back(path);
    if (readable_names.contains(Path(path).filename()) || !may_be_library(path)) continue;
    libraries.push_back(path);
    if (can_access_file(path, /*must_be_executable=*/false))
      readable_names.insert(Path(path).filename());
  }
  if (!libraries.empty()) return libraries;
  return find_nearest_libraries(
      paths, [](const Path& root) { return root.is_absolute() && !is_kernel_path(root); },
      [](const Path& path) {
        return may_be_library(path) && !is_private_data(path) ? path : Path();
      });
}

bool OpaqueReplicaSpec::is_equivalent(const OpaqueReplicaSpec& other) const {
  return describe_replicas(*this) == describe_replicas(other);
}

std::optional<Bytes> OpaqueReplicaSpec::encode_fingerprint() const {
  ReplicaSpec spec = *this;
  for (auto& [path, file] : spec.data_files) file.size_bytes = 0;
  auto [encoding, files] = describe_replicas(std::move(spec));
  if (!append_runtime_files(*spec_, files)) return std::nullopt;
  for (const FileMetadata& file : files) {
    append_big_endian(encoding, file.size_bytes);
    append_big_endian(encoding, static_cast<std::uint64_t>(file.change_time_ns));
  }
  return encoding;
}

bool OpaqueReplicaSpec::extends_build(const OpaqueReplicaSpec& earlier) const {
  const auto describe_earlier_part = [&earlier](const ReplicaSpec& spec) {
    ReplicaSpec part{.arguments = spec.arguments};
    for (const auto& [path, file] : spec.files) {
      if (file.role == FileRole::Configuration ||
          (file.role == FileRole::Code && earlier.spec_->files.contains(path)))
        part.files.emplace(path, file);
    }
    return describe_replicas(std::move(part));
  };
  return spec_->files.size() > earlier.spec_->files.size() &&
         describe_earlier_part(*spec_) == describe_earlier_part(*earlier.spec_);
}

OpaqueReplicaSpec::OpaqueReplicaSpec() : OpaqueReplicaSpec(ReplicaSpec()) {}

OpaqueReplicaSpec::OpaqueReplicaSpec(ReplicaSpec spec)
    : settings(spec.settings), spec_(std::make_shared<const ReplicaSpec>(std::move(spec))) {}

OpaqueReplicaSpec::operator ReplicaSpec() const {
  ReplicaSpec spec = *spec_;
  spec.settings = settings;
  return spec;
}

nlohmann::json OpaqueReplicaSpec::describe_build() const {
  using Json = nlohmann::json;
  const ReplicaSpec& spec = *spec_;
  Json build{{"program", spec.program},
             {"arguments", spec.arguments},
             {"environment", spec.environment},
             {"working_directory", spec.working_directory},
             {"port", spec.port},
             {"user_id", spec.user_id},
             {"group_id", spec.group_id},
             {"scratch_directories", spec.scratch_directories},
             {"runtime_directories", spec.runtime_directories},
             {"hidden_paths", spec.hidden_paths},
             {"files", Json::array()},
             {"symlinks", Json::array()}};
  build["interface_names"] = spec.interface_names;
  for (const PrivateListener& listener : list_replica_listeners(spec)) {
    build["listeners"].push_back({{"is_udp", listener.protocol == Protocol::Udp},
                                  {"port", listener.port},
                                  {"uses_tls", listener.uses_tls}});
  }
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) build["files"].push_back(path);
    if (file.role == FileRole::Support && !file.is_private) build["public_files"].push_back(path);
    if (spec.settings.tls && !spec.settings.tls->replica_key.empty() &&
        file.content.starts_with(spec.settings.tls->replica_key)) {
      build["tls_key_files"].push_back(path);
    }
  }
  for (const auto& [path, target] : spec.symlinks) build["symlinks"].push_back(path);
  return build;
}

Result<> OpaqueReplicaSpec::send_to_worker(int channel) const {
  return send_replica_spec(channel, *this);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
std::vector<Bytes> OpaqueReplicaSpec::encode_remaining_messages() const { return {}; }

}  // namespace tocsin
