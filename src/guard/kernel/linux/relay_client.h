#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "guard/kernel/linux/capture_rings.h"
#include "guard/kernel/linux/loss_warnings.h"
#include "guard/kernel/linux/queue_message.h"
#include "guard/kernel/linux/queued_packet.h"
#include "guard/kernel/linux/relay_channel.h"
#include "guard/kernel/linux/tls_secrets.h"
#include "guard/service_context.h"
#include "platform/linux/network/socket_status.h"

namespace tocsin {

// The guard's end of relay_protocol.h, and the reader of the service's queues. It outlives its
// packets.
//
// The kernel discards all queued packets when the loader ends or any base chain of the firewall is
// deleted. TCP sends its packets again. Of a datagram that is to pass, this object keeps a copy
// until the kernel has taken the verdict, and otherwise has the loader inject it.
//
// Bounds: waiting packets and those copies use at most kMaxQueuedBytes, and half of the service's
// memory limit. Beyond half of that, one client address gets a 64th for each port. The excess is
// dropped. Held input leaves a sixth more for the input that may pass.
class RelayClient {
 public:
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{48} << 20;

  struct Handlers {
    std::function<void(const CaptureRings&)> on_memory;  // For each channel, before the others.
    std::function<void(QueuedPacket)> on_packet;
    // A datagram whose verdict came too late. Accepting or repeating it injects it.
    std::function<void(QueuedPacket)> on_discarded_datagram;
    std::function<void(const RelayReply&)> on_connection;
    std::function<void()> on_sample;
    std::function<void()> on_tls_secrets;
    std::function<bool(const PacketHeader&)> must_hold;
  };

  RelayClient(ServiceContext& service, Handlers handlers);

  // Requires a closed channel, and a verdict for each packet.
  [[nodiscard]] Result<> open_channel(FileDescriptor channel);
  // Datagrams that are accepted or repeated from now on wait for the next channel.
  void close_channel();
  // The reply repeats request_id. It never comes if the loader ends or the namespace goes.
  void query_connection(const FlowLocation& location, std::uint64_t request_id);
  void reset_connection(const FlowLocation& location);
  void activate_service(std::uint16_t port) {
    channel_.add_request({.type = RelayRequest::Type::Activate, .flow = {.service_port = port}});
  }
  void scan_sockets() { channel_.add_request({RelayRequest::Type::ScanSockets}); }

  [[nodiscard]] std::uint32_t get_last_request_number() const { return channel_.get_last_number(); }
  [[nodiscard]] bool has_handled_request(std::uint32_t request_number) const {
    return is_number_reached(request_number, channel_.get_handled_number());
  }
  // Whether the requests up to that one have taken effect, or led to on_discarded_datagram. It may
  // call the handlers.
  [[nodiscard]] bool confirm_requests(std::uint32_t request_number);
  // What the datagrams for that port will take of their socket's buffer, once the loader has
  // carried out the requests that it has not yet.
  [[nodiscard]] std::size_t estimate_pending_bytes(std::uint16_t port) const;
  // A sock_diag socket of the flow's namespace, or -1.
  [[nodiscard]] int get_diagnostics_socket(const FlowLocation& location) const;
  // The TCP connection with those addresses, or else their listener.
  [[nodiscard]] std::optional<SocketStatus> query_socket(const FlowLocation& location) const;
  // See query_receiver_status.
  [[nodiscard]] std::optional<SocketStatus> query_receiver(Protocol protocol,
                                                           const FlowLocation& location) const;
  [[nodiscard]] TlsSecrets& get_tls_secrets() { return tls_secrets_; }
  [[nodiscard]] bool has_channel() const { return channel_.get_socket().is_valid(); }
  // How much more can wait before any client's packets are dropped.
  [[nodiscard]] std::size_t get_spare_bytes() const {
    return get_queue_limit() / 2 - std::min(queued_bytes_, get_queue_limit() / 2);
  }
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] std::size_t get_queue_limit() const {
    return std::min(kMaxQueuedBytes, service_.get_memory_limit() / 2);
  }
  void record_lost_datagram(LossCause cause);
  [[nodiscard]] const LossWarnings& get_loss_warnings() const { return loss_warnings_; }
  [[nodiscard]] LossWarnings& get_loss_warnings() { return loss_warnings_; }
  // Empty while verdicts reach the kernel.
  [[nodiscard]] std::string get_error() const;
  // Lets get_error notice a loader that has stopped while no packet waits. Rate-limited.
  void ping_loader();

 private:
  friend class QueuedPacket;

  struct Queue {
    std::uint64_t id = 0;
    FileDescriptor socket;  // Invalid once its channel has closed.
    FileDescriptor diagnostics_socket;
    std::uint32_t first_tail_number = 0;  // The unread packets have no earlier PacketTail.
    // From the previous channel, by their first bytes. The loader has queued these again, unless
    // the kernel had discarded them.
    std::multimap<Bytes, PacketCopy, std::less<>> expected_datagrams;
    std::optional<std::uint32_t> confirmed_number;  // The kernel has the verdicts up to it.
  };

  struct UnconfirmedDatagram {
    std::uint32_t request_number = 0;
    PacketCopy copy;
  };

  void send_verdict(PacketCopy copy, PacketVerdict verdict);
  void receive_messages();
  enum class ChannelState : std::uint8_t { Readable, Empty, Closed };
  // Handles one message.
  [[nodiscard]] ChannelState receive_replies();
  void handle_reply(const RelayReply& reply, std::vector<FileDescriptor>& descriptors);
  void open_memory(const RelayReply& reply, const FileDescriptor& memory);
  void add_queue(const RelayReply& reply, std::vector<FileDescriptor>& descriptors);
  void receive_packets(std::size_t max_packet_count);
  // Returns whether the queue's socket is empty.
  [[nodiscard]] bool read_queue(std::uint64_t namespace_cookie, Queue& queue,
                                std::size_t max_packet_count);
  void handle_packet(std::uint64_t namespace_cookie, Queue& queue, const QueueMessage& message);
  void handle_failed_verdict(const Queue& queue, std::uint32_t packet_id);
  void restore_datagram(PacketCopy copy);
  void check_copies();
  [[nodiscard]] bool reserve_capacity(const PacketHeader& header);
  void release_capacity(const PacketHeader& header);
  void set_watched(const FileDescriptor& socket, bool is_watched) const;

  ServiceContext& service_;
  Handlers handlers_;
  // Other processes have duplicates of the sockets, which a Watch forbids. So it watches a private
  // epoll instance.
  EventLoop::Watch poller_;
  RelayChannel channel_;
  std::uint64_t start_id_ = 0;
  std::optional<CaptureRings> rings_;
  TlsSecrets tls_secrets_;
  std::map<std::uint64_t, Queue> queues_;  // By namespace cookie.
  std::deque<UnconfirmedDatagram> unconfirmed_datagrams_;
  std::vector<PacketCopy> orphaned_datagrams_;  // They wait for the next channel.
  std::uint32_t confirmed_number_ = 0;
  EventLoop::Timer copy_timer_;
  std::map<std::pair<MappedAddress, std::uint16_t>, std::size_t> client_bytes_;
  std::size_t queued_bytes_ = 0;
  // The limit, or what still waits from under a higher one.
  std::size_t reserve_start_bytes_ = 0;
  LossWarnings loss_warnings_;
  TimePoint next_ping_time_;
  std::string error_ = "the loader has not attached the service";
};

}  // namespace tocsin
