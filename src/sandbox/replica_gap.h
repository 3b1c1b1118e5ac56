#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin {

enum class ResourceKind : std::uint8_t {
  File,        // It was absent, read-only or without its content.
  Helper,      // A program that was skipped.
  BackEnd,     // A server that was unreachable, or for which a stub answered.
  SystemCall,  // The sandbox refused it.
  Login,       // The client's credentials or address, for which the replica has its own.
  Limit,       // A member of ReplicaLimits.
};
inline constexpr std::size_t kResourceKindCount = 6;

// A resource that the live service has, and that a replay lacked or got a substitute for.
struct ReplicaGap {
  ResourceKind kind = ResourceKind::File;
  std::string name;  // A path, an address, the name of a system call, or a limit with its value.

  bool operator==(const ReplicaGap&) const = default;
};

// What a replay has asked for in vain. A replica's owner cannot see the host's files, so the agent
// examines the paths.
struct ReplayAudit {
  std::optional<ReplicaGap> gap;           // The first that is certain.
  std::vector<std::string> unknown_paths;  // Each is a gap if the host has it.
  std::vector<std::string> library_paths;  // See select_libraries.
};

// Names the last few paths that this host has, because the last is the likeliest to matter. A path
// that the caller may not examine becomes the directory that denies access, so an alert cannot
// invent a name.
[[nodiscard]] std::optional<ReplicaGap> find_host_file(const std::vector<std::string>& paths);

[[nodiscard]] std::string_view to_string(ResourceKind kind);
// Returns a clause such as `the replica lacks file="/srv/passwords"`, in printable ASCII.
[[nodiscard]] std::string describe_gap(const ReplicaGap& gap);

}  // namespace tocsin
