#include "roster/roster.h"

#include <openssl/asn1.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>
#include <unordered_set>

#include "common/digest.h"
#include "platform/files.h"

// Format version 1. Integers are big-endian, and a string is a length byte and UTF-8 text.
//   Header     kMagic, format version (2 bytes), operator's public key (32)
//   Counts     roster version (8), site count (2), host count (4)
//   Each site  name
//   Each host  public key (32), site index (2), flags (1), port (2), address, name
//   Signature  Ed25519 (64) over kMagic and the SHA-256 of all preceding bytes
namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN ROSTER\n";
constexpr std::uint16_t kFormatVersion = 1;
constexpr std::uint8_t kIntermittentFlag = 1;
constexpr std::uint8_t kInstalledFlag = 2;
// The header, the version, the counts of sites and hosts, and the signature.
constexpr std::size_t kFixedBytes = kMagic.size() + sizeof(kFormatVersion) + kPublicKeyBytes +
                                    sizeof(std::uint64_t) + sizeof(std::uint16_t) +
                                    sizeof(std::uint32_t) + kSignatureBytes;

struct HostRecord {
  ByteView public_key;
  std::uint16_t site_index = 0;
  std::uint8_t flags = 0;
  std::uint16_t port = 0;
  std::string_view address;
  std::string_view name;
};

void append_string(Bytes& output, std::string_view text) {
  append_big_endian(output, static_cast<std::uint8_t>(text.size()));
  output += text;
}

Result<std::string_view> read_string(ByteReader& reader, std::string_view field_name) {
  TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint8_t>(field_name));
  TOCSIN_ASSIGN_OR_RETURN(text, reader.read_bytes(length, field_name));
  TOCSIN_RETURN_IF_ERROR(validate_roster_name(field_name, text));
  return text;
}

void append_host_record(Bytes& output, const RosterHost& host, std::uint16_t site_index) {
  output += host.public_key.get_bytes();
  append_big_endian(output, site_index);
  append_big_endian<std::uint8_t>(output, (host.is_intermittent ? kIntermittentFlag : 0) |
                                              (host.is_installed ? kInstalledFlag : 0));
  append_big_endian(output, host.address.port);
  append_string(output, host.address.address);
  append_string(output, host.name);
}

Result<HostRecord> read_host_record(ByteReader& reader) {
  TOCSIN_ASSIGN_OR_RETURN(public_key, reader.read_bytes(kPublicKeyBytes, "public_key"));
  TOCSIN_ASSIGN_OR_RETURN(site_index, reader.read_big_endian<std::uint16_t>("site_index"));
  TOCSIN_ASSIGN_OR_RETURN(flags, reader.read_big_endian<std::uint8_t>("flags"));
  TOCSIN_ASSIGN_OR_RETURN(port, reader.read_big_endian<std::uint16_t>("port"));
  TOCSIN_ASSIGN_OR_RETURN(address, read_string(reader, "address"));
  TOCSIN_ASSIGN_OR_RETURN(name, read_string(reader, "name"));
  return HostRecord{public_key, site_index, flags, port, address, name};
}

Result<PublicKey> read_header(ByteReader& reader) {
  if (reader.read_bytes(kMagic.size(), "magic").value_or("") != kMagic) {
    return make_error("not a signed roster; `tocsin roster sign` creates one");
  }
  TOCSIN_ASSIGN_OR_RETURN(format_version, reader.read_big_endian<std::uint16_t>("format_version"));
  if (format_version != kFormatVersion) {
    return make_error("roster has format_version={}, expected {}", format_version, kFormatVersion);
  }
  return reader.read_bytes(kPublicKeyBytes, "operator_key").and_then(PublicKey::from_bytes);
}

Bytes make_signed_message(ByteView content) {
  return Bytes(kMagic).append(compute_sha256(content).as_bytes());
}

