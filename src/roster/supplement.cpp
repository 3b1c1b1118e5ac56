#include "roster/supplement.h"

#include <algorithm>
#include <unordered_map>

#include "roster/host_record.h"

// Format version 1, with the fields of host_record.h.
//   Header        kMagic, grant length (4 bytes), grant, revision (8), tick (4)
//   Sites         count (2), each name. Their indexes follow those of the roster's sites.
//   Removed hosts count (4), each index (4)
//   Added hosts   count (4), each join tick (4) and host record
//   Signature     of the issuer; in revision 1, of the operator
//
// A delta is kDeltaMagic and a list of operations: an offset (4) and a length (4) of bytes to copy,
// and then a length (2) and that many new bytes.
namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN SUPPLEMENT 1\n";
constexpr ByteView kDeltaMagic = "D";
constexpr std::size_t kTickBytes = sizeof(std::uint32_t);
constexpr std::size_t kFlagsOffset = kPublicKeyBytes + sizeof(std::uint16_t);
constexpr std::size_t kMaxLiteralBytes = UINT16_MAX;

Result<> read_header(ByteReader& reader, const Roster& base, Supplement& supplement) {
  if (reader.read_bytes(kMagic.size(), "magic").value_or("") != kMagic)
    return make_error("not a roster supplement of format version 1");
  TOCSIN_ASSIGN_OR_RETURN(grant_bytes, reader.read_big_endian<std::uint32_t>("grant_length"));
  TOCSIN_ASSIGN_OR_RETURN(encoded_grant, reader.read_bytes(grant_bytes, "grant"));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, read_roster_signer(base.get_encoding()));
  TOCSIN_ASSIGN_OR_RETURN(grant, decode_issuer_grant(encoded_grant, operator_key));
  if (grant.roster_digest != base.get_digest())
    return make_error("the issuer's grant is not for roster version={}", base.get_version());
  TOCSIN_ASSIGN_OR_RETURN(revision, reader.read_big_endian<std::uint64_t>("revision"));
  TOCSIN_ASSIGN_OR_RETURN(tick, reader.read_big_endian<std::uint32_t>("tick"));
  if (revision == 0 || !has_valid_signature(supplement.encoding, kMagic,
                                            revision == 1 ? operator_key : grant.issuer_key)) {
    return make_error("the signature of the roster's revision={} is invalid", revision);
  }
  supplement.grant = std::move(grant);
  supplement.encoded_grant = encoded_grant;
  supplement.revision = revision;
  supplement.tick = tick;
  return {};
}

// Returns whether the grant allows each site, by site index.
Result<std::vector<bool>> read_sites(ByteReader& reader, const Roster& base,
                                     Supplement& supplement) {
  TOCSIN_ASSIGN_OR_RETURN(count, reader.read_big_endian<std::uint16_t>("site_count"));
  const std::vector<std::string>& base_sites = base.get_site_names();
  if (base_sites.size() + count > kMaxRosterSiteCount)
    return make_error("site_count={} exceeds {}", base_sites.size() + count, kMaxRosterSiteCount);
  const std::set<std::string_view> granted_sites(supplement.grant.sites.begin(),
                                                 supplement.grant.sites.end());
  std::set<std::string_view> names;
  std::vector<bool> is_allowed;
  for (const std::string& site : base_sites) {
    names.insert(site);
    is_allowed.push_back(granted_sites.empty() || granted_sites.contains(site));
  }
  while (supplement.added_sites.size() < count) {
    TOCSIN_ASSIGN_OR_RETURN(site, read_name(reader, "site"));
    if (!names.insert(site).second) return make_error("site={} is listed twice", site);
    if (!granted_sites.empty() && !granted_sites.contains(site))
      return make_error("the issuer may not add site={}", site);
    supplement.added_sites.emplace_back(site);
    is_allowed.push_back(true);
  }
  return is_allowed;
}

Result<> read_removals(ByteReader& reader, const Roster& base,
                       const std::vector<bool>& is_site_allowed, Supplement& supplement) {
  TOCSIN_ASSIGN_OR_RETURN(count, reader.read_big_endian<std::uint32_t>("removal_count"));
  std::vector<HostIndex>& indexes = supplement.removed_indexes;
  while (indexes.size() < count) {
    TOCSIN_ASSIGN_OR_RETURN(index, reader.read_big_endian<HostIndex>("removed_index"));
    if (index >= base.get_host_count() || (!indexes.empty() && index <= indexes.back()))
      return make_error("removed_index={} is out of order or range", index);
    if (!is_site_allowed[base.get_site_index(index)]) {
      const RosterHost host = base.get_host(index);
      return make_error("the issuer may not remove host={} of site={}", host.name, host.site);
    }
    indexes.push_back(index);
  }
  return {};
}

