#pragma once

#include <list>
#include <map>

#include "guard/kernel/linux/connection_tracker.h"
#include "guard/kernel/linux/screened_flow.h"

namespace tocsin {

// The screened sessions of one attached service. It exists only while input is screened, and gives
// the sessions their packets from the queues and their replies from the capture.
// Bounds: max_connection_count sessions, whose streams keep kMaxStreamBytes. Beyond either, the
// session with the oldest input ends, and its next packet starts a new one from the capture.
class PacketScreener {
 public:
  static constexpr std::size_t kMaxStreamBytes = std::size_t{64} << 20;

  PacketScreener(ServiceContext& service, RelayClient& relay, CaptureRings rings);
  PacketScreener(const PacketScreener&) = delete;
  PacketScreener& operator=(const PacketScreener&) = delete;
  // The held packets are queued again.
  ~PacketScreener();

  void add_packet(QueuedPacket packet, ByteView payload, std::size_t listener_index);
  void add_reset(QueuedPacket packet);
  void handle_socket_state(const RelayReply& reply);

 private:
  using Key = std::pair<Protocol, FlowKey>;

  struct Entry {
    std::unique_ptr<ConnectionTracker> connection;  // One of these two is set.
    std::unique_ptr<ScreenedFlow> flow;
    std::list<Key>::iterator position;
    std::size_t accounted_bytes = 0;
  };

  Entry& find_or_create_session(const QueuedPacket& packet, std::size_t listener_index);
  void erase_session(Key key);
  void account_memory(const Key& key);
  void follow_capture();
  void handle_record(const CapturedRecord& record);
  void poll_capture();
  [[nodiscard]] std::vector<CapturedSession> read_history(const FlowKey& flow,
                                                          const ConnectionState& socket) const;

  ServiceContext& service_;
  RelayClient& relay_;
  CaptureRings rings_;
  RingCursors cursors_;  // The sessions have been given the records before them.
  std::map<Key, Entry> sessions_;
  std::list<Key> input_order_;  // The session with the oldest input is first.
  std::size_t stream_bytes_ = 0;
  Duration poll_interval_{};
  EventLoop::Timer poll_timer_;
};

}  // namespace tocsin