// Returns the bytes between the header and the signature.
Result<ByteView> verify_encoding(ByteView encoding, const PublicKey& operator_key) {
  ByteReader reader(encoding);
  TOCSIN_ASSIGN_OR_RETURN(signer, read_header(reader));
  if (signer != operator_key) {
    return make_error("roster is signed by key={}, expected operator_key={}", signer.to_string(),
                      operator_key.to_string());
  }
  const ByteView remainder = reader.get_remaining();
  const std::size_t content_bytes = encoding.size() - kSignatureBytes;
  if (remainder.size() < kSignatureBytes ||
      !operator_key.verify_signature(make_signed_message(encoding.substr(0, content_bytes)),
                                     encoding.substr(content_bytes))) {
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
  TOCSIN_RETURN_IF_ERROR(check_count("byte_count", encoding.size(), kMaxRosterBytes));
  Roster roster;
  roster.encoding_ = std::move(encoding);
  roster.encoding_.shrink_to_fit();
  TOCSIN_ASSIGN_OR_RETURN(body, verify_encoding(roster.encoding_, operator_key));
  TOCSIN_RETURN_IF_ERROR(roster.parse_body(body));
  TOCSIN_RETURN_IF_ERROR(roster.build_key_index());
  return std::make_shared<const Roster>(std::move(roster));
}

Result<std::shared_ptr<const Roster>> Roster::load(const Path& path,
                                                   const PublicKey& operator_key) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path, kMaxRosterBytes));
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
    TOCSIN_ASSIGN_OR_RETURN(site_name, read_string(reader, "site"));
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
  ByteReader reader(ByteView(encoding_).substr(record_offsets_[index]));
  const HostRecord record = read_host_record(reader).value();
  const PublicKey public_key = PublicKey::from_bytes(record.public_key).value();
  // No handshake accepts a key of small order, so its host is absent. It keeps its index, on which
  // all hosts must agree.
  return {.name = std::string(record.name),
          .site = site_names_[record.site_index],
          .address = {std::string(record.address), record.port},
          .public_key = public_key,
          .is_intermittent = (record.flags & kIntermittentFlag) != 0,
          .is_installed = (record.flags & kInstalledFlag) != 0 && !public_key.has_small_order()};
}

std::vector<RosterHost> Roster::list_hosts() const {
  std::vector<RosterHost> hosts;
  for (HostIndex index = 0; index < get_host_count(); ++index) {
    hosts.push_back(get_host(index));
  }
  return hosts;
}

ByteView Roster::get_public_key_bytes(HostIndex index) const {
  return ByteView(encoding_).substr(record_offsets_[index], kPublicKeyBytes);
}

std::uint16_t Roster::get_site_index(HostIndex index) const {
  return load_big_endian<std::uint16_t>(
      ByteView(encoding_).substr(record_offsets_[index] + kPublicKeyBytes));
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

Result<> validate_roster_hosts(const std::vector<RosterHost>& hosts) {
  TOCSIN_RETURN_IF_ERROR(check_count("host_count", hosts.size(), kMaxRosterHostCount));
  UniqueHostFields unique_fields;
  std::unordered_set<std::string_view> site_names;
  std::size_t byte_count = kFixedBytes;
  for (const RosterHost& host : hosts) {
    Bytes records;
    if (site_names.insert(host.site).second) append_string(records, host.site);
    append_host_record(records, host, 0);
    byte_count += records.size();
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("name", host.name));
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", host.site));
    TOCSIN_RETURN_IF_ERROR(parse_endpoint(to_string(host.address)));
    TOCSIN_RETURN_IF_ERROR(host.public_key.validate_order());
    TOCSIN_RETURN_IF_ERROR(unique_fields.add_host(host));
  }
  TOCSIN_RETURN_IF_ERROR(check_count("byte_count", byte_count, kMaxRosterBytes));
  return check_count("site_count", site_names.size(), kMaxRosterSiteCount);
}

Result<Bytes> sign_roster(std::uint64_t version, const std::vector<RosterHost>& hosts,
                          const PrivateKey& operator_key) {
  if (version == 0) {
    return make_error("roster has version=0, expected at least 1");
  }
  TOCSIN_RETURN_IF_ERROR(validate_roster_hosts(hosts));
  // Without a witness every lease is open, also on a host that is cut off.
  if (std::ranges::none_of(hosts, &RosterHost::is_counted))
    return make_error("no host has installed=yes and intermittent=no, so none can renew a lease");
  std::map<std::string_view, std::uint16_t> site_indexes;
  Bytes site_records;
  Bytes host_records;
  for (const RosterHost& host : hosts) {
    const auto [site, is_new] = site_indexes.emplace(host.site, site_indexes.size());
    if (is_new) {
      append_string(site_records, host.site);
    }
    append_host_record(host_records, host, site->second);
  }

  Bytes encoding(kMagic);
  append_big_endian(encoding, kFormatVersion);
  encoding += operator_key.get_public_key().get_bytes();
  append_big_endian(encoding, version);
  append_big_endian<std::uint16_t>(encoding, site_indexes.size());
  append_big_endian<std::uint32_t>(encoding, hosts.size());
  encoding += site_records + host_records;
  encoding += operator_key.sign_message(make_signed_message(encoding));
  return encoding;
}

Result<PublicKey> read_roster_signer(ByteView encoding) {
  ByteReader reader(encoding);
  return read_header(reader);
}

}  // namespace tocsin
