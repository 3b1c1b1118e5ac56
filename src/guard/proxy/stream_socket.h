#pragma once

#include <functional>
#include <optional>
#include <span>

#include "guard/proxy/worker_threads.h"
#include "platform/event_loop.h"
#include "platform/inet_socket.h"
#include "tls/stream.h"

namespace tocsin {

// An edge-triggered stream socket that tracks its own readiness, so that no system call is spent
// on finding that there is nothing to do. It has a buffer only while the peer is slow to read.
// It undoes enable_reset_on_close once all its output and the end of that are in the kernel.
class StreamSocket {
 public:
  // on_change runs after each change of readiness, and may destroy the socket.
  StreamSocket(EventLoop& loop, std::function<void()> on_change);

  [[nodiscard]] Result<> open(FileDescriptor descriptor);
  void close();
  // Closes with a TCP reset, even after end_output.
  void abort();
  // Like abort, but the socket then behaves as a broken connection whose input has ended.
  void break_connection(bool is_input_truncated);
  void set_dispatch_group(std::uint8_t group) { watch_.set_dispatch_group(group); }

  // From now on the data of receive and send is plain text. `ciphertext` has already been read.
  // A TLS error has the effect of a reset. The handshake's computations run on `workers`.
  void start_tls(tls::Stream stream, WorkerThreads& workers, ByteView ciphertext = {});
  // Reads at most once, and leaves any plain text to receive.
  void continue_handshake(std::span<char> buffer);
  // Not null while the handshake waits for select_protocol. Nothing is read meanwhile.
  [[nodiscard]] const tls::ProtocolOffer* get_pending_offer() const {
    return tls_ ? tls_->get_pending_offer() : nullptr;
  }
  void select_protocol(Bytes name);
  // See tls::Stream::connect_with_offer.
  [[nodiscard]] bool is_finished_withheld() const { return tls_ && tls_->is_finished_withheld(); }
  void release_finished();
  // Reads without decrypting, so no later input can be received.
  void discard_ciphertext(std::span<char> buffer);

  // Reads at most once. The result is empty if nothing is available or the input has ended.
  [[nodiscard]] ByteView receive(std::span<char> buffer);
  // Keeps what the kernel does not accept; the caller bounds that by waiting for is_flushed().
  // Output to a broken connection is discarded. Requires !is_in_handshake().
  void send(ByteView data);
  void flush();
  // No later input is read until the urgent byte has been forwarded.
  [[nodiscard]] bool has_urgent_byte() const { return state_.urgent_byte.has_value(); }
  void discard_urgent_byte() { state_.urgent_byte.reset(); }
  // Requires has_urgent_byte() and receiver.is_flushed(). Returns false if `receiver` is full.
  [[nodiscard]] bool forward_urgent_byte(StreamSocket& receiver);
  // Requires is_flushed(). Idempotent. With TLS it is complete only once is_flushed() again.
  void end_output(bool sends_close_notify = true);
  // For a reset that a system call outside this class reported. The kernel reports it only once.
  void record_reset() { state_.is_broken = state_.is_input_truncated = true; }

  [[nodiscard]] bool is_open() const { return watch_.is_open(); }
  [[nodiscard]] int get_descriptor() const { return watch_.get_descriptor(); }
  [[nodiscard]] bool is_readable() const {
    return (state_.is_readable || state_.may_have_plaintext) && !state_.has_input_ended &&
           !handshake_step_ && !state_.urgent_byte;
  }
  [[nodiscard]] bool is_writable() const { return state_.is_writable; }
  [[nodiscard]] bool is_flushed() const { return unsent_.empty() && !is_in_handshake(); }
  // Null without TLS. Requires !is_in_handshake().
  [[nodiscard]] const tls::Stream* get_tls() const { return tls_.get(); }
  [[nodiscard]] bool is_in_handshake() const {
    return handshake_step_ ||
           (tls_ && !tls_->is_established() && !state_.is_broken && !state_.has_input_ended);
  }
  [[nodiscard]] bool has_received_close_notify() const {
    return tls_ && tls_->has_received_close_notify();
  }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_.size() - state_.sent_offset; }
  // The length of the TCP stream so far, sent or not.
  [[nodiscard]] std::uint64_t get_output_bytes() const { return state_.output_bytes; }
  // Whether the peer's kernel has all the output, including its end.
  [[nodiscard]] bool is_acknowledged() const;
  [[nodiscard]] bool has_urgent_data() const { return state_.has_urgent_data; }
  [[nodiscard]] bool has_input_ended() const { return state_.has_input_ended; }
  // Unlike has_input_ended, this does not wait until the input has been read.
  [[nodiscard]] bool has_peer_closed() const { return state_.is_peer_shut_down || is_broken(); }
  [[nodiscard]] bool has_output_ended() const { return state_.has_output_ended; }
  // Input that arrived before the connection broke can still be read.
  [[nodiscard]] bool is_broken() const { return state_.is_broken; }
  // The connection broke before the peer had ended its output.
  [[nodiscard]] bool is_input_truncated() const { return state_.is_input_truncated; }
  [[nodiscard]] std::optional<SocketError> get_read_error() const { return state_.read_error; }

 private:
  struct State {
    std::uint64_t output_bytes = 0;
    std::size_t sent_offset = 0;  // Into unsent_.
    std::optional<SocketError> read_error;
    std::optional<char> urgent_byte;
    bool is_readable = false;
    bool is_writable = false;
    bool has_urgent_data = false;
    bool is_peer_shut_down = false;
    bool has_socket_input_ended = false;
    bool may_have_plaintext = false;
    bool has_input_ended = false;
    bool has_output_ended = false;
    bool is_broken = false;
    bool is_input_truncated = false;
  };

  void handle_readiness(EventLoop::Readiness readiness);
  [[nodiscard]] ByteView receive_from_socket(std::span<char> buffer);
  void start_handshake_step();
  void finish_handshake_step();
  // Also sends what the stream has to send.
  ByteView decrypt_input(std::span<char> buffer);
  void end_socket_output();
  void send_to_socket(ByteView data);
  // Returns the number of bytes that were sent or discarded.
  std::size_t send_once(ByteView data);

  EventLoop::Watch watch_;
  std::function<void()> on_change_;
  Bytes unsent_;
  std::shared_ptr<tls::Stream> tls_;
  std::shared_ptr<tls::Stream> handshake_step_;  // Replaces tls_ while a worker has the stream.
  WorkerThreads* workers_ = nullptr;
  State state_;
};

}  // namespace tocsin
