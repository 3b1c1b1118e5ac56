#pragma once

#include <memory>
#include <span>
#include <vector>

#include "platform/inet_socket.h"

// Transfers of several datagrams per system call, on a UDP socket from open_listener. On an IPv6
// socket IPv4 addresses stay mapped.
namespace tocsin {

inline constexpr std::size_t kMaxDatagramBatchCount = 32;

struct DatagramAddresses {
  SocketAddress peer;
  // The address to which the peer sent, and from which replies come. Unspecified if the socket is
  // bound to one address, or after an IPv6 multicast. IPv4 addresses are not mapped on Linux.
  asio::ip::address local;
  // The destination of a broadcast or multicast, and otherwise unspecified. Only Linux sets it.
  asio::ip::address group{};

  bool operator==(const DatagramAddresses&) const = default;
};

struct Datagram {
  ByteView data;
  DatagramAddresses addresses;
};

// Reserves 64 KiB per datagram, of which only the pages that datagrams have filled are resident.
class DatagramReceiver {
 public:
  // Requires 1 <= max_datagram_count <= kMaxDatagramBatchCount.
  explicit DatagramReceiver(std::size_t max_datagram_count = kMaxDatagramBatchCount);

  // The result is valid until the next call, and empty if no datagram is available.
  [[nodiscard]] std::span<const Datagram> receive_datagrams(int listener);

 private:
  // Over the longest datagram, and no power of two, so that short ones use different cache sets.
  static constexpr std::size_t kReceiveBufferBytes = 65536 + 256;

  std::unique_ptr<char[]> buffers_;
  std::vector<Datagram> datagrams_;
};

// Sends datagrams in the order in which they were added.
class DatagramSender {
 public:
  struct Totals {
    std::size_t sent_bytes = 0;
    std::size_t dropped_count = 0;
  };

  // Copies the data. Requires !is_full().
  void add_datagram(const Datagram& datagram);
  // Empties the batch. A datagram that the kernel rejects is dropped, and the others are sent.
  Totals send_datagrams(int listener);

  [[nodiscard]] bool is_full() const;

 private:
  struct Entry {
    std::size_t offset;  // Into data_.
    std::size_t length;
    DatagramAddresses addresses;
  };

  Bytes data_;
  std::vector<Entry> entries_;
};

}  // namespace tocsin
