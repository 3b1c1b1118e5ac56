#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "binding/script_binder.h"
#include "sandbox/linux/replay/idle_policy.h"
#include "sandbox/linux/replay/replay_connection.h"

namespace tocsin {

// The client's side of one replay. It never blocks. The input is a series of steps: each message,
// with its connection if it is the first there, and each half-close.
class InputFeeder {
 public:
  // `sockets` and `spec` must outlive the feeder. `server` is the first listener.
  InputFeeder(const ReplayDescriptors& sockets, const ReplicaSpec& spec, Endpoint server,
              const ReplayScript& script, bool half_close, bool is_client_remote = false);
  InputFeeder(const InputFeeder&) = delete;
  InputFeeder& operator=(const InputFeeder&) = delete;
  ~InputFeeder();

  // The client socket is connected, and the service has had no input.
  [[nodiscard]] Result<> start_first_step();
  // Returns false if no step remains or the last message's connection has been reset.
  [[nodiscard]] bool start_next_step();
  // Continues the current step and collects replies. Returns true if any data moved.
  bool transfer_data();

  [[nodiscard]] bool has_next_step() const;
  [[nodiscard]] bool is_step_answered() const { return is_step_answered_; }
  // Whether the replica does not listen on a further socket that the script names.
  [[nodiscard]] bool lacks_socket() const;

  struct DeliveryState {
    InputProgress progress = InputProgress::Unanswered;
    std::uint64_t unread_bytes = 0;  // On all connections.

    bool operator==(const DeliveryState&) const = default;
  };
  // Returns std::nullopt while data is on its way between two sockets.
  [[nodiscard]] std::optional<DeliveryState> read_delivery_state();

  [[nodiscard]] pollfd get_poll_entry() const {
    return connections_.at(current_index_).get_poll_entry();
  }
  // An error means that the sandbox failed, and that the input has ended early.
  [[nodiscard]] const Result<>& get_status() const { return status_; }
  [[nodiscard]] std::size_t get_sent_message_count() const { return sent_message_count_; }
  [[nodiscard]] bool has_sent_all_messages() const {
    return !has_withheld_flight() && sent_message_count_ == get_script().messages.size();
  }
  [[nodiscard]] std::size_t get_ambiguous_match_count() const {
    return binder_.get_ambiguous_match_count();
  }
  [[nodiscard]] bool has_certificate_request() const {
    return std::ranges::any_of(connections_, &ReplayConnection::has_certificate_request);
  }
  [[nodiscard]] bool has_certificate_refusal() const {
    return std::ranges::any_of(connections_, &ReplayConnection::has_certificate_refusal);
  }
  [[nodiscard]] std::vector<Bytes> take_replies() { return std::move(replies_); }
  [[nodiscard]] ReplayScript take_sent_script() { return binder_.take_sent_script(); }

 private:
  [[nodiscard]] bool has_withheld_flight() const;
  [[nodiscard]] const ReplayScript& get_script() const { return binder_.get_script(); }
  [[nodiscard]] PrivateListener get_listener(const MessageRoute& route) const;
  [[nodiscard]] Endpoint find_server(const MessageRoute& route) const;
  [[nodiscard]] Result<> open_connection(const MessageRoute& route);

  const ReplayDescriptors& sockets_;
  const ReplicaSpec& spec_;
  Endpoint server_;
  binding::ScriptBinder binder_;
  bool ends_with_half_close_;
  bool is_client_remote_;

  std::vector<ReplayConnection> connections_;
  std::vector<std::size_t> last_message_indices_;  // For each connection.
  std::vector<FileDescriptor> extra_sockets_;
  Result<> status_;
  std::size_t current_index_ = 0;  // Of the connection of the current step.
  std::size_t sent_message_count_ = 0;
  bool is_half_close_due_ = false;

  std::vector<Bytes> replies_;
  std::size_t reply_bytes_ = 0;
  bool is_step_answered_ = false;
};

}  // namespace tocsin
