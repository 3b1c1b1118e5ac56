#include "config/applied_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/service_config.h"
#include "overlay/types.h"

// The file is kMagic, waited_ms (8 bytes), and fields that start with their length (4): the applied
// policy, the newest one unless it is the same, the site, each adoption's service, unit and "1" or
// "0", and optionally the host's key. The SHA-256 of all that follows.
namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN POLICY STATE 1\n";

void append_field(Bytes& output, ByteView field) {
  append_big_endian<std::uint32_t>(output, field.size());
  output += field;
}

void add_adopted_units(const Policy& policy, const PolicyState& state, Config& config,
                       std::vector<std::string>& errors) {
  for (const auto& [name, unit] : policy.list_units(state.site)) {
    const auto adoption = state.adoptions.find(name);
    const auto is_conflicting = [&, &name = name, &unit = unit](const ServiceConfig& service) {
      return service.name == name || service.target.unit == unit;
    };
    if (adoption == state.adoptions.end() || adoption->second.unit != unit ||
        std::ranges::any_of(config.services, is_conflicting))
      continue;
    if (config.services.size() >= overlay::kMaxServiceCount) {
      errors.push_back(
          fmt::format("service={} exceeds max_service_count={}", name, overlay::kMaxServiceCount));
      continue;
    }
    config.services.emplace_back(make_unit_service(name, unit)).guard.mode = GuardMode::Observe;
  }
}

}  // namespace

Path get_policy_state_path(const Config& config) { return config.data_directory / "policy"; }

Bytes encode_policy_state(const PolicyState& state) {
  Bytes encoding(kMagic);
  append_big_endian(encoding, state.waited_ms);
  append_field(encoding, state.applied_encoding);
  append_field(encoding,
               state.newest_encoding == state.applied_encoding ? "" : state.newest_encoding);
  append_field(encoding, state.site);
  for (const auto& [name, adoption] : state.adoptions) {
    append_field(encoding, name);
    append_field(encoding, adoption.unit);
    append_field(encoding, adoption.has_recorded_build ? "1" : "0");
  }
  if (!state.host_key.empty()) append_field(encoding, state.host_key);
  return encoding.append(compute_sha256(encoding).as_bytes());
}

Result<PolicyState> decode_policy_state(ByteView encoding) {
  const ByteView content = encoding.substr(0, encoding.size() - kDigestBytes);
  if (!content.starts_with(kMagic) || !encoding.ends_with(compute_sha256(content).as_bytes()))
    return make_error("the saved policy is damaged");
  ByteReader reader(content.substr(kMagic.size()));
  TOCSIN_ASSIGN_OR_RETURN(waited_ms, reader.read_big_endian<std::uint64_t>("waited_ms"));
  std::vector<Bytes> fields;
  while (!reader.get_remaining().empty()) {
    TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint32_t>("field_length"));
    TOCSIN_ASSIGN_OR_RETURN(field, reader.read_bytes(length, "field"));
    fields.emplace_back(field);
  }
  if (fields.size() < 3 || fields.size() % 3 == 2)
    return make_error("the saved policy has field_count={}", fields.size());
  PolicyState state{fields[0], fields[1].empty() ? fields[0] : fields[1], waited_ms, fields[2]};
  if (fields.size() % 3 == 1) state.host_key = fields.back();
  for (std::size_t index = 3; index + 2 < fields.size(); index += 3)
    state.adoptions[fields[index]] = {fields[index + 1], fields[index + 2] == "1"};
  return state;
}

Result<> impose_policy(const Policy& policy, const PolicyState& state, Config& config) {
  if (!config.follows_policy) return {};
  std::vector<std::string> errors;
  const std::size_t own_count = config.services.size();
  add_adopted_units(policy, state, config, errors);
  for (std::size_t index = 0; index < config.services.size(); ++index) {
    ServiceConfig& service = config.services[index];
    GuardServiceSettings settings = service.guard;
    for (const PolicyRule& rule : policy.rules) {
      if (!rule.has_service(service.name) || !rule.has_site(state.site)) continue;
      settings.mode = rule.mode.value_or(settings.mode);
      settings.gate_policy = rule.gate_policy.value_or(settings.gate_policy);
      settings.exempt_networks = rule.exempt_networks.value_or(settings.exempt_networks);
    }
    if (const Result<> result = validate_guard_settings(settings); !result) {
      errors.push_back(fmt::format("service={}: {}", service.name, result.error().message));
      continue;
    }
    if (index >= own_count && !state.adoptions.at(service.name).has_recorded_build)
      settings.mode = GuardMode::Observe;
    service.guard = std::move(settings);
  }
  if (errors.empty()) return {};
  return make_error("{}", fmt::join(errors, "; "));
}

std::map<std::string, std::string> impose_saved_policy(Config& config) {
  const Result<PolicyState> state =
      read_file(get_policy_state_path(config), kMaxPolicyStateBytes).and_then(decode_policy_state);
  if (!state || !config.follows_policy) return {};
  const Result<Policy> policy = decode_policy(state->applied_encoding, config.operator_key);
  if (!policy) return {};
  std::ignore = impose_policy(*policy, *state, config);
  return policy->list_units(state->site);
}

Result<Config> load_config_with_policy(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(path));
  impose_saved_policy(config);
  return config;
}

}  // namespace tocsin
