#include "sandbox/windows/spec/replica_spec.h"

#include <nlohmann/json.hpp>
#include <set>

#include "platform/message_framing.h"
#include "sandbox/opaque_replica_spec.h"
#include "sandbox/settings_encoding.h"
#include "sandbox/windows/spec/tls_substitution.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxSentFileBytes = kMaxLocalMessageBytes / 4 * 3;

Result<> check_is_public(const Path& path, const std::vector<std::string>& private_paths) {
  for (Path ancestor = path; ancestor.has_relative_path(); ancestor = ancestor.parent_path()) {
    for (const std::string& private_path : private_paths) {
      if (std::error_code error; equivalent(ancestor, private_path, error))
        return make_error("replica path={} is private to the agent", path.string());
    }
  }
  return {};
}

Result<> add_configured_files(ReplicaSpec& spec, const std::vector<std::string>& private_paths) {
  const auto previous_files = std::exchange(spec.configuration_files, {});
  std::size_t free_bytes = kMaxCopiedFileBytes;
  const ReplicaSettings& settings = spec.settings;
  for (const std::string& listed_path : settings.files) {
    TOCSIN_ASSIGN_OR_RETURN(paths, list_files(listed_path));
    for (const Path& path : paths) {
      TOCSIN_RETURN_IF_ERROR(check_is_public(path, private_paths));
      const auto previous = previous_files.find(path.string());
      TOCSIN_ASSIGN_OR_RETURN(file, previous != previous_files.end()
                                        ? previous->second
                                        : read_build_file(path, free_bytes));
      free_bytes -= std::min(free_bytes, file.content->size());
      spec.configuration_files[path.string()] = std::move(file);
    }
  }
  for (const SeedData& seed : settings.seed_data) {
    TOCSIN_ASSIGN_OR_RETURN(paths, list_files(seed.source));
    for (const Path& path : paths) TOCSIN_RETURN_IF_ERROR(check_is_public(path, private_paths));
  }
  return substitute_tls_files(spec);
}

// Whether the argument has a path with a drive or a share, alone or after an option.
bool has_local_path(std::string_view argument) {
  const bool is_url = argument.find("://") != std::string_view::npos;
  return argument.starts_with(R"(\\)") || argument.find(R"(=\\)") != std::string_view::npos ||
         argument.find(":\\") != std::string_view::npos ||
         (!is_url && argument.find(":/") != std::string_view::npos);
}

}  // namespace

Result<BuildFile> read_build_file(const Path& path, std::size_t max_bytes) {
  const FileMetadata metadata = read_file_metadata(path);
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(path, max_bytes));
  const Digest digest = compute_sha256(content);
  return BuildFile{digest, std::make_shared<const Bytes>(std::move(content)), metadata};
}

Result<std::vector<Path>> list_files(const Path& path) try {
  if (!is_directory(path)) return std::vector{path};
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    if (entry.is_regular_file()) paths.push_back(entry.path());
  }
  return paths;
} catch (const std::filesystem::filesystem_error& error) {
  return make_error("cannot list {}: {}", path.string(), error.code().message());
}

void apply_replica_settings(ReplicaSpec& spec, const ReplicaSettings& settings,
                            const std::vector<std::string>& private_paths) {
  spec.settings = settings;
  spec.private_paths = private_paths;
  const Result<> result = add_configured_files(spec, private_paths);
  spec.setup_error = result ? "" : result.error().message;
  for (const std::string& path : settings.requested_libraries) {
    if (spec.code_files.contains(path) || !check_is_public(path, private_paths)) continue;
    if (const Result<BuildFile> file = read_build_file(path)) spec.code_files[path] = *file;
  }
}

BuildId compute_build_id(const ReplicaSpec& spec) {
  std::multiset<Bytes> files;
  for (const auto& [path, file] : spec.code_files)
    files.insert(Path(path).filename().string().append(file.digest.as_bytes()));
  for (const auto& [path, file] : spec.configuration_files) files.emplace(file.digest.as_bytes());
  Bytes identity;
  for (const Bytes& file : files) append_framed_message(identity, file);
  for (const std::string& argument : spec.arguments) {
    const bool is_local = has_local_path(argument) || argument == std::to_string(spec.fixed_port);
    append_framed_message(identity, is_local ? "" : argument);
  }
  return {compute_sha256(identity).bytes};
}

