#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/bytes.h"
#include "guard/framing/request_scanner.h"
#include "guard/guard_settings.h"

namespace tocsin {

enum class FrameKind : std::uint8_t {
  Request,        // One complete request.
  FirstFragment,  // The start of a request that is too long or too slow to hold.
  LaterFragment,
  Chunk,  // Bytes with unknown request boundaries.
};

// The unit in which client input is classified.
struct Frame {
  std::uint32_t size : 24;
  FrameKind kind;
};

// Divides one client's input into frames. No I/O; it keeps no input bytes.
// Invariants:
// - Frames cover the input exactly and in order, except for get_partial_bytes() at its end.
// - A TCP frame has 1 to max_frame_bytes bytes, and get_partial_bytes() < max_frame_bytes.
// - No input is an error. Whatever does not fit the framing becomes chunks, so that the service,
//   not the guard, decides what is malformed.
class Framer {
 public:
  Framer(Framing framing, const LengthPrefix& length_prefix, std::size_t max_frame_bytes);

  // Appends the frames that `input` completes. With datagram framing `input` is one datagram.
  // Stops after a frame once `frames` has max_frame_count elements, and returns the number
  // of bytes that it has not consumed, with which the next call's input must start.
  std::size_t split_input(ByteView input, std::vector<Frame>& frames,
                          std::size_t max_frame_count = SIZE_MAX);

  // Appends the incomplete request, if any, as a fragment. Its remainder is then not held.
  void flush_partial_frame(std::vector<Frame>& frames);

  [[nodiscard]] std::size_t get_partial_bytes() const { return partial_bytes_; }
  [[nodiscard]] bool is_datagram() const { return is_datagram_; }

 private:
  void emit_frames(FrameKind kind, std::vector<Frame>& frames);

  std::unique_ptr<RequestScanner> scanner_;  // Null while boundaries are unknown.
  std::size_t max_frame_bytes_;
  std::size_t partial_bytes_ = 0;
  bool is_datagram_;
  bool is_fragmented_ = false;  // Part of the current request has been emitted.
};

}  // namespace tocsin
