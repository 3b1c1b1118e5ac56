#pragma once

#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "guard/kernel/linux/bypass_writer.h"
#include "guard/kernel/linux/connection_tracker.h"
#include "guard/kernel/linux/screened_flow.h"

namespace tocsin {

// The screened sessions of one attached service. It exists only while input is screened, and gives
// the sessions their packets from the queues and their replies from the capture.
// Bounds, which follow the service's memory limit:
// - Beyond max_connection_count sessions, the idle one with the oldest input ends. Its client
//   notices nothing, and its next packet starts a new session from the capture.
// - A stream keeps input until its socket has it. Beyond get_stream_budget, segments beyond a hole
//   are dropped, and the sockets are queried. Then the streams grow only by queued packets, parts
//   of TLS records, and input that TCP discards. Beyond a higher limit the last two end a session.
class PacketScreener {
 public:
  PacketScreener(ServiceContext& service, RelayClient& relay, PacketHolder& holder,
                 CaptureRings rings, BypassWriter& bypass);
  PacketScreener(const PacketScreener&) = delete;
  PacketScreener& operator=(const PacketScreener&) = delete;
  // The segments are queued again, and the datagrams return to the holder.
  ~PacketScreener();

  // Requires packet.get_payload().
  void add_packet(QueuedPacket packet, std::size_t listener_index);
  void add_reset(QueuedPacket packet);
  void handle_socket_state(const RelayReply& reply);

  [[nodiscard]] bool has_session(const QueuedPacket& packet) const {
    return sessions_.contains({packet.get_protocol(), packet.get_header().flow});
  }
  [[nodiscard]] std::size_t get_stream_bytes() const { return stream_bytes_; }
  void enforce_limits();
  // As in KernelPath.
  void bypass_session(std::uint64_t session_id);
  void cancel_bypass_requests() { bypass_requests_.clear(); }

 private:
  using Key = std::pair<Protocol, FlowKey>;

  struct Entry {
    std::unique_ptr<ConnectionTracker> connection;  // One of these two is set.
    std::unique_ptr<ScreenedFlow> flow;
    std::list<Key>::iterator position;
    std::size_t accounted_bytes = 0;
    std::uint64_t session_id = 0;          // As in keys_by_session_id_.
    std::uint64_t capture_loss_count = 0;  // At its latest packet.

    [[nodiscard]] bool has_held_input() const {
      return connection ? connection->has_held_input() : flow->has_held_input();
    }
    // Whether its client would not notice its end.
    [[nodiscard]] bool is_idle() const {
      return !has_held_input() && !(connection && connection->has_unapproved_passed_input());
    }
  };

  Entry& find_or_create_session(const QueuedPacket& packet, std::size_t listener_index);
  void erase_session(Key key);
  void index_session(const Key& key, Entry& entry);
  void start_bypasses();
  void account_memory(const Key& key);
  [[nodiscard]] std::size_t get_stream_budget() const { return service_.get_memory_limit() / 16; }
  void evict_idle_sessions();
  void reduce_streams();
  // Returns whether a record belonged to a session.
  bool follow_capture();
  void handle_record(const CapturedRecord& record);
  void poll_capture();
  [[nodiscard]] std::vector<CapturedSession> read_history(const FlowKey& flow,
                                                          const ConnectionState& socket) const;

  ServiceContext& service_;
  RelayClient& relay_;
  PacketHolder& holder_;
  CaptureRings rings_;
  BypassWriter& bypass_;
  RingCursors cursors_;  // The sessions have been given the records before them.
  ConnectionTracker::ReplyWaitBudget reply_wait_budget_;
  std::map<Key, Entry> sessions_;
  std::list<Key> input_order_;  // The session with the oldest input is first.
  std::unordered_map<std::uint64_t, Key> keys_by_session_id_;
  std::set<std::uint64_t> bypass_requests_;  // The IDs of sessions that may still hold input.
  std::size_t stream_bytes_ = 0;
  std::uint64_t capture_loss_count_ =
      0;  // How often records were overwritten before their reading.
  Duration poll_interval_{};
  EventLoop::Timer poll_timer_;
  EventLoop::Timer bypass_timer_;
  EventLoop::Timer reduction_timer_;
};

}  // namespace tocsin
