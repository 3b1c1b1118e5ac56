#pragma once

#include "config/policy.h"

// The policy that is in force on a host, and its file in the data directory.
namespace tocsin {

// A unit that the policy names and that this host runs.
struct PolicyAdoption {
  std::string unit;
  // Until then it is observed, because enforcing would hold its input meanwhile.
  bool has_recorded_build = false;

  bool operator==(const PolicyAdoption&) const = default;
};
using PolicyAdoptions = std::map<std::string, PolicyAdoption>;  // By service name.

// The agent writes it, so root trusts only what the operator has signed in it.
struct PolicyState {
  Bytes applied_encoding;  // Empty without a policy, like newest_encoding.
  Bytes newest_encoding;
  std::uint64_t waited_ms = 0;  // Of the newest policy's delay.
  std::string site;
  PolicyAdoptions adoptions;
  Bytes host_key;  // Stages and adoptions hold only for the host that has saved them.

  bool operator==(const PolicyState&) const = default;
};

inline constexpr std::size_t kMaxPolicyStateBytes = 4 * kMaxPolicyBytes;

[[nodiscard]] Path get_policy_state_path(const Config& config);
[[nodiscard]] Bytes encode_policy_state(const PolicyState& state);
[[nodiscard]] Result<PolicyState> decode_policy_state(ByteView encoding);

// Adds the adopted units that `policy` names and `config` lacks, and overrides the settings of all
// services. The error names the services that cannot take theirs; those keep what they had.
[[nodiscard]] Result<> impose_policy(const Policy& policy, const PolicyState& state,
                                     Config& config);

// Imposes the saved policy in force on `config`, and returns the units that it names for this host,
// by service name. Without a valid and readable policy, it changes nothing.
std::map<std::string, std::string> impose_saved_policy(Config& config);
// The services as the agent runs them.
[[nodiscard]] Result<Config> load_config_with_policy(const Path& path);

}  // namespace tocsin
