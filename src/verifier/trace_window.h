#pragma once

#include <cstddef>
#include <optional>

#include "common/session.h"
#include "trace/trace.h"

// A session that is too long for one trace is traced in overlapping windows. Every run replays the
// whole session, so the service is in the same state; only the start of tracing differs.
namespace tocsin {

// A window starts at least this far before the input that it examines. It is also the size of the
// pieces of a divided message.
inline constexpr std::size_t kWindowOverlapBytes = 4096;

struct TraceWindow {
  // The messages that end at or before this input offset run natively.
  std::size_t begin_offset = 0;
  // Sends the stream in pieces from begin_offset on, so that Trace::reads shows how far parsing
  // got.
  bool is_divided = false;
};

struct WindowedSession {
  Session messages;
  std::size_t untraced_message_count = 0;
};

// Datagrams are never divided.
[[nodiscard]] WindowedSession apply_window(const Session& session, Protocol protocol,
                                           const TraceWindow& window);

// Skips most of a long history.
[[nodiscard]] TraceWindow choose_first_window(std::size_t history_bytes);

// `trace` covers `window` and exceeded a limit. Returns std::nullopt if no window gets further.
[[nodiscard]] std::optional<TraceWindow> find_next_window(const Session& session, Protocol protocol,
                                                          const TraceWindow& window,
                                                          const Trace& trace);

// Returns the number of messages of a stream of which the trace shows a byte to have been read.
[[nodiscard]] std::size_t count_read_messages(const Session& session, const Trace& trace);

}  // namespace tocsin
