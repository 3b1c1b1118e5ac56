#pragma once

#include <map>
#include <set>

#include "common/digest.h"
#include "platform/files.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// The agent and each worker keep the files of a build in memory.
inline constexpr std::size_t kMaxCopiedFileBytes = std::size_t{512} << 20;

// A file as the live service found it. Copies share the content.
struct BuildFile {
  Digest digest;
  std::shared_ptr<const Bytes> content;
  FileMetadata metadata;  // While it is unchanged, a broker can read the content from the disk.

  bool operator==(const BuildFile& other) const { return digest == other.digest; }
};

[[nodiscard]] Result<BuildFile> read_build_file(const Path& path,
                                                std::size_t max_bytes = kMaxCopiedFileBytes);

// Everything needed to start replicas of one build of a service. Paths are absolute.
struct ReplicaSpec {
  std::vector<std::string> arguments;  // From the program on; "{port}" stands for the private port.
  std::vector<std::string> environment;
  std::string working_directory;
  Protocol protocol = Protocol::Tcp;
  std::uint16_t fixed_port = 0;  // If not 0, the port that the service binds.
  // Both are part of the build's identity. Code leaves out the system libraries.
  std::map<std::string, BuildFile> code_files;
  std::map<std::string, BuildFile> configuration_files;
  // Paths at which replicas get the throwaway pair of settings.tls. They are no part of the
  // identity.
  std::map<std::string, Bytes> substituted_files;
  // By destination. Only a worker has them.
  std::map<std::string, std::shared_ptr<const Bytes>> seed_files;
  std::vector<std::string> private_paths;  // Only the agent has them.
  std::set<Bytes> key_texts;      // Of every TLS key since the service started. See read_key_text.
  std::string staging_directory;  // Private. It receives the replicas' copies of the files.
  // If not empty, the reason why the spec is incomplete. No pool is created from it.
  std::string setup_error;
  ReplicaSettings settings;
};

// Lists `path` itself, or the files in and below it if it is a directory.
[[nodiscard]] Result<std::vector<Path>> list_files(const Path& path);

// `path` is one of list_files(seed.source).
[[nodiscard]] inline std::string get_seed_destination(const SeedData& seed, const Path& path) {
  return seed.destination + path.string().substr(seed.source.size());
}

// Replaces spec.settings, configuration_files and setup_error, and adds requested libraries. A file
// that the spec already has keeps its content.
void apply_replica_settings(ReplicaSpec& spec, const ReplicaSettings& settings,
                            const std::vector<std::string>& private_paths);

// Leaves out what differs between hosts with the same build: directories, ports and the
// environment.
[[nodiscard]] BuildId compute_build_id(const ReplicaSpec& spec);

}  // namespace tocsin
