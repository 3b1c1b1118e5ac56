#include "enrolment/issuer_registry.h"

#include <utility>

// kMagic, a Header, the budget's times in microseconds, each token's ID and record, each HostEntry,
// and the SHA-256 of all that.
namespace tocsin {
namespace {

using overlay::read_field;
using overlay::write_field;

constexpr ByteView kMagic = "TOCSIN REGISTRY 2\n";
constexpr std::chrono::microseconds kBudgetUnit{1};

struct Header {
  std::uint64_t run_time_ms = 0;
  std::uint64_t lease_time_ms = 0;
  std::uint64_t tick_time_ms = 0;
  std::uint64_t roster_version = 0;
  std::uint64_t roster_revision = 0;
  std::uint64_t token_count = 0;
  TOCSIN_WIRE_FIELDS(run_time_ms, lease_time_ms, tick_time_ms, roster_version, roster_revision,
                     token_count);
};

struct HostEntry {
  enrolment::WireHost host;
  std::uint8_t state = 0;
  std::uint8_t contact = 0;
  Bytes token_id;
  std::uint64_t revision = 0;
  std::uint64_t renewal_time_ms = 0;
  TOCSIN_WIRE_FIELDS(host, state, contact, token_id, revision, renewal_time_ms);
};

}  // namespace

Bytes encode_issuer_registry(const IssuerRegistry& registry) {
  Bytes encoding(kMagic);
  write_field(encoding,
              Header{registry.run_time_ms, registry.lease_time_ms, registry.tick_time_ms,
                     registry.roster_version, registry.roster_revision, registry.tokens.size()});
  for (const TimePoint time : registry.budget.get_full_times())
    write_field(encoding, static_cast<std::uint64_t>(time.time_since_epoch() / kBudgetUnit));
  for (const auto& [token_id, token] : registry.tokens) {
    write_field(encoding, token_id);
    write_field(encoding, token);
  }
  for (const auto& [key, entry] : registry.hosts) {
    write_field(encoding, HostEntry{enrolment::to_wire_host(entry.host),
                                    static_cast<std::uint8_t>(entry.state),
                                    static_cast<std::uint8_t>(entry.contact), entry.token_id,
                                    entry.revision, entry.renewal_time_ms});
  }
  return encoding.append(compute_sha256(encoding).as_bytes());
}

Result<IssuerRegistry> decode_issuer_registry(ByteView encoding) {
  const auto damage = make_error("the issuer's registry is damaged");
  if (encoding.size() < kMagic.size() + kDigestBytes || !encoding.starts_with(kMagic))
    return damage;
  ByteView input = encoding.substr(0, encoding.size() - kDigestBytes);
  if (!encoding.ends_with(compute_sha256(input).as_bytes())) return damage;
  input.remove_prefix(kMagic.size());
  Header header;
  if (!read_field(input, header)) return damage;
  IssuerRegistry registry{header.run_time_ms, header.lease_time_ms, header.tick_time_ms,
                          header.roster_version, header.roster_revision};
  ChangeBudget::FullTimes full_times;
  for (TimePoint& time : full_times) {
    std::uint64_t unit_count = 0;
    if (!read_field(input, unit_count) ||
        std::cmp_greater(unit_count, Duration::max() / 2 / kBudgetUnit))
      return damage;
    time = TimePoint(static_cast<std::int64_t>(unit_count) * kBudgetUnit);
  }
  registry.budget = ChangeBudget(full_times);
  for (std::uint64_t index = 0; index < header.token_count; ++index) {
    Bytes token_id;
    if (!read_field(input, token_id) || !read_field(input, registry.tokens[token_id]))
      return damage;
  }
  for (HostEntry entry; !input.empty();) {
    if (!read_field(input, entry)) return damage;
    const RosterHost host = enrolment::from_wire_host(entry.host);
    registry.hosts[host.public_key] = {host,
                                       static_cast<IssuerRegistry::HostState>(entry.state),
                                       static_cast<IssuerRegistry::Contact>(entry.contact),
                                       entry.token_id,
                                       entry.revision,
                                       entry.renewal_time_ms};
  }
  return registry;
}

}  // namespace tocsin
