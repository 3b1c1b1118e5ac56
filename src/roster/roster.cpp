#include "roster/roster.h"

#include <openssl/asn1.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>
#include <unordered_set>

#include "platform/files.h"
#include "roster/host_record.h"
#include "roster/roster_update.h"
#include "roster/supplement.h"

// Format version 1, with the fields of host_record.h.
//   Header     kMagic, format version (2 bytes), operator's public key (32)
//   Counts     roster version (8), site count (2), host count (4)
//   Each site  name
//   Each host  record
//   Signature  Ed25519 (64) over kMagic and the SHA-256 of all preceding bytes
//
// Format version 2 is only a file: the header, the length (4) of a roster in version 1, that
// roster, and its supplement.
namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN ROSTER\n";
constexpr std::uint16_t kFormatVersion = 1;
constexpr std::uint16_t kSupplementedFormatVersion = 2;
// Peers identify a host by this much of its key.
constexpr std::size_t kKeyPrefixBytes = 8;
// The header, the version, the counts of sites and hosts, and the signature.
constexpr std::size_t kFixedBytes = kMagic.size() + sizeof(kFormatVersion) + kPublicKeyBytes +
                                    sizeof(std::uint64_t) + sizeof(std::uint16_t) +
                                    sizeof(std::uint32_t) + kSignatureBytes;

struct Header {
  std::uint16_t format_version = 0;
  PublicKey signer;
};

Bytes encode_header(const Header& header) {
  Bytes encoding(kMagic);
  append_big_endian(encoding, header.format_version);
  return encoding.append(header.signer.get_bytes());
}

Result<Header> read_header(ByteReader& reader) {
  if (reader.read_bytes(kMagic.size(), "magic").value_or("") != kMagic) {
    return make_error("not a signed roster; `tocsin roster sign` creates one");
  }
  TOCSIN_ASSIGN_OR_RETURN(format_version, reader.read_big_endian<std::uint16_t>("format_version"));
  if (format_version != kFormatVersion && format_version != kSupplementedFormatVersion) {
    return make_error("roster has format_version={}, expected 1 or 2", format_version);
  }
  TOCSIN_ASSIGN_OR_RETURN(
      signer, reader.read_bytes(kPublicKeyBytes, "operator_key").and_then(PublicKey::from_bytes));
  return Header{format_version, signer};
}

// Returns the bytes between the header and the signature.
Result<ByteView> verify_encoding(ByteView encoding, const PublicKey& operator_key) {
  ByteReader reader(encoding);
  TOCSIN_ASSIGN_OR_RETURN(header, read_header(reader));
  if (header.signer != operator_key) {
    return make_error("roster is signed by key={}, expected operator_key={}",
                      header.signer.to_string(), operator_key.to_string());
  }
  const ByteView remainder = reader.get_remaining();
  if (remainder.size() < kSignatureBytes || !has_valid_signature(encoding, kMagic, operator_key)) {
    return make_error("roster signature is invalid: the data is truncated or was modified");
  }
  return remainder.substr(0, remainder.size() - kSignatureBytes);
}

Result<> check_count(std::string_view parameter, std::size_t count, std::size_t max_count) {
  if (count == 0 || count > max_count) {
    return make_error("roster has {}={}, expected 1..{}", parameter, count, max_count);
  }
  return {};
}

bool is_printable_utf8(std::string_view text) {
  while (!text.empty()) {
    unsigned long code_point = static_cast<unsigned char>(text.front());
    const int length = code_point < 0x80
                           ? 1
                           : UTF8_getc(reinterpret_cast<const unsigned char*>(text.data()),
                                       static_cast<int>(text.size()), &code_point);
    const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
    if (length <= 0 || is_control || code_point > 0x10ffff) {
      return false;
    }
    text.remove_prefix(length);
  }
  return true;
}

}  // namespace

Result<std::shared_ptr<const Roster>> Roster::decode(Bytes encoding,
                                                     const PublicKey& operator_key) {
  Bytes supplement_encoding;
  ByteReader reader(encoding);
  const bool has_supplement =
      read_header(reader).value_or(Header()).format_version == kSupplementedFormatVersion;
  if (has_supplement) {
    TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint32_t>("roster_length"));
    TOCSIN_ASSIGN_OR_RETURN(base_encoding, reader.read_bytes(length, "roster"));
    if (read_roster_signer(encoding).value() !=
        read_roster_signer(base_encoding).value_or(PublicKey()))
      return make_error("roster has a damaged header");
    supplement_encoding = reader.get_remaining();
    encoding = Bytes(base_encoding);
  }
  TOCSIN_RETURN_IF_ERROR(check_count("byte_count", encoding.size(), kMaxRosterBytes));
  Roster roster;
  roster.encoding_ = std::move(encoding);
  roster.encoding_.shrink_to_fit();
  TOCSIN_ASSIGN_OR_RETURN(body, verify_encoding(roster.encoding_, operator_key));
  TOCSIN_RETURN_IF_ERROR(roster.parse_body(body));
  TOCSIN_RETURN_IF_ERROR(roster.build_key_index());
  roster.digest_ = compute_sha256(roster.encoding_);
  auto base = std::make_shared<const Roster>(std::move(roster));
  if (has_supplement) return add_supplement(base, std::move(supplement_encoding));
  return base;
}

