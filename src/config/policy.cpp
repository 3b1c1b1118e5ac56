#include "config/policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/service_config.h"
#include "roster/host_record.h"
#include "roster/unicode.h"

// A signed policy is kMagic, the version (8 bytes), the TOML text and the operator's signature.
namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN POLICY 1\n";
constexpr std::int64_t kMaxVersion = std::int64_t{1} << 53;
constexpr std::size_t kMinFilterIdLength = 8;
constexpr std::size_t kMaxRuleCount = 4096;
constexpr std::chrono::days kMaxDelay{30};

Result<std::string> parse_name(std::string_view text) {
  TOCSIN_RETURN_IF_ERROR(validate_roster_name("name", text));
  return normalise_text(text);
}

Result<std::string> parse_adopted_unit(std::string_view text) {
  TOCSIN_ASSIGN_OR_RETURN(unit, parse_unit_name(text));
  if (unit == "tocsin.service" || unit.starts_with("tocsin-guard.") ||
      unit.starts_with("tocsin-loader."))
    return make_error("Tocsin cannot protect itself");
  if (text.ends_with(".socket")) return make_error("name the service that the socket starts");
  return unit;
}

Result<std::string> parse_filter_id(std::string_view text) {
  std::string filter_id(text);
  for (char& digit : filter_id)
    digit = static_cast<char>(digit >= 'A' && digit <= 'F' ? digit + 32 : digit);
  if (text.size() >= kMinFilterIdLength && text.size() <= 2 * kDigestBytes &&
      filter_id.find_first_not_of("0123456789abcdef") == std::string::npos)
    return filter_id;
  return make_error("expected {} to {} hexadecimal digits of a filter's ID", kMinFilterIdLength,
                    2 * kDigestBytes);
}

Result<Duration> parse_delay(std::string_view text) {
  Result<Duration> delay = parse_duration(text);
  if (delay && *delay <= kMaxDelay) return delay;
  return make_error(R"(expected a duration from "0s" to "30d")");
}

// An empty list would select everything, which a script's unset variable must not do.
void read_names(TableReader& reader, std::string_view key, std::vector<std::string>& names) {
  reader.read_parsed_list(key, names, parse_name);
  std::ranges::sort(names);
  if (reader.has_key(key) && names.empty() && !reader.has_errors())
    reader.report_error(key, "expected at least one name; omit the key to select all");
}

PolicyRule read_rule(TableReader& reader) {
  PolicyRule rule;
  reader.read_parsed("service", rule.service, parse_service_name);
  read_names(reader, "sites", rule.sites);
  reader.read_parsed("unit", rule.unit, parse_adopted_unit);
  if (reader.has_key("unit")) reader.require_keys({"service"});
  reader.read_parsed("mode", rule.mode, parse_guard_mode);
  reader.read_parsed("gate_policy", rule.gate_policy, parse_gate_policy);
  std::vector<IpNetwork> networks;
  reader.read_parsed_list("exempt_networks", networks, parse_ip_network);
  if (reader.has_key("exempt_networks")) rule.exempt_networks = networks;
  reader.read_parsed_list("retired_filters", rule.retired_filters, parse_filter_id);
  if (reader.has_errors()) return rule;

  // The limits that hold for any service.
  ServiceConfig service = make_unit_service("policy", "policy.service");
  service.guard.exempt_networks = networks;
  if (const Result<> result = validate_guard_settings(service.guard); !result)
    reader.report_error("exempt_networks", result.error().message);
  if (rule.unit.empty() && !rule.mode && !rule.gate_policy && !rule.exempt_networks &&
      !reader.has_key("retired_filters")) {
    reader.report_table_error(
        "the rule sets none of unit, mode, gate_policy, exempt_networks and retired_filters");
  }
  return rule;
}

void check_unit_is_unique(TableReader& reader, const PolicyRule& rule, const Policy& policy) {
  for (const PolicyRule& other : policy.rules) {
    if (rule.unit.empty() || other.unit != rule.unit || other.service == rule.service) continue;
    // Alerts name the service, so they would not protect the other hosts.
    return reader.report_error(
        "unit", fmt::format("an earlier rule calls it service=\"{}\"", other.service));
  }
}

