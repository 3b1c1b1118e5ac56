#pragma once

#include <map>

#include "config/config.h"
#include "roster/roster.h"

// The fleet's policy (docs/policy.md). It can name units and choose among the settings below, and
// nothing else: it has no command, path or filter.
namespace tocsin {

inline constexpr std::size_t kMaxPolicyBytes = std::size_t{256} << 10;

// The lists of sites and hosts in rules and stages are sorted.
//
// An unset member leaves the setting to earlier rules, and then to the host's own file.
struct PolicyRule {
  std::string service;             // Empty: every service.
  std::vector<std::string> sites;  // Empty: every site.
  std::string unit;                // Adopted as `service` on the hosts where it runs.
  std::optional<GuardMode> mode;
  std::optional<GatePolicy> gate_policy;
  std::optional<std::vector<IpNetwork>> exempt_networks;
  std::vector<std::string> retired_filters;  // Prefixes of IDs, in lower-case hexadecimal.

  [[nodiscard]] bool has_site(std::string_view site) const;
  [[nodiscard]] bool has_service(std::string_view name) const {
    return service.empty() || service == name;
  }
};

struct PolicyStage {
  std::vector<std::string> sites;  // Empty: every site.
  std::vector<std::string> hosts;  // Empty: every host of those.
  double share = 1;                // Of those hosts, chosen by their keys.
  Duration delay{};                // From the policy's arrival on a host.
};

struct Policy {
  std::uint64_t version = 0;
  std::vector<PolicyRule> rules;
  std::vector<PolicyStage> stages;  // Never empty.

  // The index of the first stage that has the host.
  [[nodiscard]] std::optional<std::size_t> find_stage(const RosterHost& host) const;
  // By service name.
  [[nodiscard]] std::map<std::string, std::string> list_units(std::string_view site) const;
  [[nodiscard]] bool retires_filter(std::string_view site, std::string_view service,
                                    std::string_view filter_id) const;
};

// The error has one line for each mistake, in the form FILE:LINE: KEY=VALUE: REASON.
[[nodiscard]] Result<Policy> parse_policy(std::string_view text, const Path& path);

// A release that cannot parse the text still knows the version, and passes the policy on.
struct SignedPolicy {
  std::uint64_t version = 0;
  std::string text;
};

[[nodiscard]] Bytes sign_policy(const SignedPolicy& policy, const PrivateKey& operator_key);
// Verifies the signature before it reads anything else.
[[nodiscard]] Result<SignedPolicy> verify_policy(ByteView encoding, const PublicKey& operator_key);
// Verifies and parses.
[[nodiscard]] Result<Policy> decode_policy(ByteView encoding, const PublicKey& operator_key);

}  // namespace tocsin
