#pragma once

#include "common/digest.h"
#include "roster/roster.h"
#include "tests/support/result_matchers.h"

namespace tocsin {

inline PrivateKey make_sample_key(std::size_t index) {
  return require_value(PrivateKey::from_seed(compute_sha256(std::to_string(index)).as_bytes()));
}

inline PrivateKey make_sample_operator_key() { return make_sample_key(kMaxRosterHostCount); }

// Host I has make_sample_key(I).
inline std::vector<RosterHost> make_sample_hosts(std::size_t host_count) {
  std::vector<RosterHost> hosts;
  for (std::size_t index = 0; index < host_count; ++index) {
    hosts.push_back({fmt::format("host-{}", index),
                     fmt::format("site-{}", index % 3),
                     {"127.0.0.1", static_cast<std::uint16_t>(1 + index)},
                     make_sample_key(index).get_public_key(),
                     index % 2 == 1,
                     index % 4 < 2});
  }
  return hosts;
}

inline std::shared_ptr<const Roster> make_sample_roster(const std::vector<RosterHost>& hosts,
                                                        std::uint64_t version = 1) {
  const PrivateKey key = make_sample_operator_key();
  return require_value(
      Roster::decode(require_value(sign_roster(version, hosts, key)), key.get_public_key()));
}

}  // namespace tocsin
