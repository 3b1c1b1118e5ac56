#pragma once

#include <string>
#include <string_view>

#include "common/digest.h"
#include "common/replay_script.h"
#include "common/result.h"

namespace tocsin {

inline constexpr std::size_t kMaxServiceNameBytes = 64;
inline constexpr std::size_t kMaxEncodedAlertBytes =
    kMaxSessionBytes + 4 * kMaxSessionMessageCount + kMaxServiceNameBytes + 32 +
    kMaxEncodedLayoutBytes;
inline constexpr std::uint8_t kMaxAlertVersion = 4;

// Evidence of an exploit. It holds nothing that a receiver acts on before replaying it.
struct Alert {
  std::string service;
  ViolationType type = ViolationType::ExecutionControl;
  Session messages;
  InputLocation location;  // The bytes that give control. May be empty for a buffer overflow.
  ScriptLayout layout;

  bool operator==(const Alert&) const = default;
};

[[nodiscard]] inline ReplayScript to_script(const Alert& alert) {
  return {alert.messages, alert.layout};
}

// A service name has 1 to 64 ASCII letters, digits, '-', '_' or '.', and does not start with '.'.
[[nodiscard]] Result<> validate_service_name(std::string_view name);

// Checks that the session has a message and is within the limits of common/session.h.
[[nodiscard]] Result<> validate_session(const Session& session);

// Checks the name, the type, the session limits, the layout and that the location lies inside the
// session.
[[nodiscard]] Result<> validate_alert(const Alert& alert);

// The encoding is "TSCA", u8 version, u8 type, u8 length and the service name, the location's three
// big-endian u32, and the messages (common/replay_script.h). Version 2 appends the layout, and is
// used only if that is not empty. Version 3 also appends the TLS parameters, and is used only if
// the layout has extensions. Version 4 has the fields of version 3, and is used only and always for
// an effect type. So decode_alert accepts exactly one byte string for each alert.
[[nodiscard]] Bytes encode_alert(const Alert& alert);
[[nodiscard]] Result<Alert> decode_alert(ByteView encoded_alert);

// True if the bytes start like an encoded alert of any version.
[[nodiscard]] bool has_alert_magic(ByteView bytes);

// These use OpenSSL, so tocsin-worker must not call them.
[[nodiscard]] AlertId compute_alert_id(ByteView encoded_alert);
[[nodiscard]] BugId compute_bug_id(ViolationType type, std::string_view site);

}  // namespace tocsin
