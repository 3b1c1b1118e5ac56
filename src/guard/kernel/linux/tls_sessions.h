#pragma once

#include "guard/kernel/linux/session_assembly.h"
#include "guard/kernel/linux/tls_secrets.h"

// Turns captured TLS sessions into their plain text. No I/O.
namespace tocsin {

// Adds the events to a new connection, and returns their plain text: one event for each record.
// Input that cannot be decrypted is a gap. `first_reply` is as in CapturedSession, and end_offset
// is the length of the input, which a final gap needs.
[[nodiscard]] std::vector<SessionEvent> decrypt_events(tls::CapturedConnection& connection,
                                                       std::span<const SessionEvent> events,
                                                       ByteView first_reply,
                                                       std::int64_t end_offset);

// Where a connection on a plain-text port has changed to TLS, as after STARTTLS.
struct TlsUpgrade {
  // The events before the request for TLS. A replay omits that request and stays in plain text.
  std::size_t kept_event_count = 0;
  std::size_t hello_index = 0;  // Of the event that starts the ClientHello.
  // The service has exported a secret for it. Otherwise a client may have imitated a handshake.
  bool is_confirmed = false;
};
[[nodiscard]] std::optional<TlsUpgrade> find_tls_upgrade(std::span<const SessionEvent> events,
                                                         TlsSecrets& secrets);

// Replaces the session's events by their plain text, and sets its TLS parameters. On another port
// it changes only a session with a confirmed upgrade.
void decrypt_session(CapturedSession& session, bool is_tls_port, TlsSecrets& secrets,
                     GuardCounters& counters);

}  // namespace tocsin
