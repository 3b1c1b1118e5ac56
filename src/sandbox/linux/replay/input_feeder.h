#pragma once

#include <poll.h>

#include <optional>
#include <vector>

#include "common/replay_script.h"
#include "sandbox/linux/confinement/sandbox_init.h"
#include "sandbox/linux/replay/idle_policy.h"

namespace tocsin {

// The client's side of one replay. It never blocks. The input is a series of steps: the connection
// with its preamble and first message, each further message, and the half-close.
class InputFeeder {
 public:
  // The references must outlive the feeder.
  InputFeeder(const ReplayDescriptors& sockets, const ReplicaSpec& spec, Endpoint server,
              const ReplayScript& script, bool half_close);

  // The client socket is connected and the service is still frozen.
  [[nodiscard]] Result<> start_first_step();
  // Returns false if no step remains or the connection has been reset.
  [[nodiscard]] bool start_next_step();
  // Continues the current step and collects replies. Returns true if any data moved.
  bool transfer_data();

  struct DeliveryState {
    InputProgress progress = InputProgress::Unanswered;
    std::uint64_t unread_bytes = 0;

    bool operator==(const DeliveryState&) const = default;
  };
  // Returns std::nullopt while data is on its way between the two sockets.
  [[nodiscard]] std::optional<DeliveryState> read_delivery_state();

  [[nodiscard]] pollfd get_poll_entry() const;
  [[nodiscard]] std::size_t get_sent_message_count() const { return sent_message_count_; }
  [[nodiscard]] std::vector<Bytes> take_replies() { return std::move(replies_); }
  [[nodiscard]] ReplayScript take_sent_script() { return {session_}; }

 private:
  [[nodiscard]] bool has_next_step() const;
  bool send_stream_data();

  const ReplayDescriptors& sockets_;
  const ReplicaSpec& spec_;
  Endpoint server_;
  const Session& session_;

  bool has_half_close_step_;
  std::size_t sent_message_count_ = 0;
  Bytes unsent_data_;
  bool is_half_close_unsent_ = false;
  std::uint64_t sent_sequence_bytes_ = 0;  // FIN counts as one byte.
  bool is_probe_in_flight_ = false;
  bool is_reset_ = false;

  std::vector<Bytes> replies_;
  std::size_t reply_bytes_ = 0;
  bool is_step_answered_ = false;
  bool has_reply_stream_ended_ = false;
};

}  // namespace tocsin
