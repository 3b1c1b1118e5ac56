#pragma once

#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/result.h"

// What the overlay reads from an encoded alert without decoding it, and the alert's compressed
// form.
//
// Every version starts with the magic, the version byte and the type byte.
namespace tocsin::overlay {

inline constexpr std::size_t kAlertHeaderBytes = 6;
// The newest version that release 0.5.0 decodes.
inline constexpr std::uint8_t kMaxLegacyAlertVersion = 3;

// Returns 0 if encoded_alert is too short to have a version.
[[nodiscard]] std::uint8_t get_alert_version(ByteView encoded_alert);

// Whether every host of this peer protocol decodes the alert.
[[nodiscard]] inline bool is_universal_alert(ByteView encoded_alert) {
  return get_alert_version(encoded_alert) <= 2;
}

// True if only a later release can check the alert, because of its version or its type.
[[nodiscard]] bool has_unknown_format(ByteView encoded_alert);

// True if some release that relays unknown formats may not know this one. Such a host needs the
// record's signature even if it runs the claimed build.
[[nodiscard]] inline bool may_be_unknown_to_peers(ByteView encoded_alert) {
  return get_alert_version(encoded_alert) > kMaxLegacyAlertVersion;
}

// The compressed form exists only between hosts: the magic, version 255 and one Zstandard frame
// that states its content size. Returns std::nullopt if that would save no datagram. The result
// is the same in each call of one process.
[[nodiscard]] std::optional<Bytes> compress_alert(ByteView encoded_alert);
// Replaces a compressed form with its alert, and leaves other bytes as they are. Validates
// untrusted bytes, and allocates at most kMaxEncodedAlertBytes.
[[nodiscard]] Result<> decompress_alert(Bytes& transferred_alert);

}  // namespace tocsin::overlay
