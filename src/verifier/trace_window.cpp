#include "verifier/trace_window.h"

#include <algorithm>

#include "verifier/session_input.h"

namespace tocsin {
namespace {

InputRange find_last_read(const Trace& trace) {
  const auto read = std::find_if(trace.reads.rbegin(), trace.reads.rend(),
                                 [](const InputRead& entry) { return entry.received_length > 0; });
  if (read == trace.reads.rend()) return {};
  return {read->input_offset, read->input_offset + read->received_length};
}

}  // namespace

WindowedSession apply_window(const Session& session, Protocol protocol, const TraceWindow& window) {
  WindowedSession result;
  std::size_t offset = 0;
  const auto append_prefix = [&](ByteView& message, std::size_t length) {
    result.messages.emplace_back(message.substr(0, length));
    message.remove_prefix(length);
    offset += length;
    if (offset > 0 && offset <= window.begin_offset) {
      result.untraced_message_count = result.messages.size();
    }
  };
  for (ByteView message : session) {
    if (protocol == Protocol::Tcp && offset + message.size() > window.begin_offset) {
      if (offset + kWindowOverlapBytes <= window.begin_offset) {
        append_prefix(message, window.begin_offset - offset);
      }
      while (window.is_divided && message.size() > kWindowOverlapBytes) {
        append_prefix(message, kWindowOverlapBytes);
      }
    }
    append_prefix(message, message.size());
  }
  return result;
}

TraceWindow choose_first_window(std::size_t history_bytes) {
  return {history_bytes > 2 * kWindowOverlapBytes ? history_bytes - kWindowOverlapBytes : 0};
}

std::optional<TraceWindow> find_next_window(const Session& session, Protocol protocol,
                                            const TraceWindow& window, const Trace& trace) {
  const std::size_t reached_offset = find_last_read(trace).begin;
  const std::size_t traced_bytes = reached_offset - std::min(reached_offset, window.begin_offset);
  if (traced_bytes >= 2 * kWindowOverlapBytes) {
    return TraceWindow{reached_offset - kWindowOverlapBytes, window.is_divided};
  }
  const auto is_long = [](const Bytes& message) { return message.size() > kWindowOverlapBytes; };
  if (protocol == Protocol::Tcp && !window.is_divided && std::ranges::any_of(session, is_long)) {
    return TraceWindow{window.begin_offset, true};
  }
  // The requests are so expensive that one trace has no room for an overlap.
  if (traced_bytes == 0) return std::nullopt;
  return TraceWindow{reached_offset, window.is_divided};
}

std::size_t count_read_messages(const Session& session, const Trace& trace) {
  const std::size_t end_offset = find_last_read(trace).end;
  std::size_t message_count = 0;
  for (std::size_t offset = 0; offset < end_offset && message_count < session.size();) {
    offset += session[message_count++].size();
  }
  return message_count;
}

}  // namespace tocsin
