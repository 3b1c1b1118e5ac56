#include "sandbox/replica_gap.h"

#include <fmt/core.h>

#include <array>

#include "common/bytes.h"

namespace tocsin {

std::string_view to_string(ResourceKind kind) {
  constexpr std::array<std::string_view, kResourceKindCount> kNames = {
      "file", "helper", "back_end", "system_call", "login", "limit"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string describe_gap(const ReplicaGap& gap) {
  constexpr std::size_t kMaxNameBytes = 256;
  const std::string name = is_printable_ascii(gap.name) ? gap.name.substr(0, kMaxNameBytes)
                                                        : escape_bytes(gap.name, kMaxNameBytes);
  return fmt::format("the replica {} {}=\"{}\"",
                     gap.kind == ResourceKind::Limit ? "reaches" : "lacks", to_string(gap.kind),
                     name);
}

}  // namespace tocsin