OpaqueReplicaSpec::OpaqueReplicaSpec() : OpaqueReplicaSpec(ReplicaSpec()) {}

OpaqueReplicaSpec::OpaqueReplicaSpec(ReplicaSpec spec)
    : settings(spec.settings), spec_(std::make_shared<const ReplicaSpec>(std::move(spec))) {}

OpaqueReplicaSpec::operator ReplicaSpec() const {
  ReplicaSpec spec = *spec_;
  spec.settings = settings;
  return spec;
}

bool OpaqueReplicaSpec::is_equivalent(const OpaqueReplicaSpec& other) const {
  const auto get_members = [](const ReplicaSpec& spec) {
    return std::tie(spec.arguments, spec.environment, spec.working_directory, spec.protocol,
                    spec.fixed_port, spec.code_files, spec.configuration_files, spec.setup_error);
  };
  return settings == other.settings && get_members(*spec_) == get_members(*other.spec_);
}

std::optional<Bytes> OpaqueReplicaSpec::encode_fingerprint() const {
  Bytes encoding = encode_replica_settings(settings).SerializeAsString();
  for (const std::string& argument : spec_->arguments) append_framed_message(encoding, argument);
  for (const std::string& variable : spec_->environment) append_framed_message(encoding, variable);
  append_framed_message(encoding, spec_->working_directory);
  for (const auto& [source, destination] : settings.seed_data) {
    for (const Path& path : list_files(source).value_or(std::vector<Path>())) {
      append_framed_message(encoding, path.string());
      append_big_endian(encoding,
                        static_cast<std::uint64_t>(read_file_metadata(path).change_time_ns));
    }
  }
  return encoding;
}

bool OpaqueReplicaSpec::extends_build(const OpaqueReplicaSpec& earlier) const {
  ReplicaSpec part = *spec_;
  part.settings = settings;
  const auto is_new = [&](const auto& entry) {
    return !earlier.spec_->code_files.contains(entry.first);
  };
  return std::erase_if(part.code_files, is_new) > 0 && earlier.is_equivalent(std::move(part));
}

nlohmann::json OpaqueReplicaSpec::describe_build() const {
  nlohmann::json files = nlohmann::json::array();
  for (const auto& [path, file] : spec_->code_files) files.push_back(path);
  return {{"arguments", spec_->arguments}, {"files", files}};
}

// Winsock buffers a send of any usual length.
Result<> OpaqueReplicaSpec::send_to_worker(int channel) const {
  sandbox_wire::Spec message;
  message.mutable_arguments()->Assign(spec_->arguments.begin(), spec_->arguments.end());
  message.mutable_environment()->Assign(spec_->environment.begin(), spec_->environment.end());
  message.set_working_directory(spec_->working_directory);
  message.set_is_udp(spec_->protocol == Protocol::Udp);
  message.set_port(spec_->fixed_port);
  message.set_staging_directory(spec_->staging_directory);
  message.mutable_hidden_paths()->Assign(spec_->private_paths.begin(), spec_->private_paths.end());
  message.set_setup_error(spec_->setup_error);
  *message.mutable_settings() = encode_replica_settings(settings);
  return send_message(channel, message.SerializeAsString());
}

// Lists the files, with the content of those that have changed on disk.
std::vector<Bytes> OpaqueReplicaSpec::encode_remaining_messages() const {
  sandbox_wire::Spec message;
  for (const auto& [path, content] : spec_->substituted_files) {
    sandbox_wire::File& entry = *message.add_substituted_files();
    entry.set_path(path);
    entry.set_content(content);
  }
  std::size_t free_bytes = kMaxSentFileBytes;
  for (const auto* files : {&spec_->code_files, &spec_->configuration_files}) {
    for (const auto& [path, file] : *files) {
      sandbox_wire::File& entry = *message.add_files();
      entry.set_path(path);
      entry.set_is_executable(files == &spec_->code_files);
      entry.set_digest(Bytes(file.digest.as_bytes()));
      const bool is_on_disk =
          file.metadata != FileMetadata() && file.metadata == read_file_metadata(Path(path));
      if (is_on_disk || file.content->size() > free_bytes) continue;
      entry.set_content(*file.content);
      free_bytes -= file.content->size();
    }
  }
  return {message.SerializeAsString()};
}

}  // namespace tocsin