void read_policy(TableReader& reader, Policy& policy) {
  reader.require_keys({"version"});
  reader.read_integer("version", policy.version, 1, kMaxVersion);
  reader.read_table_list("rule", [&](TableReader& table) {
    PolicyRule rule = read_rule(table);
    if (policy.rules.size() == kMaxRuleCount)
      return table.report_table_error(
          fmt::format("the rule exceeds max_rule_count={}", kMaxRuleCount));
    check_unit_is_unique(table, rule, policy);
    policy.rules.push_back(std::move(rule));
  });
  reader.read_table_list("stage", [&](TableReader& table) {
    if (!reader.has_errors() && !policy.stages.empty() && policy.stages.back().sites.empty() &&
        policy.stages.back().hosts.empty() && policy.stages.back().share == 1) {
      table.report_table_error("the stage has no host, because the one before it has them all");
    }
    PolicyStage& stage = policy.stages.emplace_back();
    read_names(table, "sites", stage.sites);
    read_names(table, "hosts", stage.hosts);
    table.read_share("share", stage.share);
    table.read_parsed("delay", stage.delay, parse_delay);
  });
  if (policy.stages.empty()) policy.stages.emplace_back();
}

bool is_selected(const std::vector<std::string>& names, std::string_view name) {
  return names.empty() || std::binary_search(names.begin(), names.end(), name);
}

}  // namespace

bool PolicyRule::has_site(std::string_view site) const { return is_selected(sites, site); }

std::optional<std::size_t> Policy::find_stage(const RosterHost& host) const {
  // The same for every version, so a larger share includes the hosts of a smaller one.
  const double position =
      load_big_endian<std::uint32_t>(compute_sha256(host.public_key.get_bytes()).as_bytes()) *
      0x1p-32;
  for (std::size_t index = 0; index < stages.size(); ++index) {
    const PolicyStage& stage = stages[index];
    if (is_selected(stage.sites, host.site) && is_selected(stage.hosts, host.name) &&
        position < stage.share)
      return index;
  }
  return std::nullopt;
}

std::map<std::string, std::string> Policy::list_units(std::string_view site) const {
  std::map<std::string, std::string> units;
  for (const PolicyRule& rule : rules) {
    if (!rule.unit.empty() && rule.has_site(site)) units[rule.service] = rule.unit;
  }
  return units;
}

bool Policy::retires_filter(std::string_view site, std::string_view service,
                            std::string_view filter_id) const {
  return std::ranges::any_of(rules, [&](const PolicyRule& rule) {
    return std::ranges::any_of(
               rule.retired_filters,
               [&](const std::string& prefix) { return filter_id.starts_with(prefix); }) &&
           rule.has_service(service) && rule.has_site(site);
  });
}

Result<Policy> parse_policy(std::string_view text, const Path& path) {
  if (text.size() > kMaxPolicyBytes)
    return make_error("{}: byte_count={} exceeds {}", path.string(), text.size(), kMaxPolicyBytes);
  Policy policy;
  TOCSIN_RETURN_IF_ERROR(
      read_toml(text, path, [&](TableReader& reader) { read_policy(reader, policy); }));
  return policy;
}

Bytes sign_policy(const SignedPolicy& policy, const PrivateKey& operator_key) {
  Bytes encoding(kMagic);
  append_big_endian(encoding, policy.version);
  encoding += policy.text;
  append_signature(encoding, kMagic, operator_key);
  return encoding;
}

Result<SignedPolicy> verify_policy(ByteView encoding, const PublicKey& operator_key) {
  constexpr std::size_t kFixedBytes = kMagic.size() + sizeof(std::uint64_t) + kSignatureBytes;
  if (!encoding.starts_with(kMagic) || encoding.size() < kFixedBytes ||
      encoding.size() > kFixedBytes + kMaxPolicyBytes)
    return make_error("not a signed policy; `tocsin policy sign` creates one");
  if (!has_valid_signature(encoding, kMagic, operator_key)) {
    return make_error("the policy is damaged, or not signed by operator_key={}",
                      operator_key.to_string());
  }
  const ByteView body = encoding.substr(kMagic.size());
  return SignedPolicy{load_big_endian<std::uint64_t>(body),
                      Bytes(body.substr(sizeof(std::uint64_t), encoding.size() - kFixedBytes))};
}

Result<Policy> decode_policy(ByteView encoding, const PublicKey& operator_key) {
  TOCSIN_ASSIGN_OR_RETURN(verified, verify_policy(encoding, operator_key));
  TOCSIN_ASSIGN_OR_RETURN(policy, parse_policy(verified.text, "policy"));
  if (policy.version == verified.version) return policy;
  return make_error("the policy is signed as version={}, but its text has version={}",
                    verified.version, policy.version);
}

}  // namespace tocsin
