#pragma once

#include <span>
#include <vector>

#include "guard/inspection/session_inspector.h"
#include "guard/kernel/linux/capture_rings.h"

// Turns captured records into sessions. No I/O.
namespace tocsin {

struct SessionEvent {
  enum class Type : std::uint8_t { Input, Reply, Gap };

  Type type = Type::Input;
  Bytes bytes;
  TimePoint time;
  std::int64_t offset = 0;  // Of TCP input in its stream. A gap may omit a multiple of 4 GiB.
};

// One TCP connection or UDP flow, in the order of its stream.
struct CapturedSession {
  Protocol protocol = Protocol::Tcp;
  FlowKey flow{};
  std::uint32_t initial_sequence = 0;
  TimePoint start_time;
  std::vector<SessionEvent> events;
  bool is_closed = false;
  bool is_sampled = false;
  Bytes first_reply;  // Its first record, which `events` lacks if it follows missing input.
  TlsParameters tls;
};

// `records` are sorted. Returns the sessions in the order of their first records.
// The capture precedes TCP's checks, so it can hold segments that TCP has discarded. A connection
// whose segments conflict appears twice: with the last version of each byte, then with the first.
[[nodiscard]] std::vector<CapturedSession> assemble_sessions(
    std::span<const CapturedRecord> records);

// Returns the SessionEvent::offset of a recent sequence number of the session.
[[nodiscard]] std::int64_t find_stream_offset(const CapturedSession& session,
                                              std::uint32_t sequence);

// Appends the events to the inspector's session. After a gap, input resumes at the next request if
// a reply shows where that starts.
void record_events(std::span<const SessionEvent> events, SessionInspector& inspector);

}  // namespace tocsin
