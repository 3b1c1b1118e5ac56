#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <string>

#include "transport/frames.h"
#include "transport/handshake_limiter.h"
#include "transport/tls.h"
#include "transport/transport.h"

namespace tocsin {

class Link;
using LinkPointer = std::shared_ptr<Link>;

enum class LinkFailureType {
  Network,   // Expected in a large fleet: refused, reset, timed out.
  Protocol,  // The peer broke a rule or a limit, or failed authentication.
};

// Called from the event loop, never inside a call to the Link.
class LinkOwner {
 public:
  virtual ~LinkOwner() = default;
  [[nodiscard]] virtual Result<> verify_peer_key(const Link& link, const PublicKey& key) = 0;
  virtual void handle_authentication(const LinkPointer& link) = 0;
  // An error fails the link.
  [[nodiscard]] virtual Result<> handle_frame(const LinkPointer& link, LinkFrameType type,
                                              ByteView payload) = 0;
  virtual void handle_failure(const LinkPointer& link, LinkFailureType type,
                              const std::string& reason) = 0;
  // LinkContext::total_buffered_bytes exceeds its limit.
  virtual void handle_memory_pressure() = 0;
};

// State that the links of one transport share. Pending handlers keep it alive after the transport.
struct LinkContext {
  LinkOwner* owner = nullptr;  // Null after the transport's destruction, which closes every link.
  TransportLimits limits;
  TlsContext tls_context;
  HandshakeLimiter handshake_limiter;
  TransportStatus counters;
  std::size_t total_buffered_bytes = 0;
  std::array<char, 4 * TlsSession::kMaxRecordBytes> ciphertext_buffer;
  std::array<char, TlsSession::kMaxRecordBytes> plaintext_buffer;
};

// What the owner knows about the other end of a link.
struct LinkPeer {
  asio::ip::tcp::endpoint endpoint;
  std::optional<PublicKey> key;  // A dial's expected key; for an inbound link, the proven one.
  LinkHello hello;               // Valid once has_hello.
  bool has_hello = false;
};

// Frames over TLS over one TCP connection, with bounded buffers and deadlines. Not thread-safe.
class Link : public std::enable_shared_from_this<Link> {
 public:
  Link(std::shared_ptr<LinkContext> context, asio::ip::tcp::socket socket, TlsRole role,
       LinkPeer peer);

  // Client role: connects from `source_address`, unless that is unspecified or of another family.
  void start_dial(const asio::ip::address& source_address);
  // Server role: the socket is connected.
  void start_session();

  // Returns false if the link is closed, or fails now because its queue is full.
  bool send_frame(LinkFrameType type, ByteView payload = {});
  // Writes queued frames now, instead of in a later turn of the event loop.
  void flush_output();
  // Fails the link after `timeout`, naming the setting `timeout_name`. Replaces an earlier
  // deadline.
  void set_deadline(Duration timeout, const char* timeout_name);
  void clear_deadline();
  // Writes what the socket accepts, and closes it. The owner is not called again.
  void close_link();
  // Closes the socket, and posts handle_failure() unless it was already closed.
  void fail_link(LinkFailureType type, std::string reason);

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] bool is_inbound() const { return role_ == TlsRole::Server; }
  [[nodiscard]] bool is_authenticated() const { return tls_ && tls_->is_authenticated(); }
  [[nodiscard]] bool has_deadline() const { return timeout_name_ != nullptr; }
  [[nodiscard]] std::size_t get_queued_bytes() const;
  [[nodiscard]] bool is_delivery_stalled();
  // This link's share of LinkContext::total_buffered_bytes.
  [[nodiscard]] std::size_t get_buffered_bytes() const { return buffered_bytes_; }
  [[nodiscard]] LinkPeer& get_peer() { return peer_; }
  [[nodiscard]] const LinkPeer& get_peer() const { return peer_; }

 private:
  using Clock = asio::steady_timer::clock_type;

  Result<> create_tls_session();
  void wait_for_input();
  // Returns true, and waits, if the peer's address has used up its handshakes.
  [[nodiscard]] bool try_postpone_handshake();
  void receive_input();
  Result<> process_ciphertext(ByteView ciphertext);
  [[nodiscard]] bool has_incomplete_frame() const;
  void check_frame_deadline();
  void update_buffered_bytes();
  void report_memory_pressure();
  void release_resources();

  std::shared_ptr<LinkContext> context_;
  asio::ip::tcp::socket socket_;
  TlsRole role_;
  LinkPeer peer_;
  std::unique_ptr<TlsSession> tls_;  // A server creates it when the first bytes arrive.
  LinkFrameDecoder decoder_;

  asio::steady_timer deadline_timer_;
  const char* timeout_name_ = nullptr;
  asio::steady_timer input_timer_;  // For a postponed handshake, and later for slow frames.
  std::optional<Clock::time_point> frame_start_time_;
  std::size_t frame_received_bytes_ = 0;  // Ciphertext received since frame_start_time_.

  Bytes plaintext_queue_;
  Bytes ciphertext_queue_;
  std::size_t ciphertext_offset_ = 0;  // Bytes of ciphertext_queue_ that are already written.
  std::size_t buffered_bytes_ = 0;
  bool is_open_ = true;
  bool is_handshake_charge_due_ = is_inbound();
  bool is_flush_pending_ = false;
  bool is_waiting_to_write_ = false;
  bool is_output_acknowledged_ = false;  // Known since the latest write.
  bool is_frame_timer_running_ = false;
};

}  // namespace tocsin
