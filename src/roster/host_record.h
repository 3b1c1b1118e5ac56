#pragma once

#include "roster/roster.h"

// The fields that a roster and its supplement encode alike. Integers are big-endian, and a string
// is a length byte and UTF-8 text.
namespace tocsin {

// Public key (32 bytes), site index (2), flags (1), port (2), address, name. The views refer into
// the encoding.
struct HostRecord {
  ByteView public_key;
  std::uint16_t site_index = 0;
  bool is_intermittent = false;
  bool is_installed = false;
  std::uint16_t port = 0;
  std::string_view address;
  std::string_view name;

  bool operator==(const HostRecord&) const = default;
};

void append_name(Bytes& output, std::string_view name);
[[nodiscard]] Result<std::string_view> read_name(ByteReader& reader, std::string_view field_name);

void append_host_record(Bytes& output, const RosterHost& host, std::uint16_t site_index);
[[nodiscard]] Result<HostRecord> read_host_record(ByteReader& reader);
// Requires that read_host_record has accepted the start of `encoding`.
[[nodiscard]] HostRecord view_host_record(ByteView encoding);

// Appends the signature of `magic` and the SHA-256 of `content`.
void append_signature(Bytes& content, ByteView magic, const PrivateKey& key);
[[nodiscard]] bool has_valid_signature(ByteView encoding, ByteView magic, const PublicKey& key);

}  // namespace tocsin
