#pragma once

#include <cstddef>
#include <vector>

#include "trace/trace.h"

namespace tocsin {

// One request of a traced session. The flags are those of PathRequest.
struct RequestSpan {
  std::size_t begin = 0;  // Input offsets.
  std::size_t end = 0;
  // The entries of Trace::conditions that were recorded while the service handled it.
  std::size_t condition_begin = 0;
  std::size_t condition_end = 0;
  bool is_complete = false;
  bool is_pipelined = false;
  bool is_split = false;
  bool is_ended_by_close = false;
  // Only a reply marks the end, and the next message does not start as requests do.
  bool is_end_doubtful = false;
};

[[nodiscard]] inline bool is_end_of_input(const InputRead& read) {
  return read.received_length == 0 && read.requested_length > 0;
}

// Divides the input that the service read into requests, without knowledge of the protocol.
// A request ends where the service answered a message, and where it started over: it examined the
// next byte with the code that examined the session's first.
[[nodiscard]] std::vector<RequestSpan> find_requests(const Trace& trace, const Session& session);

}  // namespace tocsin
