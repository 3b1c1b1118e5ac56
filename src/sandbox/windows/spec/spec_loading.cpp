#include "sandbox/windows/spec/spec_loading.h"

#include "platform/message_framing.h"
#include "sandbox/settings_encoding.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kSeedRole = 1;  // In sandbox_wire::File.

Result<sandbox_wire::Spec> parse_spec(const Bytes& encoding) {
  sandbox_wire::Spec message;
  if (!message.ParseFromString(encoding) || message.arguments().empty())
    return make_error("replica spec of payload_bytes={} is malformed", encoding.size());
  return message;
}

Result<> load_build_file(sandbox_wire::File& entry) {
  TOCSIN_ASSIGN_OR_RETURN(digest, Digest::from_bytes(entry.digest()));
  if (compute_sha256(entry.content()) == digest) return {};
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(entry.path(), kMaxCopiedFileBytes));
  if (compute_sha256(content) != digest)
    return make_error("{} has changed since the service started; restart the service",
                      entry.path());
  entry.set_content(std::move(content));
  return {};
}

Result<> load_files(sandbox_wire::Spec& message) {
  std::size_t total_bytes = 0;
  for (sandbox_wire::File& entry : *message.mutable_files()) {
    TOCSIN_RETURN_IF_ERROR(load_build_file(entry));
    total_bytes += entry.content().size();
    if (total_bytes > kMaxCopiedFileBytes)
      return make_error("the build's files exceed max_bytes={}", kMaxCopiedFileBytes);
  }
  std::set<Path> substituted_paths;
  for (const sandbox_wire::File& entry : message.substituted_files())
    substituted_paths.insert(entry.path());
  for (const SeedData& seed : decode_replica_settings(message.settings()).seed_data) {
    TOCSIN_ASSIGN_OR_RETURN(paths, list_files(seed.source));
    for (const Path& path : paths) {
      // The original may hold the service's TLS key, which the worker must not get.
      const std::string destination = get_seed_destination(seed, path);
      if (substituted_paths.contains(destination)) continue;
      TOCSIN_ASSIGN_OR_RETURN(content, read_file(path, kMaxCopiedFileBytes - total_bytes));
      total_bytes += content.size();
      sandbox_wire::File& entry = *message.add_files();
      entry.set_path(destination);
      entry.set_role(kSeedRole);
      entry.set_content(std::move(content));
    }
  }
  return {};
}

}  // namespace

Result<LoadedSpec> load_replica_spec(int socket) {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(socket));
  TOCSIN_ASSIGN_OR_RETURN(file_payload, receive_message(socket));
  TOCSIN_ASSIGN_OR_RETURN(message, parse_spec(payload + file_payload));  // It merges the two.
  // After a setup_error the agent may not have checked that the files are public.
  if (message.setup_error().empty()) {
    if (const Result<> status = load_files(message); !status)
      message.set_setup_error(status.error().message);
  }
  if (!message.setup_error().empty()) message.clear_files();
  return LoadedSpec{message.SerializeAsString(),
                    message.staging_directory(),
                    {message.hidden_paths().begin(), message.hidden_paths().end()}};
}

Result<ReplicaSpec> decode_replica_spec(const Bytes& encoding) {
  TOCSIN_ASSIGN_OR_RETURN(message, parse_spec(encoding));
  ReplicaSpec spec{.arguments = {message.arguments().begin(), message.arguments().end()},
                   .environment = {message.environment().begin(), message.environment().end()},
                   .working_directory = message.working_directory(),
                   .protocol = message.is_udp() ? Protocol::Udp : Protocol::Tcp,
                   .fixed_port = static_cast<std::uint16_t>(message.port()),
                   .staging_directory = message.staging_directory(),
                   .setup_error = message.setup_error(),
                   .settings = decode_replica_settings(message.settings())};
  for (const sandbox_wire::File& entry : message.substituted_files())
    spec.substituted_files[entry.path()] = entry.content();
  for (sandbox_wire::File& entry : *message.mutable_files()) {
    auto content = std::make_shared<const Bytes>(std::move(*entry.mutable_content()));
    if (entry.role() == kSeedRole) {
      spec.seed_files[entry.path()] = std::move(content);
      continue;
    }
    TOCSIN_ASSIGN_OR_RETURN(digest, Digest::from_bytes(entry.digest()));
    (entry.is_executable() ? spec.code_files : spec.configuration_files)[entry.path()] = {
        digest, std::move(content)};
  }
  return spec;
}

}  // namespace tocsin
