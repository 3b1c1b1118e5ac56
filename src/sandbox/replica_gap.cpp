#include "sandbox/replica_gap.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "common/bytes.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxNameBytes = 256;

}  // namespace

std::optional<ReplicaGap> find_host_file(const std::vector<std::string>& paths) {
  constexpr std::size_t kMaxNameCount = 3;
  std::vector<std::string> names;
  for (auto entry = paths.rbegin(); entry != paths.rend() && names.size() < kMaxNameCount;
       ++entry) {
    std::filesystem::path path = *entry;
    std::error_code error;
    bool is_present = exists(path, error);
    while (error == std::errc::permission_denied && path.has_relative_path()) {
      path = path.parent_path();
      is_present = exists(path, error);
    }
    const std::string name = escape_bytes(path.string(), kMaxNameBytes);
    if (is_present && std::ranges::count(names, name) == 0) names.push_back(name);
  }
  if (names.empty()) return std::nullopt;
  return ReplicaGap{ResourceKind::File, fmt::format("{}", fmt::join(names, ", "))};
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
