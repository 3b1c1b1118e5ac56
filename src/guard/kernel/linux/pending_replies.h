#pragma once

#include <algorithm>

#include "common/bytes.h"
#include "guard/guard_settings.h"

namespace tocsin {

// Estimates how many pipelined requests of a connection await their replies. With a framing that
// delimits requests it counts frames and reply packets, and otherwise lines. No I/O.
class PendingReplies {
 public:
  explicit PendingReplies(Framing framing)
      : counts_lines_(framing == Framing::Stream || framing == Framing::Line) {}

  void add_input(ByteView input, std::size_t frame_count) {
    pending_count_ += counts_lines_ ? count_lines(input) : frame_count;
  }
  void add_reply(ByteView reply) {
    const std::size_t reply_count =
        std::max<std::size_t>(counts_lines_ ? count_lines(reply) : 0, 1);
    pending_count_ -= std::min(pending_count_, reply_count);
  }

  [[nodiscard]] bool empty() const { return pending_count_ == 0; }

 private:
  static std::size_t count_lines(ByteView text) { return std::ranges::count(text, '\n'); }

  bool counts_lines_;
  std::size_t pending_count_ = 0;
};

}  // namespace tocsin