Result<std::shared_ptr<const Roster>> Roster::add_supplement(
    const std::shared_ptr<const Roster>& roster, Bytes supplement_encoding) {
  Roster result;
  result.base_ = remove_supplement(roster);
  TOCSIN_ASSIGN_OR_RETURN(supplement,
                          decode_supplement(std::move(supplement_encoding), *result.base_));
  result.supplement_ = std::move(supplement);
  TOCSIN_RETURN_IF_ERROR(result.merge_supplement());
  TOCSIN_RETURN_IF_ERROR(result.validate_added_hosts());
  return std::make_shared<const Roster>(std::move(result));
}

Result<> Roster::merge_supplement() {
  version_ = base_->version_;
  digest_ = base_->digest_;
  site_names_ = base_->site_names_;
  site_names_.insert(site_names_.end(), supplement_->added_sites.begin(),
                     supplement_->added_sites.end());
  const std::size_t host_count = base_->get_host_count() - supplement_->removed_indexes.size() +
                                 supplement_->record_offsets.size();
  TOCSIN_RETURN_IF_ERROR(check_count("host_count", host_count, kMaxRosterHostCount));
  record_offsets_.reserve(host_count);
  indexes_by_key_.reserve(host_count);

  constexpr HostIndex kRemoved = kMaxRosterHostCount;
  std::vector<HostIndex> new_indexes(base_->get_host_count());
  for (const HostIndex index : supplement_->removed_indexes) new_indexes[index] = kRemoved;
  for (HostIndex index = 0; index < new_indexes.size(); ++index) {
    if (new_indexes[index] == kRemoved) continue;
    new_indexes[index] = get_host_count();
    record_offsets_.push_back(base_->record_offsets_[index]);
  }
  for (const HostIndex index : base_->indexes_by_key_) {
    if (new_indexes[index] != kRemoved) indexes_by_key_.push_back(new_indexes[index]);
  }
  first_added_index_ = get_host_count();
  for (const std::uint32_t offset : supplement_->record_offsets) {
    indexes_by_key_.push_back(get_host_count());
    record_offsets_.push_back(offset);
  }
  std::ranges::inplace_merge(indexes_by_key_, indexes_by_key_.begin() + first_added_index_, {},
                             std::bind_front(&Roster::get_public_key_bytes, this));
  return {};
}

// A host with the name or key prefix of another could take its place outside the issuer's sites.
Result<> Roster::validate_added_hosts() const {
  // Every agent runs this for each revision, and a hash set would allocate for each host.
  std::vector<std::tuple<std::size_t, std::string_view, HostIndex>> names;
  names.reserve(get_host_count());
  bool has_counted_host = false;
  for (HostIndex index = 0; index < get_host_count(); ++index) {
    const std::string_view name = view_host_record(get_record_bytes(index)).name;
    names.emplace_back(std::hash<std::string_view>{}(name), name, index);
    has_counted_host = has_counted_host || get_host(index).is_counted();
  }
  std::ranges::sort(names);
  for (std::size_t position = 1; position < names.size(); ++position) {
    const auto& [hash, name, index] = names[position];
    if (index >= first_added_index_ && hash == std::get<0>(names[position - 1]) &&
        name == std::get<1>(names[position - 1]))
      return make_error("roster lists name={} twice", name);
  }
  const auto duplicate = std::ranges::adjacent_find(indexes_by_key_, {}, [this](HostIndex index) {
    return get_public_key_bytes(index).substr(0, kKeyPrefixBytes);
  });
  if (duplicate != indexes_by_key_.end()) {
    return make_error("the keys of hosts {} and {} start alike", get_host(duplicate[0]).name,
                      get_host(duplicate[1]).name);
  }
  if (!has_counted_host) return make_error("no host would count, so none could renew a lease");
  return {};
}

std::uint64_t Roster::get_revision() const { return supplement_ ? supplement_->revision : 0; }

bool Roster::is_newer_than(const Roster& other) const {
  const auto get_rank = [](const Roster& roster) {
    return std::tuple(roster.version_, roster.get_revision(),
                      roster.supplement_ ? roster.supplement_->digest.as_bytes() : ByteView());
  };
  return get_rank(*this) > get_rank(other);
}

