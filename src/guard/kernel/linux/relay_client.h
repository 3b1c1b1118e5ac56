#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "guard/kernel/linux/capture_rings.h"
#include "guard/kernel/linux/flow_key.h"
#include "guard/kernel/linux/queue_message.h"
#include "guard/service_context.h"
#include "network_hooks/linux/relay_protocol.h"

namespace tocsin {

class RelayClient;

// Where the packets of one client socket arrive.
struct FlowLocation {
  std::uint64_t namespace_cookie = 0;
  std::uint32_t interface_index = 0;
  FlowKey flow{};
};

// A packet that waits in the kernel for exactly one verdict. Destruction drops it.
class QueuedPacket {
 public:
  QueuedPacket(RelayClient& relay, std::uint64_t namespace_cookie, const QueueMessage& message);

  void accept() { send_verdict(RelayRequest::Type::Accept); }
  // The kernel decides again whether the packet must wait, and then queues it anew.
  void repeat() { send_verdict(RelayRequest::Type::Repeat); }

  [[nodiscard]] const PacketHeader& get_header() const { return state_->header; }
  [[nodiscard]] Protocol get_protocol() const {
    return get_header().protocol == kIpProtocolUdp ? Protocol::Udp : Protocol::Tcp;
  }
  [[nodiscard]] FlowLocation get_location() const {
    return {state_->namespace_cookie, state_->interface_index, get_header().flow};
  }

 private:
  struct State {
    ~State();

    RelayClient& relay;
    std::uint64_t namespace_cookie;
    std::uint32_t packet_id;
    std::uint32_t interface_index;
    PacketHeader header;
    RelayRequest::Type verdict = RelayRequest::Type::Drop;
  };

  void send_verdict(RelayRequest::Type verdict) {
    state_->verdict = verdict;
    state_.reset();
  }

  std::unique_ptr<State> state_;
};

// The guard's end of relay_protocol.h, and the reader of the service's queues. It outlives its
// packets. Requests are sent in order, at the end of the event loop's iteration.
// Bounds: waiting packets use at most kMaxQueuedBytes. Beyond half of that, one client address
// gets a 64th. The excess is dropped.
class RelayClient {
 public:
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{48} << 20;

  struct Handlers {
    std::function<void(const CaptureRings&)> on_memory;  // Once, before the others.
    // The payload is absent if its end is unknown.
    std::function<void(QueuedPacket, std::optional<ByteView> payload)> on_packet;
    std::function<void(const RelayReply&)> on_connection;
    std::function<void()> on_sample;
  };

  RelayClient(ServiceContext& service, Handlers handlers);

  [[nodiscard]] Result<> open(FileDescriptor channel);
  // The reply repeats request_id. It never comes if the loader ends or the namespace goes.
  void query_connection(const FlowLocation& location, std::uint64_t request_id);
  void reset_connection(const FlowLocation& location);
  void scan_sockets() { add_request({RelayRequest::Type::ScanSockets}); }

  // Otherwise the loader has carried out all requests, except perhaps those of the last message.
  [[nodiscard]] bool has_unread_requests() const {
    return !requests_.empty() || count_unacknowledged_bytes(channel_.get()) > 0;
  }
  // A sock_diag socket of the flow's namespace, or -1.
  [[nodiscard]] int get_diagnostics_socket(const FlowLocation& location) const;
  // Empty while verdicts reach the kernel.
  [[nodiscard]] std::string get_error() const;
  // Lets get_error notice a loader that has stopped while no packet waits. Rate-limited.
  void ping_loader();

 private:
  friend class QueuedPacket;

  struct Queue {
    FileDescriptor socket;
    FileDescriptor diagnostics_socket;
    std::uint32_t first_tail_number = 0;  // The unread packets have no earlier PacketTail.
  };

  void add_request(const RelayRequest& request);
  void send_requests();
  void receive_messages();
  void receive_replies();
  void handle_reply(const RelayReply& reply, std::vector<FileDescriptor>& descriptors);
  void receive_packets(std::uint64_t namespace_cookie, Queue& queue);
  void handle_packet(std::uint64_t namespace_cookie, const Queue& queue,
                     const QueueMessage& message);
  [[nodiscard]] bool reserve_capacity(const PacketHeader& header);
  void release_capacity(const PacketHeader& header);
  void set_watched(const FileDescriptor& socket, bool is_watched) const;
  void remove_queue(std::uint64_t namespace_cookie);

  ServiceContext& service_;
  Handlers handlers_;
  // Other processes have duplicates of the sockets, which a Watch forbids. So it watches a private
  // epoll instance.
  EventLoop::Watch poller_;
  EventLoop::Timer send_timer_;
  FileDescriptor channel_;
  std::uint64_t start_id_;
  std::optional<CaptureRings> rings_;
  std::map<std::uint64_t, Queue> queues_;  // By namespace cookie.
  std::vector<RelayRequest> requests_;
  std::map<MappedAddress, std::size_t> client_bytes_;
  std::size_t queued_bytes_ = 0;
  std::size_t queued_packet_count_ = 0;
  std::size_t unread_bytes_ = 0;  // In the channel, after the last send.
  TimePoint progress_time_;       // When the loader was last seen to have read a message, or all.
  TimePoint next_ping_time_;
  std::string error_ = "the loader has not answered yet";
};

}  // namespace tocsin