// The issuer may change the address of a listed host, and mark it as absent.
bool is_listed_host(const HostRecord& record, const Roster& base) {
  const std::optional<HostIndex> index = base.find_host_by_prefix(record.public_key);
  if (!index) return false;
  HostRecord listed = view_host_record(base.get_record_bytes(*index));
  listed.address = record.address;
  listed.port = record.port;
  listed.is_installed &= record.is_installed;
  return listed == record;
}

Result<> read_additions(ByteReader& reader, const Roster& base,
                        const std::vector<bool>& is_site_allowed, Supplement& supplement) {
  TOCSIN_ASSIGN_OR_RETURN(count, reader.read_big_endian<std::uint32_t>("addition_count"));
  for (ByteView previous_key; supplement.record_offsets.size() < count;) {
    TOCSIN_ASSIGN_OR_RETURN(join_tick, reader.read_big_endian<std::uint32_t>("join_tick"));
    TOCSIN_ASSIGN_OR_RETURN(record, read_host_record(reader));
    if (record.public_key <= std::exchange(previous_key, record.public_key))
      return make_error("the key of host={} is out of order", record.name);
    if (record.site_index >= is_site_allowed.size() || !is_site_allowed[record.site_index])
      return make_error("the issuer may not add host={} to site_index={}", record.name,
                        record.site_index);
    if (join_tick > supplement.tick || (join_tick == 0 && !is_listed_host(record, base)))
      return make_error("host={} has an invalid join_tick={}", record.name, join_tick);
    supplement.record_offsets.push_back(record.public_key.data() - supplement.encoding.data());
  }
  return {};
}

// Cuts the encoding into the parts that a revision keeps or changes as a whole.
std::vector<ByteView> split_encoding(const Supplement& supplement) {
  const ByteView encoding = supplement.encoding;
  std::size_t offset = kMagic.size() + sizeof(std::uint32_t) + supplement.encoded_grant.size();
  std::vector<std::size_t> offsets = {0, offset};
  offset += sizeof(supplement.revision) + kTickBytes + sizeof(std::uint16_t);
  for (const std::string& site : supplement.added_sites)
    offsets.push_back(std::exchange(offset, offset + 1 + site.size()));
  // The indexes are between two counts.
  for (std::size_t count = supplement.removed_indexes.size() + 2; count > 0; --count)
    offsets.push_back(std::exchange(offset, offset + sizeof(HostIndex)));
  for (const std::uint32_t record_offset : supplement.record_offsets)
    offsets.insert(offsets.end(), {record_offset - kTickBytes, record_offset + kFlagsOffset,
                                   record_offset + kFlagsOffset + 1});
  offsets.insert(offsets.end(), {encoding.size() - kSignatureBytes, encoding.size()});
  std::vector<ByteView> parts;
  for (std::size_t index = 1; index < offsets.size(); ++index)
    parts.push_back(encoding.substr(offsets[index - 1], offsets[index] - offsets[index - 1]));
  return parts;
}

}  // namespace

std::uint32_t Supplement::get_join_tick(std::uint32_t record_offset) const {
  return load_big_endian<std::uint32_t>(ByteView(encoding).substr(record_offset - kTickBytes));
}

std::uint32_t Supplement::get_age(std::uint32_t record_offset) const {
  const std::uint32_t join_tick = get_join_tick(record_offset);
  return join_tick == 0 ? kMatureAge : std::min(tick - join_tick, kMatureAge);
}

Result<std::shared_ptr<const Supplement>> decode_supplement(Bytes encoding, const Roster& base) {
  if (encoding.size() < kSignatureBytes || encoding.size() > kMaxRosterBytes)
    return make_error("the roster's supplement has byte_count={}", encoding.size());
  const auto supplement = std::make_shared<Supplement>();
  supplement->encoding = std::move(encoding);
  supplement->encoding.shrink_to_fit();
  const ByteView bytes = supplement->encoding;
  ByteReader reader(bytes.substr(0, bytes.size() - kSignatureBytes));
  TOCSIN_RETURN_IF_ERROR(read_header(reader, base, *supplement));
  TOCSIN_ASSIGN_OR_RETURN(is_site_allowed, read_sites(reader, base, *supplement));
  TOCSIN_RETURN_IF_ERROR(read_removals(reader, base, is_site_allowed, *supplement));
  TOCSIN_RETURN_IF_ERROR(read_additions(reader, base, is_site_allowed, *supplement));
  if (const std::size_t count = reader.get_remaining().size(); count > 0)
    return make_error("the roster's supplement has {} bytes after its last host", count);
  supplement->digest = compute_sha256(bytes);
  return supplement;
}

SupplementContent get_supplement_content(const Roster& roster) {
  const Supplement& supplement = *roster.get_supplement();
  SupplementContent content{Bytes(supplement.encoded_grant),
                            supplement.revision,
                            supplement.tick,
                            supplement.added_sites,
                            {supplement.removed_indexes.begin(), supplement.removed_indexes.end()}};
  HostIndex index = roster.get_host_count() - supplement.record_offsets.size();
  for (const std::uint32_t offset : supplement.record_offsets) {
    const RosterHost host = roster.get_host(index++);
    content.added_hosts.emplace_hint(content.added_hosts.end(), host.public_key,
                                     AddedHost{host, supplement.get_join_tick(offset)});
  }
  return content;
}