bool Roster::is_issuer(HostIndex index) const {
  return supplement_ && get_public_key_bytes(index) == supplement_->grant.issuer_key.get_bytes();
}

Bytes Roster::encode_file() const {
  if (!supplement_) return encoding_;
  Bytes content =
      encode_header({kSupplementedFormatVersion, read_roster_signer(get_encoding()).value()});
  append_big_endian<std::uint32_t>(content, get_encoding().size());
  return content.append(get_encoding()).append(supplement_->encoding);
}

Result<std::shared_ptr<const Roster>> Roster::load(const Path& path,
                                                   const PublicKey& operator_key) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path, kMaxRosterFileBytes));
  auto roster = decode(std::move(encoding), operator_key);
  if (!roster) {
    return make_error("{}: {}", path.string(), roster.error().message);
  }
  return roster;
}

Result<> Roster::parse_body(ByteView body) {
  ByteReader reader(body);
  TOCSIN_ASSIGN_OR_RETURN(version, reader.read_big_endian<std::uint64_t>("version"));
  TOCSIN_ASSIGN_OR_RETURN(site_count, reader.read_big_endian<std::uint16_t>("site_count"));
  TOCSIN_ASSIGN_OR_RETURN(host_count, reader.read_big_endian<std::uint32_t>("host_count"));
  TOCSIN_RETURN_IF_ERROR(check_count("site_count", site_count, kMaxRosterSiteCount));
  TOCSIN_RETURN_IF_ERROR(check_count("host_count", host_count, kMaxRosterHostCount));
  version_ = version;
  while (site_names_.size() < site_count) {
    TOCSIN_ASSIGN_OR_RETURN(site_name, read_name(reader, "site"));
    site_names_.emplace_back(site_name);
  }
  record_offsets_.reserve(host_count);
  while (record_offsets_.size() < host_count) {
    record_offsets_.push_back(reader.get_remaining().data() - encoding_.data());
    TOCSIN_ASSIGN_OR_RETURN(record, read_host_record(reader));
    if (record.site_index >= site_count) {
      return make_error("host {} has site_index={}, but site_count={}", record.name,
                        record.site_index, site_count);
    }
  }
  if (!reader.get_remaining().empty()) {
    return make_error("roster has {} bytes after its last host", reader.get_remaining().size());
  }
  return {};
}

Result<> Roster::build_key_index() {
  indexes_by_key_.resize(get_host_count());
  std::iota(indexes_by_key_.begin(), indexes_by_key_.end(), 0);
  const auto is_key_less = [this](HostIndex left, HostIndex right) {
    return get_public_key_bytes(left) < get_public_key_bytes(right);
  };
  std::sort(indexes_by_key_.begin(), indexes_by_key_.end(), is_key_less);
  const auto duplicate =
      std::adjacent_find(indexes_by_key_.begin(), indexes_by_key_.end(), std::not_fn(is_key_less));
  if (duplicate != indexes_by_key_.end()) {
    return make_error("roster lists public_key={} twice",
                      encode_hex(get_public_key_bytes(*duplicate)));
  }
  return {};
}

RosterHost Roster::get_host(HostIndex index) const {
  const HostRecord record = view_host_record(get_record_bytes(index));
  const PublicKey public_key = PublicKey::from_bytes(record.public_key).value();
  // No handshake accepts a key of small order, so its host is absent. It keeps its index, on which
  // all hosts must agree.
  return {.name = std::string(record.name),
          .site = site_names_[record.site_index],
          .address = {std::string(record.address), record.port},
          .public_key = public_key,
          .is_intermittent = record.is_intermittent,
          .is_installed = record.is_installed && !public_key.has_small_order(),
          .is_on_probation = get_age(index) < kMatureAge};
}

std::vector<RosterHost> Roster::list_hosts() const {
  std::vector<RosterHost> hosts;
  for (HostIndex index = 0; index < get_host_count(); ++index) {
    hosts.push_back(get_host(index));
  }
  return hosts;
}

ByteView Roster::get_record_bytes(HostIndex index) const {
  return ByteView(index < first_added_index_ ? get_encoding() : supplement_->encoding)
      .substr(record_offsets_[index]);
}

std::uint32_t Roster::get_age(HostIndex index) const {
  return index < first_added_index_ ? kMatureAge : supplement_->get_age(record_offsets_[index]);
}

ByteView Roster::get_public_key_bytes(HostIndex index) const {
  return get_record_bytes(index).substr(0, kPublicKeyBytes);
}

std::uint16_t Roster::get_site_index(HostIndex index) const {
  return load_big_endian<std::uint16_t>(get_record_bytes(index).substr(kPublicKeyBytes));
}

std::optional<HostIndex> Roster::find_host(const PublicKey& public_key) const {
  return find_host_by_prefix(public_key.get_bytes());
}

