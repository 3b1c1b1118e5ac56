#pragma once

#include <functional>

#include "guard/proxy/client_session.h"
#include "guard/proxy/keepalive_mirror.h"
#include "guard/proxy/proxy_protocol.h"
#include "guard/proxy/release_queue.h"
#include "guard/proxy/stream_socket.h"

namespace tocsin {

// The service's answer to an offer of application protocols.
struct ProtocolChoice {
  Bytes protocol;
  std::uint64_t backend_generation = 0;
  TimePoint expiry_time;
};

// What the connections of one TCP listener share.
struct TcpConnectionGroup {
  // One for each back-end address, since each can be a socket with its own accept queue.
  std::map<SocketAddress, ReleaseQueue> connect_queues;
  // A lower bound of the room in the accept queue at backlog_address, valid for backend_generation.
  // It is not kept for each address, because a dual-stack socket has two.
  std::size_t free_backlog_count = 0;
  SocketAddress backlog_address;
  std::uint64_t backend_generation = 0;
  std::uint16_t backlog_query_count = 0;  // Wraps around.
  tls::TicketCache tls_tickets;
  std::map<tls::ProtocolOffer, ProtocolChoice> protocol_choices;
  bool greets_clients = false;  // In the latest session, output came before input.
};

// One client connection and its connection to the service.
// - Each direction reads only when all that it read before has been sent, which passes
//   backpressure on and limits its memory to one read.
// - Each direction ends separately, after its last byte has been sent. Until then, closing its
//   socket resets it, also if the guard is killed, so no truncated stream looks complete.
// - A reset is passed on once the other side has acknowledged the data before it. Input that the
//   guard sheds, or that the service refuses after the guard has delayed it, resets the client.
// - A connection enters the service's accept queue only while that has room.
// - With TLS, each side has its own handshake and the inspector sees plain text. The server name,
//   the application protocol and the presence of close_notify are passed on.
// - During an attack the service gets a connection only once the first input has passed, unless the
//   client seems to wait for a greeting. A blocked session then costs the service nothing.
// - The service reads input at most once: the guard connects again only if the run of the service
//   has ended, and the connection carried no data or the kernel shows that none of it was read.
class TcpConnection final : public ClientSession {
 public:
  TcpConnection(ServiceContext& service, std::size_t listener_index, TcpConnectionGroup& group,
                const SocketAddress& peer);

  // Requires enable_reset_on_close(client). on_finish must destroy the connection.
  [[nodiscard]] Result<> start(FileDescriptor client, std::function<void()> on_finish);

 private:
  static constexpr Duration kHandshakeTimeout = std::chrono::seconds(60);
  // Limits how long a client's handshake occupies the service, whose own handshake is complete.
  static constexpr Duration kUnusedBackendTimeout = std::chrono::seconds(1);

  enum class Phase : std::uint8_t {
    ProxyHeader,
    Handshake,
    FailedHandshake,  // Until close_unused_backend has finished.
    FirstInput,
    Connecting,
    Relaying
  };
  enum class IdleAction : std::uint8_t {
    None,
    CloseUnusedBackend,
    Connect,
    FlushPartialFrame,
    EndInput,
    EndLinger,
    Close
  };

  // Screening prefers HTTP/1.1, which a service with HTTP/2 chooses only if it is offered alone.
  enum class OfferStep : std::uint8_t { Complete, OnlyHttp1, CompleteAgain };

  void resume_transfer() override;
  void abort_session() override;
  void send_to_backend(ByteView input) override;

