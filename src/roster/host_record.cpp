#include "roster/host_record.h"

#include "common/digest.h"

namespace tocsin {
namespace {

constexpr std::uint8_t kIntermittentFlag = 1;
constexpr std::uint8_t kInstalledFlag = 2;
constexpr std::size_t kFixedRecordBytes = kPublicKeyBytes + 5;

Bytes make_signed_message(ByteView magic, ByteView content) {
  return Bytes(magic).append(compute_sha256(content).as_bytes());
}

std::string_view view_name(ByteView encoding) {
  return encoding.substr(1, static_cast<std::uint8_t>(encoding.front()));
}

}  // namespace

void append_name(Bytes& output, std::string_view name) {
  append_big_endian(output, static_cast<std::uint8_t>(name.size()));
  output += name;
}

Result<std::string_view> read_name(ByteReader& reader, std::string_view field_name) {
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
  append_name(output, host.address.address);
  append_name(output, host.name);
}

Result<HostRecord> read_host_record(ByteReader& reader) {
  const ByteView encoding = reader.get_remaining();
  TOCSIN_RETURN_IF_ERROR(reader.read_bytes(kFixedRecordBytes, "host"));
  TOCSIN_RETURN_IF_ERROR(read_name(reader, "address"));
  TOCSIN_RETURN_IF_ERROR(read_name(reader, "name"));
  return view_host_record(encoding);
}

HostRecord view_host_record(ByteView encoding) {
  const auto flags = static_cast<std::uint8_t>(encoding[kPublicKeyBytes + 2]);
  const std::string_view address = view_name(encoding.substr(kFixedRecordBytes));
  return {.public_key = encoding.substr(0, kPublicKeyBytes),
          .site_index = load_big_endian<std::uint16_t>(encoding.substr(kPublicKeyBytes)),
          .is_intermittent = (flags & kIntermittentFlag) != 0,
          .is_installed = (flags & kInstalledFlag) != 0,
          .port = load_big_endian<std::uint16_t>(encoding.substr(kPublicKeyBytes + 3)),
          .address = address,
          .name = view_name(encoding.substr(kFixedRecordBytes + 1 + address.size()))};
}

void append_signature(Bytes& content, ByteView magic, const PrivateKey& key) {
  content += key.sign_message(make_signed_message(magic, content));
}

bool has_valid_signature(ByteView encoding, ByteView magic, const PublicKey& key) {
  if (encoding.size() < kSignatureBytes) return false;
  const std::size_t content_bytes = encoding.size() - kSignatureBytes;
  return key.verify_signature(make_signed_message(magic, encoding.substr(0, content_bytes)),
                              encoding.substr(content_bytes));
}

}  // namespace tocsin
