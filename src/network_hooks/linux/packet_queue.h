#pragma once

#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/result.h"
#include "network_hooks/linux/descriptor_store.h"

namespace tocsin {

struct QueueUsage {
  std::uint16_t queue_number = 0;
  std::uint32_t packet_count = 0;
  std::uint32_t last_packet_id = 0;
};

// The privileged side of one NFQUEUE: it configures the queue and sends verdicts. The kernel drops
// the packets that exceed the queue or its socket's buffer.
class PacketQueue {
 public:
  // The socket of an earlier process keeps its queue and its packets. Another binds an unused queue
  // number, and the search starts at one that follows from service_id. The calling thread must be
  // in the socket's network namespace.
  [[nodiscard]] static Result<PacketQueue> open(StoredDescriptor socket, std::uint32_t service_id);

  // Ends the queue, of whose socket a guard may keep a duplicate. That drops the remaining packets.
  void unbind_socket();

  // These five take effect at send_verdicts. A replacement has at most kQueueCopyBytes.
  void accept_packet(std::uint32_t packet_id, std::uint32_t mark, ByteView replacement = {});
  void accept_all_packets();
  void drop_packet(std::uint32_t packet_id);
  void repeat_packet(std::uint32_t packet_id);
  // The reader gets an acknowledgement with that sequence number.
  void confirm_verdicts(std::uint32_t number) { confirmation_number_ = number; }
  void send_verdicts();

  // For a new reader: each packet without a verdict is delivered again, once.
  // last_packet_id is from a read_usage just before.
  void repeat_all_packets(std::uint32_t last_packet_id);

  // The calling thread must be in the queue's network namespace.
  [[nodiscard]] Result<QueueUsage> read_usage() const;
  [[nodiscard]] int get_socket() const { return socket_->get(); }
  // No other queue has had it.
  [[nodiscard]] std::uint64_t get_id() const { return id_; }
  [[nodiscard]] std::uint16_t get_number() const { return number_; }

 private:
  PacketQueue(StoredDescriptor socket, std::uint16_t number, std::uint32_t recent_packet_id);
  void add_verdict(int message_type, std::uint32_t packet_id, int verdict, std::uint32_t mark = 0,
                   ByteView replacement = {});
  void add_verdict_for_all(int verdict);

  StoredDescriptor socket_;
  std::uint16_t number_;
  std::uint64_t id_;
  std::uint32_t recent_packet_id_;
  Bytes verdicts_;
  std::optional<std::uint32_t> confirmation_number_;
};

}  // namespace tocsin
