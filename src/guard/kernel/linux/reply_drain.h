#pragma once

#include <algorithm>
#include <chrono>

#include "guard/kernel/linux/pending_replies.h"
#include "platform/linux/network/socket_status.h"

namespace tocsin {

// Decides when a connection with a blocked frame may be reset: once the service has read and
// answered the earlier requests, and the client has acknowledged the replies. No I/O.
class ReplyDrain {
 public:
  enum class Expectation : std::uint8_t {
    None,           // The earlier input has had a reply.
    PossibleReply,  // It may be the start of the blocked request.
    Reply,          // It is a whole request.
    CertainReply,   // A replica has answered it, so kProgressTimeout does not apply.
  };

  static constexpr Duration kProgressTimeout = std::chrono::seconds(5);
  static constexpr Duration kShortQuietPeriod = std::chrono::milliseconds(20);
  static constexpr Duration kLongQuietPeriod = std::chrono::milliseconds(200);

  // Until pending_replies is empty, a further reply is awaited for kProgressTimeout.
  ReplyDrain(Expectation expectation, std::optional<PendingReplies> pending_replies,
             TimePoint current_time)
      : is_reply_due_(expectation >= Expectation::Reply),
        is_reply_certain_(expectation == Expectation::CertainReply),
        pending_replies_(pending_replies),
        quiet_period_(expectation == Expectation::None ? Duration() : kShortQuietPeriod),
        progress_time_(current_time) {}

  // Returns whether it was the last of pending_replies.
  bool add_reply(ByteView reply) {
    record_output();
    if (!pending_replies_) return false;
    pending_replies_->add_reply(reply);
    if (!pending_replies_->empty()) return false;
    pending_replies_.reset();
    return true;
  }

  // Call it every few milliseconds, once the socket has all approved input.
  [[nodiscard]] bool is_finished(const SocketStatus& socket, TimePoint current_time) {
    if (previous_ && count_output_bytes(socket) != count_output_bytes(*previous_)) {
      record_output();
      // The replies to pipelined requests may follow each other that slowly.
      quiet_period_ = std::max(quiet_period_, 2 * (current_time - progress_time_));
    }
    if (!previous_ || count_output_bytes(socket) != count_output_bytes(*previous_) ||
        socket.acknowledged_bytes != previous_->acknowledged_bytes ||
        socket.unread_bytes != previous_->unread_bytes)
      progress_time_ = current_time;
    // The service may be waiting for room in its send buffer.
    if (socket.unacknowledged_bytes > 0 && previous_)
      quiet_period_ = std::max(quiet_period_, kLongQuietPeriod);
    previous_ = socket;
    if (is_reply_due_ && is_reply_certain_ && socket.has_descriptor) return false;
    const bool is_busy = socket.unread_bytes > 0 || socket.unacknowledged_bytes > 0 ||
                         ((is_reply_due_ || pending_replies_) && socket.has_descriptor);
    return current_time >= progress_time_ + (is_busy ? kProgressTimeout
                                                     : std::min(quiet_period_, kProgressTimeout));
  }

 private:
  void record_output() {
    if (std::exchange(is_reply_due_, false))
      quiet_period_ = std::max(quiet_period_, kLongQuietPeriod);
  }

  static std::uint64_t count_output_bytes(const SocketStatus& socket) {
    return socket.acknowledged_bytes + socket.unacknowledged_bytes;
  }

  bool is_reply_due_;
  bool is_reply_certain_;
  std::optional<PendingReplies> pending_replies_;
  Duration quiet_period_;
  TimePoint progress_time_;
  std::optional<SocketStatus> previous_;
};

}  // namespace tocsin