Bytes sign_supplement(SupplementContent content, const Roster& base, const PrivateKey& key) {
  std::unordered_map<std::string, std::uint16_t> site_indexes;
  for (const std::string& site : base.get_site_names())
    site_indexes.emplace(site, site_indexes.size());
  for (const std::string& site : content.added_sites)
    site_indexes.emplace(site, site_indexes.size());
  Bytes records;
  for (const auto& [public_key, added] : content.added_hosts) {
    const auto [site, is_new] = site_indexes.try_emplace(added.host.site, site_indexes.size());
    if (is_new) content.added_sites.push_back(added.host.site);
    append_big_endian(records, added.join_tick);
    append_host_record(records, added.host, site->second);
  }

  Bytes encoding(kMagic);
  append_big_endian<std::uint32_t>(encoding, content.encoded_grant.size());
  encoding += content.encoded_grant;
  append_big_endian(encoding, content.revision);
  append_big_endian(encoding, content.tick);
  append_big_endian<std::uint16_t>(encoding, content.added_sites.size());
  for (const std::string& site : content.added_sites) append_name(encoding, site);
  append_big_endian<std::uint32_t>(encoding, content.removed_indexes.size());
  for (const HostIndex index : content.removed_indexes) append_big_endian(encoding, index);
  append_big_endian<std::uint32_t>(encoding, content.added_hosts.size());
  encoding += records;
  append_signature(encoding, kMagic, key);
  return encoding;
}

Result<std::shared_ptr<const Roster>> authorise_issuer(const std::shared_ptr<const Roster>& base,
                                                       IssuerGrant grant,
                                                       const PrivateKey& operator_key) {
  grant.roster_digest = base->get_digest();
  TOCSIN_ASSIGN_OR_RETURN(encoded_grant, sign_issuer_grant(grant, operator_key));
  return Roster::add_supplement(
      base, sign_supplement({.encoded_grant = encoded_grant}, *base, operator_key));
}

Bytes make_supplement_delta(const Supplement& previous, const Supplement& next) {
  std::unordered_map<ByteView, std::size_t> offsets;
  offsets.reserve(2 * previous.record_offsets.size());
  for (const ByteView part : split_encoding(previous)) {
    if (part.size() > 1) offsets.emplace(part, part.data() - previous.encoding.data());
  }
  Bytes delta(kDeltaMagic);
  std::size_t copy_offset = 0;
  std::size_t copy_length = 0;
  Bytes literal;
  const auto append_operation = [&] {
    append_big_endian<std::uint32_t>(delta, copy_offset);
    append_big_endian<std::uint32_t>(delta, std::exchange(copy_length, 0));
    append_big_endian<std::uint16_t>(delta, std::min(literal.size(), kMaxLiteralBytes));
    delta += ByteView(literal).substr(0, kMaxLiteralBytes);
    literal.erase(0, kMaxLiteralBytes);
  };
  for (const ByteView part : split_encoding(next)) {
    if (literal.empty() &&
        ByteView(previous.encoding).substr(copy_offset + copy_length).starts_with(part)) {
      copy_length += part.size();
    } else if (const auto entry = offsets.find(part); entry != offsets.end()) {
      while (copy_length > 0 || !literal.empty()) append_operation();
      copy_offset = entry->second;
      copy_length = part.size();
    } else {
      literal += part;
    }
  }
  while (copy_length > 0 || !literal.empty()) append_operation();
  return delta;
}

bool is_supplement_delta(ByteView encoding) { return encoding.starts_with(kDeltaMagic); }

Result<Bytes> apply_supplement_delta(ByteView previous_encoding, ByteView delta) {
  if (!is_supplement_delta(delta)) return make_error("not a delta of a roster supplement");
  Bytes encoding;
  for (ByteReader reader(delta.substr(kDeltaMagic.size())); !reader.get_remaining().empty();) {
    TOCSIN_ASSIGN_OR_RETURN(offset, reader.read_big_endian<std::uint32_t>("copy_offset"));
    TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint32_t>("copy_length"));
    TOCSIN_ASSIGN_OR_RETURN(literal_length, reader.read_big_endian<std::uint16_t>("new_length"));
    TOCSIN_ASSIGN_OR_RETURN(literal, reader.read_bytes(literal_length, "new_bytes"));
    if (offset > previous_encoding.size() || length > previous_encoding.size() - offset)
      return make_error("copy_offset={} and copy_length={} are out of range", offset, length);
    // Otherwise a small delta could cost much memory before its signature is checked.
    if (encoding.size() + length + literal.size() > previous_encoding.size() + delta.size())
      return make_error("the delta copies more than the previous supplement holds");
    encoding.append(previous_encoding.substr(offset, length)).append(literal);
  }
  return encoding;
}

}  // namespace tocsin
