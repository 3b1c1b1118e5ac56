#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/session.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// The port that replaces "{port}" in a replica. Each replica has its own network.
inline constexpr std::uint16_t kDefaultReplicaPort = 61000;

// With this entry in a command's environment, "{port}" is ordinary text. `service adopt` sets it.
inline constexpr const char* kLiteralCommandVariable = "TOCSIN_LITERAL_COMMAND=1";

// Limits on one spec. Files that are not held open are copied.
inline constexpr std::size_t kMaxReplicaFileCount = 8192;
inline constexpr std::size_t kMaxCopiedFileBytes = std::size_t{256} << 20;

enum class FileRole : std::uint8_t {
  Code,           // An executable or library; part of the build's identity.
  Configuration,  // A script or a listed file; part of the build's identity.
  Support,        // Differs between hosts without changing the build, like /etc/ld.so.cache.
  Seed,           // Writable, and restored for each replica.
};

// One regular file of a replica. Its content is fixed when the service starts, so replacing the
// file on disk does not affect replicas.
struct ReplicaFile {
  FileRole role = FileRole::Code;
  bool is_executable = false;
  // Code and large files are held open. If `descriptor` is null, `content` is the file's content.
  std::shared_ptr<const FileDescriptor> descriptor;
  Bytes content;
  bool is_private = false;  // Its mode lets only the owner read it, which daemons check.
  // Who can read a private file on the host. The group is 0 unless its mode bit is set.
  std::uint32_t owner_id = 0;
  std::uint32_t reader_group_id = 0;
  std::uint64_t sparse_size_bytes = 0;  // Zeros extend a Seed file's content to this size.
};

// A file of the service's data. A replica reads zeros instead of its content.
struct DataFile {
  unsigned mode = 0;  // The permission bits.
  std::uint64_t size_bytes = 0;
};

struct FileOwner {
  std::uint32_t user_id = 0;
  std::uint32_t group_id = 0;
};

// A listening socket that the service manager passes to the service; see sd_listen_fds(3).
struct ActivatedSocket {
  int type = 0;   // SOCK_STREAM or another of its kind.
  Bytes address;  // The result of getsockname.
  bool is_ipv6_only = false;

  bool operator==(const ActivatedSocket&) const = default;
};

// Everything needed to start replicas of one build of a service. Copies share the open files.
struct ReplicaSpec {
  std::string program;                   // Absolute path.
  std::vector<std::string> arguments;    // From argv[0]; "{port}" stands for `port`.
  std::vector<std::string> environment;  // NAME=VALUE
  std::string working_directory = "/";
  Protocol protocol = Protocol::Tcp;
  std::uint16_t port = kDefaultReplicaPort;
  std::uint32_t user_id = 0;  // The IDs that the live service starts with.
  std::uint32_t group_id = 0;

  // The replica's file system. All keys are absolute paths whose directories are not symlinks.
  std::map<std::string, ReplicaFile> files;
  std::map<std::string, DataFile> data_files;  // None is in `files` or a runtime directory.
  std::map<std::string, std::string> symlinks;
  std::set<std::string> scratch_directories;
  // The permission bits of directories that exist, whether or not they hold a file of the spec.
  std::map<std::string, unsigned> directory_modes;
  // Directories of installed packages that are shared read-only, like an interpreter's library.
  std::set<std::string> runtime_directories;
  // Files and directories in them that are the service's data. Only `files` shows through these.
  std::set<std::string> hidden_paths;
  // Seed files and their directories that stand in for state, unless the settings name them.
  std::set<std::string> substituted_paths;
  // The service's own programs and their directories. A replay runs them like listed ones.
  std::set<std::string> helper_paths;
  // The service has another root directory than the agent, which so cannot tell what a replica
  // lacks.
  bool has_own_root = false;
  bool requires_client_certificate = false;  // A TLS listener ends a handshake without one.
  // Not empty if the start checks who owns its files; see OwnerEmulation.
  std::map<std::string, FileOwner> emulated_owners;
  std::vector<ActivatedSocket> activated_sockets;  // From descriptor 3 on.
  // True in a confined pool owner, whose runtime directories are overlays already. Not encoded.
  bool has_runtime_overlays = false;
  // The data files that the start reads. Replicas lack them.
  std::set<std::string> unlisted_files;
  // Paths at which calls of the live service failed while it started; for error messages.
  std::set<std::string> absent_paths;
  // What else the start has consulted; see start_gaps.h.
  std::set<std::string> consulted_paths;
  // If not empty, the reason why the spec is incomplete. No pool is created from it.
  std::string setup_error;
  // Further names of a replica's loopback interface, for a start that fails without the host's.
  std::set<std::string> interface_names{};

  ReplicaSettings settings;
};

[[nodiscard]] bool has_literal_command(const ReplicaSpec& spec);
// Removes the variables that announce passed descriptors; see sd_listen_fds(3).
void remove_descriptor_variables(std::vector<std::string>& environment);
// Returns the spec's command with `port` for each "{port}", unless the command is literal.
[[nodiscard]] ProgramInvocation expand_command(const ReplicaSpec& spec, std::uint16_t port);

// By listener index. No port is 0.
[[nodiscard]] std::vector<PrivateListener> list_replica_listeners(const ReplicaSpec& spec);

// Transfers a spec with its open files over a Unix socket. Sending writes a few bytes only, so it
// does not block on an idle socket. Receiving blocks, and reads nothing past the spec.
[[nodiscard]] Result<> send_replica_spec(int socket, const ReplicaSpec& spec);
[[nodiscard]] Result<ReplicaSpec> receive_replica_spec(int socket);

// Workers mount the runtime directories with the agent's permissions, which the process that has
// recorded the spec may lack. Removes those that overlap one of the canonical private_paths.
[[nodiscard]] ReplicaSpec remove_private_directories(ReplicaSpec spec,
                                                     const std::vector<std::string>& private_paths);

// Resolves a program name with the spec's PATH and working directory.
[[nodiscard]] Result<Path> find_program(const std::string& name, const ReplicaSpec& spec);

// Returns a spec without files for a command with the caller's environment, directory and user.
// A non-empty working_directory replaces the caller's.
[[nodiscard]] Result<ReplicaSpec> describe_command(const std::vector<std::string>& command,
                                                   const std::vector<std::string>& variables = {},
                                                   const std::string& working_directory = {});

// Describes a command that is not running, from the files now on disk and the caller's environment
// and directory. It finds scripts, interpreters and linked libraries; libraries that the service
// opens itself must be named in `command` or listed in settings.files.
[[nodiscard]] Result<ReplicaSpec> make_replica_spec(const std::vector<std::string>& command,
                                                    Protocol protocol,
                                                    const ReplicaSettings& settings = {});
// Finds the same files for a spec from describe_command, except those inside `private_paths`.
[[nodiscard]] Result<ReplicaSpec> add_command_files(const ReplicaSpec& spec,
                                                    std::vector<std::string> private_paths);

}  // namespace tocsin