  [[nodiscard]] Result<> read_proxy_header();
  // `input` followed the PROXY header.
  void start_client_stream(ByteView input);
  // Returns false until the client's own bytes can be read. It may then have destroyed this object.
  [[nodiscard]] bool accept_client_stream();
  void continue_negotiation(const tls::ProtocolOffer& offer);
  [[nodiscard]] tl::expected<Bytes, WaitReason> negotiate_protocol(const tls::ProtocolOffer& offer);
  // Ends a connection that has only negotiated. Call it again on resumption until it returns true.
  [[nodiscard]] bool close_unused_backend();
  [[nodiscard]] bool must_offer_again(const tls::ProtocolOffer& offer, ByteView answer) const;
  [[nodiscard]] bool must_ask_service(const ProtocolChoice* choice) const;
  Bytes record_protocol_choice(const tls::ProtocolOffer& offer, Bytes protocol);
  [[nodiscard]] tls::Stream start_backend_handshake();
  [[nodiscard]] Phase choose_first_phase() const;
  [[nodiscard]] WaitReason inspect_first_input();
  [[nodiscard]] WaitReason establish_backend();
  void send_proxy_header();
  void schedule_reconnect();
  [[nodiscard]] bool reserve_backlog_slot();
  [[nodiscard]] bool reserve_deferred_backlog_slot();
  void check_connect_progress();
  // Returns false if the service has no socket for the client's destination.
  [[nodiscard]] bool update_backend_address();
  void handle_backend_end();
  void handle_unused_backend_end();
  void relay_output();
  void set_dispatch_groups(int client_cpu, int service_cpu);
  // Returns the number of bytes read from the service.
  [[nodiscard]] std::size_t transfer_output();
  [[nodiscard]] WaitReason relay_input();
  [[nodiscard]] WaitReason relay_urgent_input();
  [[nodiscard]] bool may_send_input();
  [[nodiscard]] bool must_await_service_read();
  [[nodiscard]] WaitReason relay_end_of_input();
  void discard_input();
  // Returns false if input or output was lost, so that the client must be reset.
  [[nodiscard]] bool relay_end_of_output();
  [[nodiscard]] bool must_defer_end_of_output(WaitReason reason);
  void forward_reset(const StreamSocket& receiver);
  [[nodiscard]] Duration increase_retry_delay();
  [[nodiscard]] std::pair<IdleAction, Duration> choose_idle_action() const;
  void update_idle_timer(bool is_waiting);
  void run_idle_action();
  // Restarts idle_timer_, except for an incomplete frame: the service's own timeouts are running.
  void record_transfer() { has_moved_data_ |= idle_action_ != IdleAction::FlushPartialFrame; }

  [[nodiscard]] std::span<char> get_buffer() const;
  [[nodiscard]] bool is_terminated() const;
  [[nodiscard]] bool is_discarding_input() const;
  [[nodiscard]] bool is_input_complete() const;
  [[nodiscard]] bool is_output_complete() const;

  TcpConnectionGroup& group_;
  ReleaseQueueEntry connect_entry_;
  StreamSocket client_;
  StreamSocket backend_;
  KeepaliveMirror keepalive_{service_, client_, backend_, [this] { abort_session(); }};
  EventLoop::Timer idle_timer_;  // Restarts whenever data moves. Also limits a handshake.
  std::function<void()> on_finish_;
  Bytes proxy_header_;  // A trusted proxy's, while it is incomplete or if it is passed on.
  SocketAddress backend_address_;
  std::optional<SocketAddress> proxied_server_;  // From a trusted proxy's header.
  IdleAction idle_action_ = IdleAction::None;
  Duration retry_delay_{};
  TimePoint connect_time_;
  TimePoint close_deadline_;  // Of close_unused_backend.
  // Set while it is unknown whether a restart has closed a connection that carried no data.
  std::optional<TimePoint> restart_deadline_;
  std::size_t unacknowledged_bytes_ = 0;  // At the previous call of forward_reset.
  std::uint64_t input_offset_ = 0;  // Of the client's first byte, in the TCP stream to the service.
  std::uint32_t read_poll_count_ = 0;
  Phase phase_;
  OfferStep offer_step_ = OfferStep::Complete;
  std::uint8_t resend_count_ = 0;
  std::uint8_t reconnect_count_ = 0;
  std::uint8_t reply_count_ = 0;            // Wraps around.
  bool is_closing_unused_backend_ = false;  // The client's handshake pauses meanwhile.
  bool has_exchanged_data_ = false;
  bool has_relayed_output_ = false;
  bool has_inspected_end_ = false;
  bool has_handled_backend_end_ = false;
  bool has_delayed_input_ = false;  // The service ended its output while input was waiting.
  bool is_output_bulk_ = false;
  bool has_moved_data_ = false;  // Since idle_timer_ was last updated.
};

}  // namespace tocsin
