#include "sandbox/replica_gap.h"

#include <fmt/core.h>

#include <array>
#include <filesystem>

#include "common/bytes.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxNameBytes = 256;

}  // namespace

std::optional<ReplicaGap> find_host_file(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    std::error_code error;
    if (std::filesystem::exists(path, error) || error == std::errc::permission_denied)
      return ReplicaGap{ResourceKind::File, escape_bytes(path, kMaxNameBytes)};
  }
  return std::nullopt;
}

std::string_view to_string(ResourceKind kind) {
  constexpr std::array<std::string_view, kResourceKindCount> kNames = {
      "file", "helper", "back_end", "system_call", "login", "limit"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string describe_gap(const ReplicaGap& gap) {
  const std::string name = is_printable_ascii(gap.name) ? gap.name.substr(0, kMaxNameBytes)
                                                        : escape_bytes(gap.name, kMaxNameBytes);
  return fmt::format("the replica {} {}=\"{}\"",
                     gap.kind == ResourceKind::Limit ? "reaches" : "lacks", to_string(gap.kind),
                     name);
}

}  // namespace tocsin