std::optional<HostIndex> Roster::find_host_by_prefix(ByteView prefix) const {
  const auto match = std::lower_bound(
      indexes_by_key_.begin(), indexes_by_key_.end(), prefix,
      [this](HostIndex index, ByteView key) { return get_public_key_bytes(index) < key; });
  if (match == indexes_by_key_.end() || !get_public_key_bytes(*match).starts_with(prefix)) {
    return std::nullopt;
  }
  return *match;
}

Result<HostIndex> Roster::get_host_index(const PublicKey& public_key) const {
  if (const auto index = find_host(public_key)) {
    return *index;
  }
  return make_error("public_key={} is not in roster version={}", public_key.to_string(), version_);
}

Result<> validate_roster_name(std::string_view parameter, std::string_view name) {
  if (name.empty() || name.size() > kMaxRosterNameBytes || !is_printable_utf8(name)) {
    return make_error("{}=\"{}\" must be 1..{} bytes of UTF-8 without control characters",
                      parameter, escape_bytes(name), kMaxRosterNameBytes);
  }
  return {};
}

Result<> UniqueHostFields::add_host(const RosterHost& host) {
  for (const std::string& field : {"name=" + host.name, "address=" + to_string(host.address),
                                   "public_key=" + host.public_key.to_string()}) {
    if (const auto [entry, is_new] = host_names_by_field_.emplace(field, host.name); !is_new) {
      return make_error("hosts {} and {} both have {}", entry->second, host.name, field);
    }
  }
  return {};
}

namespace {

Result<> validate_host_fields(const std::vector<RosterHost>& hosts) {
  TOCSIN_RETURN_IF_ERROR(check_count("host_count", hosts.size(), kMaxRosterHostCount));
  std::unordered_set<std::string_view> site_names;
  std::size_t byte_count = kFixedBytes;
  for (const RosterHost& host : hosts) {
    Bytes records;
    if (site_names.insert(host.site).second) append_name(records, host.site);
    append_host_record(records, host, 0);
    byte_count += records.size();
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("name", host.name));
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", host.site));
    TOCSIN_RETURN_IF_ERROR(parse_endpoint(to_string(host.address)));
    TOCSIN_RETURN_IF_ERROR(host.public_key.validate_order());
  }
  TOCSIN_RETURN_IF_ERROR(check_count("byte_count", byte_count, kMaxRosterBytes));
  return check_count("site_count", site_names.size(), kMaxRosterSiteCount);
}

Result<> check_unique_fields(const std::vector<RosterHost>& hosts) {
  UniqueHostFields unique_fields;
  for (const RosterHost& host : hosts) TOCSIN_RETURN_IF_ERROR(unique_fields.add_host(host));
  return {};
}

}  // namespace

Result<> validate_roster_hosts(const std::vector<RosterHost>& hosts) {
  return validate_host_fields(hosts).and_then([&] { return check_unique_fields(hosts); });
}

Result<Bytes> sign_roster(std::uint64_t version, const std::vector<RosterHost>& hosts,
                          const PrivateKey& operator_key) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, sign_listed_hosts(version, hosts, operator_key));
  TOCSIN_RETURN_IF_ERROR(check_unique_fields(hosts));
  return encoding;
}

Result<Bytes> sign_listed_hosts(std::uint64_t version, const std::vector<RosterHost>& hosts,
                                const PrivateKey& operator_key) {
  if (version == 0) {
    return make_error("roster has version=0, expected at least 1");
  }
  TOCSIN_RETURN_IF_ERROR(validate_host_fields(hosts));
  // Without a witness every lease is open, also on a host that is cut off.
  if (std::ranges::none_of(hosts, &RosterHost::is_counted))
    return make_error("no host has installed=yes and intermittent=no, so none can renew a lease");
  std::map<std::string_view, std::uint16_t> site_indexes;
  Bytes site_records;
  Bytes host_records;
  for (const RosterHost& host : hosts) {
    const auto [site, is_new] = site_indexes.emplace(host.site, site_indexes.size());
    if (is_new) {
      append_name(site_records, host.site);
    }
    append_host_record(host_records, host, site->second);
  }

  Bytes encoding = encode_header({kFormatVersion, operator_key.get_public_key()});
  append_big_endian(encoding, version);
  append_big_endian<std::uint16_t>(encoding, site_indexes.size());
  append_big_endian<std::uint32_t>(encoding, hosts.size());
  encoding += site_records + host_records;
  append_signature(encoding, kMagic, operator_key);
  return encoding;
}

Result<PublicKey> read_roster_signer(ByteView encoding) {
  ByteReader reader(encoding);
  return read_header(reader).map([](const Header& header) { return header.signer; });
}

}  // namespace tocsin
