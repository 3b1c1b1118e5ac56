#include "roster/issuer_grant.h"

#include <algorithm>
#include <charconv>

#include "roster/host_record.h"

// kMagic, roster digest (32 bytes), issuer's key (32), rate count (4), then in milliseconds the
// rate period, probation and expiry (8 each), reviewed revision (8), site count (2), each site's
// name, and the operator's signature.
namespace tocsin {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr ByteView kMagic = "TOCSIN ISSUER 1\n";
constexpr std::uint32_t kMaxRateCount = 100'000;
constexpr std::chrono::days kMaxDuration{365};
constexpr auto kRateUnits = std::to_array<std::pair<std::string_view, Duration>>(
    {{"s", 1s}, {"min", 1min}, {"h", 1h}, {"d", 24h}});

Result<> validate_grant(const IssuerGrant& grant) {
  TOCSIN_RETURN_IF_ERROR(grant.issuer_key.validate_order());
  TOCSIN_RETURN_IF_ERROR(parse_enrolment_rate(to_string(grant.rate)));
  for (const auto& [name, duration] :
       {std::pair("probation", grant.probation), std::pair("expiry", grant.expiry)}) {
    if (duration < 1s || duration > kMaxDuration)
      return make_error("{}={}ms is outside 1s..365d", name, duration / 1ms);
  }
  if (grant.sites.size() > kMaxRosterSiteCount)
    return make_error("site_count={} exceeds {}", grant.sites.size(), kMaxRosterSiteCount);
  for (const std::string& site : grant.sites)
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", site));
  return {};
}

Result<Duration> read_duration(ByteReader& reader, std::string_view field_name) {
  TOCSIN_ASSIGN_OR_RETURN(count, reader.read_big_endian<std::uint64_t>(field_name));
  return milliseconds(std::min<std::uint64_t>(count, kMaxDuration / 1ms + 1));
}

}  // namespace

Result<EnrolmentRate> parse_enrolment_rate(std::string_view text) {
  std::uint32_t count = 0;
  const char* const end = text.data() + text.size();
  const std::string_view suffix(std::from_chars(text.data(), end, count).ptr, end);
  for (const auto& [unit, period] : kRateUnits) {
    if (count > 0 && count <= kMaxRateCount && suffix.starts_with('/') && suffix.substr(1) == unit)
      return EnrolmentRate{count, period};
  }
  return make_error(R"(rate="{}" is not a number from 1 to {}, followed by /s, /min, /h or /d)",
                    escape_bytes(text), kMaxRateCount);
}

std::string to_string(const EnrolmentRate& rate) {
  for (const auto& [unit, period] : kRateUnits) {
    if (period == rate.period) return fmt::format("{}/{}", rate.count, unit);
  }
  return fmt::format("{}/{}ms", rate.count, rate.period / 1ms);
}

// Hosts renew four times as often, which is at most 20 per second for the fleet.
Duration IssuerGrant::get_absence_timeout(std::size_t host_count) const {
  return std::max<Duration>({probation / 4, 1min, static_cast<std::int64_t>(host_count) * 200ms});
}

bool IssuerGrant::allows_site(std::string_view site) const {
  return sites.empty() || std::ranges::find(sites, site) != sites.end();
}

Result<Bytes> sign_issuer_grant(const IssuerGrant& grant, const PrivateKey& operator_key) {
  TOCSIN_RETURN_IF_ERROR(validate_grant(grant));
  Bytes encoding(kMagic);
  encoding.append(grant.roster_digest.as_bytes()).append(grant.issuer_key.get_bytes());
  append_big_endian(encoding, grant.rate.count);
  for (const Duration duration : {grant.rate.period, grant.probation, grant.expiry})
    append_big_endian<std::uint64_t>(encoding, duration / 1ms);
  append_big_endian(encoding, grant.reviewed_revision);
  append_big_endian<std::uint16_t>(encoding, grant.sites.size());
  for (const std::string& site : grant.sites) append_name(encoding, site);
  append_signature(encoding, kMagic, operator_key);
  return encoding;
}

Result<IssuerGrant> decode_issuer_grant(ByteView encoding, const PublicKey& operator_key) {
  if (!encoding.starts_with(kMagic) || !has_valid_signature(encoding, kMagic, operator_key)) {
    return make_error("the issuer's grant is damaged, or not signed by operator_key={}",
                      operator_key.to_string());
  }
  ByteReader reader(encoding.substr(0, encoding.size() - kSignatureBytes));
  TOCSIN_RETURN_IF_ERROR(reader.read_bytes(kMagic.size(), "magic"));
  TOCSIN_ASSIGN_OR_RETURN(
      digest, reader.read_bytes(kDigestBytes, "roster_digest").and_then(Digest::from_bytes));
  TOCSIN_ASSIGN_OR_RETURN(
      key, reader.read_bytes(kPublicKeyBytes, "issuer_key").and_then(PublicKey::from_bytes));
  TOCSIN_ASSIGN_OR_RETURN(count, reader.read_big_endian<std::uint32_t>("rate_count"));
  TOCSIN_ASSIGN_OR_RETURN(period, read_duration(reader, "rate_period"));
  TOCSIN_ASSIGN_OR_RETURN(probation, read_duration(reader, "probation"));
  TOCSIN_ASSIGN_OR_RETURN(expiry, read_duration(reader, "expiry"));
  TOCSIN_ASSIGN_OR_RETURN(revision, reader.read_big_endian<std::uint64_t>("reviewed_revision"));
  TOCSIN_ASSIGN_OR_RETURN(site_count, reader.read_big_endian<std::uint16_t>("site_count"));
  IssuerGrant grant{digest, key, {}, {count, period}, probation, expiry, revision};
  while (grant.sites.size() < site_count) {
    TOCSIN_ASSIGN_OR_RETURN(site, read_name(reader, "site"));
    grant.sites.emplace_back(site);
  }
  if (!reader.get_remaining().empty())
    return make_error("the grant has {} bytes after its last site", reader.get_remaining().size());
  TOCSIN_RETURN_IF_ERROR(validate_grant(grant));
  return grant;
}

}  // namespace tocsin
