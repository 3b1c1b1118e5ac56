#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// The privileged side of one NFQUEUE: it configures the queue and sends verdicts, and reads no
// packet. The kernel drops the packets that exceed the queue or its socket's buffer.
class PacketQueue {
 public:
  // Binds an unused queue number of the calling thread's network namespace. The search starts at a
  // number that follows from service_id.
  [[nodiscard]] static Result<PacketQueue> open(std::uint32_t service_id);

  PacketQueue(PacketQueue&&) = default;
  PacketQueue& operator=(PacketQueue&&) = delete;
  // Accepts the remaining packets, and unbinds the socket, of which a guard may keep a duplicate.
  ~PacketQueue();

  // These three take effect at send_verdicts.
  void accept_packet(std::uint32_t packet_id, std::uint32_t mark);
  void drop_packet(std::uint32_t packet_id);
  void repeat_packet(std::uint32_t packet_id);
  void send_verdicts();

  // For a new reader: each packet without a verdict is delivered again, once.
  void repeat_all_packets();

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] std::uint16_t get_number() const { return number_; }

 private:
  PacketQueue(FileDescriptor socket, std::uint16_t number)
      : socket_(std::move(socket)), number_(number) {}
  void add_verdict(int message_type, std::uint32_t packet_id, int verdict, std::uint32_t mark = 0);
  void add_verdict_for_all(int verdict);

  FileDescriptor socket_;
  std::uint16_t number_;
  std::uint32_t recent_packet_id_ = 0;
  Bytes verdicts_;
};

}  // namespace tocsin
