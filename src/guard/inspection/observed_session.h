#pragma once

#include <cstdint>
#include <vector>

#include "common/endpoint.h"
#include "common/replay_script.h"
#include "common/time.h"

namespace tocsin {

// The client messages of one TCP connection or UDP flow, as far as the guard retains them.
struct ObservedSession {
  std::uint64_t session_id = 0;  // Unique within one service of one guard process.
  Session messages;
  // One entry per message: the service sent data between the previous message and this one.
  // Where it did not, a TCP service may have read the two messages in one call. Always true
  // for datagrams.
  std::vector<bool> follows_reply;
  std::vector<Bytes> replies;  // The start of the reply to each message; missing ones are empty.
  Bytes greeting;              // What the service sent before the first message.
  // Other sessions from the client's address that this one seems to depend on, oldest first.
  std::vector<ObservedSession> sources;
  std::uint8_t listener_index = 0;
  std::uint8_t socket_index = 0;  // See MessageRoute.
  TlsParameters tls;
  bool is_closed = false;
  Endpoint client;
  TimePoint start_time;
  TimePoint last_input_time;
  bool is_answered = false;   // The service sent data after the last message.
  bool is_truncated = false;  // Messages between the head and the tail are missing.
  // An input filter has matched on a later socket, so the first socket's verdict is known.
  bool is_filter_match = false;
  // If the log has discarded input, and knows how much: the message after it, and its size.
  std::size_t gap_message_index = 0;
  std::uint64_t gap_bytes = 0;
};

// Returns the distinct ways in which the live service can have read the session: as the guard
// received it, and for TCP also with unanswered messages merged. The session's own messages are the
// last of each script.
[[nodiscard]] std::vector<ReplayScript> list_replay_scripts(const ObservedSession& session);

// The same, preceded by their forms for the first socket if those differ, unless is_filter_match.
// Sockets usually share their code, and only such a form can be traced.
[[nodiscard]] std::vector<ReplayScript> list_scripts_with_first_socket(
    const ObservedSession& session);

}  // namespace tocsin
