#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/effect.h"
#include "common/endpoint.h"
#include "common/session.h"
#include "common/time.h"

namespace tocsin {

// From a block that is reserved for documentation, so no access rule trusts it.
inline constexpr const char* kRemoteClientAddress = "203.0.113.231";

// A file or directory of which every replica gets a fresh, writable copy.
struct SeedData {
  std::string source;       // Absolute path on the host.
  std::string destination;  // Absolute path in the replica.

  bool operator==(const SeedData&) const = default;
};

// A TCP server inside the sandbox that stands in for a back end of the service.
struct BackendStub {
  Endpoint endpoint;  // Any IPv4 address: the sandbox has its own network.
  Bytes greeting;     // Sent on each new connection.
  Bytes reply;        // Sent after each read.

  bool operator==(const BackendStub&) const = default;
};

inline constexpr std::size_t kMaxTlsFileBytes = std::size_t{64} << 10;

// The PEM files of a service that speaks TLS. Replicas find a throwaway pair at the same paths.
struct TlsFiles {
  std::string certificate;
  std::string key;
  Bytes replica_certificate;  // The text of the throwaway pair.
  Bytes replica_key;
  std::vector<std::string> former_digests;  // See sandbox/key_text.h. The agent fills this in.
  // The table names no port, so the first listener is probed for TLS like the others.
  bool is_port_unknown = false;

  bool operator==(const TlsFiles&) const = default;
};

// A further private port of the service, at the address of its first.
struct PrivateListener {
  Protocol protocol = Protocol::Tcp;
  std::uint16_t port = 0;  // 0: the number of the first private port.
  bool uses_tls = false;
  std::uint16_t service_port = 0;  // If not 0, the number that the service uses for `port`.

  bool operator==(const PrivateListener&) const = default;
};

struct ReplicaLimits {
  Duration startup_timeout = std::chrono::seconds(30);
  Duration replay_timeout = std::chrono::seconds(5);          // Wall time of one replay.
  Duration replay_cpu_limit = std::chrono::seconds(1);        // Sum over the replica's processes.
  std::uint64_t max_memory_bytes = std::uint64_t{1} << 30;    // Resident and new shared memory.
  std::uint64_t max_scratch_bytes = std::uint64_t{64} << 20;  // In addition to the seed data.
  std::uint32_t max_task_count = 512;

  bool operator==(const ReplicaLimits&) const = default;
};

// Whether an alert may hold a credential that its proof needs.
enum class CredentialDisclosure : std::uint8_t {
  WhenNeeded,  // Only if no placeholder can stand for it.
  Never,       // Then no other host can check the alert.
  Always,      // Hosts before version 0.6.0 fill no placeholder.
  Auto,        // Like Never, but values stay that are unlikely to be hashed passwords.
};

// What an operator can say about a service's replicas. Most services need none of it.
struct ReplicaSettings {
  // Absolute paths of files and directories that replicas can read. Their content is part of the
  // build's identity. A listed program may also be executed during a replay.
  std::vector<std::string> files;
  // Absolute paths of directories that are empty and writable in each replica.
  std::vector<std::string> scratch_directories;
  std::vector<SeedData> seed_data;
  std::vector<BackendStub> backend_stubs;
  // A benign request for the self-test, and bytes that its reply must contain.
  Bytes probe_request;
  Bytes probe_reply;
  // Sent on each connection before the session, such as a PROXY protocol header.
  Bytes connection_preamble;
  ReplicaLimits limits;
  // Messages that log in to an account of the replicas. They replace a client's login.
  Session login;
  std::optional<TlsFiles> tls;
  std::vector<PrivateListener> extra_listeners;  // Those from listener_index 1 on.
  Bytes authentication_prefix;                   // See binding::AuthenticationSkipper.
  // Replicas start at the execve of the program that listens, not at the command.
  bool skips_wrappers = false;
  // A replica runs for at least this long after it listens, for a service that is not ready then.
  Duration startup_delay{};
  // Set if the live service sees its clients' addresses: the connection_preamble of a client at
  // kRemoteClientAddress.
  std::optional<Bytes> remote_preamble{};
  // From the agent: absolute paths that a replay has tried to load. Those that are shared libraries
  // become part of the build, as if the live service had loaded them.
  std::vector<std::string> requested_libraries;
  CredentialDisclosure credential_disclosure = CredentialDisclosure::Auto;
  bool has_found_tls = false;  // A replica's first listener has answered a ClientHello.
  EffectPolicy effect_policy{};

  // Of the first listener.
  [[nodiscard]] bool uses_tls() const { return (tls && !tls->is_port_unknown) || has_found_tls; }
  [[nodiscard]] std::size_t count_listeners() const { return extra_listeners.size() + 1; }
  bool operator==(const ReplicaSettings&) const = default;
};

// Returns `arguments` with every "{port}" replaced.
[[nodiscard]] std::vector<std::string> substitute_port(std::vector<std::string> arguments,
                                                       std::uint16_t port);

}  // namespace tocsin
