#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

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

[[nodiscard]] std::string_view to_string(ResourceKind kind);
// Returns a clause such as `the replica lacks file="/srv/passwords"`, in printable ASCII.
[[nodiscard]] std::string describe_gap(const ReplicaGap& gap);

}  // namespace tocsin
