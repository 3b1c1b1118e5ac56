#include "platform/datagram_batch.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tocsin {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(in6_pktinfo))> bytes{};
};

struct MessageBatch {
  msghdr& set_message(std::size_t index, std::span<char> data, SocketAddress& peer) {
    vectors[index] = {data.data(), data.size()};
    return messages[index].msg_hdr = {.msg_name = peer.data(),
                                      .msg_namelen = static_cast<socklen_t>(peer.capacity()),
                                      .msg_iov = &vectors[index],
                                      .msg_iovlen = 1,
                                      .msg_control = &controls[index],
                                      .msg_controllen = sizeof(ControlBuffer)};
  }

  std::array<mmsghdr, kMaxDatagramBatchCount> messages;
  std::array<iovec, kMaxDatagramBatchCount> vectors;
  std::array<ControlBuffer, kMaxDatagramBatchCount> controls;
};

// A reply cannot come from a broadcast or multicast address. For IPv4 the kernel names another one,
// also on a dual-stack socket. For IPv6 it chooses one when the reply has no source.
void decode_packet_information(msghdr& message, DatagramAddresses& addresses) {
  addresses.local = addresses.group = asio::ip::address();
  asio::ip::address_v6::bytes_type bytes{};
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == IPPROTO_IP) {
      in_pktinfo information{};
      std::memcpy(&information, CMSG_DATA(control), sizeof(information));
      addresses.local = asio::ip::address_v4(ntohl(information.ipi_spec_dst.s_addr));
      if (information.ipi_addr.s_addr != information.ipi_spec_dst.s_addr)
        addresses.group = asio::ip::address_v4(ntohl(information.ipi_addr.s_addr));
      return;
    }
    std::memcpy(bytes.data(), CMSG_DATA(control) + offsetof(in6_pktinfo, ipi6_addr), bytes.size());
  }
  const asio::ip::address_v6 address(bytes);
  if (!address.is_unspecified())
    (address.is_multicast() ? addresses.group : addresses.local) = address;
}

template <typename Information>
std::size_t encode_control(ControlBuffer& buffer, int level, int type,
                           const Information& information) {
  const cmsghdr header{
      .cmsg_len = CMSG_LEN(sizeof(information)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(buffer.bytes.data(), &header, sizeof(header));
  std::memcpy(buffer.bytes.data() + CMSG_LEN(0), &information, sizeof(information));
  return CMSG_SPACE(sizeof(information));
}

std::size_t encode_packet_information(ControlBuffer& buffer, const asio::ip::address& source) {
  if (source.is_unspecified()) return 0;
  if (source.is_v4()) {
    return encode_control(buffer, IPPROTO_IP, IP_PKTINFO,
                          in_pktinfo{.ipi_spec_dst = {htonl(source.to_v4().to_uint())}});
  }
  in6_pktinfo information{};
  std::memcpy(&information.ipi6_addr, source.to_v6().to_bytes().data(), sizeof(in6_addr));
  return encode_control(buffer, IPPROTO_IPV6, IPV6_PKTINFO, information);
}

}  // namespace

std::span<const Datagram> DatagramReceiver::receive_datagrams(int listener) {
  MessageBatch batch;
  for (std::size_t index = 0; index < datagrams_.size(); ++index) {
    batch.set_message(index, {&buffers_[index * kReceiveBufferBytes], kReceiveBufferBytes},
                      datagrams_[index].addresses.peer);
  }
  const std::size_t datagram_count =
      std::max(0, recvmmsg(listener, batch.messages.data(), datagrams_.size(), 0, nullptr));
  for (std::size_t index = 0; index < datagram_count; ++index) {
    mmsghdr& message = batch.messages[index];
    datagrams_[index].data = {&buffers_[index * kReceiveBufferBytes], message.msg_len};
    decode_packet_information(message.msg_hdr, datagrams_[index].addresses);
  }
  return std::span(datagrams_).first(datagram_count);
}

DatagramSender::Totals DatagramSender::send_datagrams(int listener) {
  MessageBatch batch;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    auto& [offset, length, addresses] = entries_[index];
    batch.set_message(index, std::span(data_).subspan(offset, length), addresses.peer)
        .msg_controllen = encode_packet_information(batch.controls[index], addresses.local);
  }
  Totals totals{.sent_bytes = data_.size()};
  for (std::size_t index = 0; index < entries_.size();) {
    const int sent_count = sendmmsg(listener, &batch.messages[index], entries_.size() - index, 0);
    if (sent_count <= 0) {
      totals.sent_bytes -= entries_[index].length;
      ++totals.dropped_count;
    }
    index += std::max(1, sent_count);
  }
  data_.clear();
  entries_.clear();
  return totals;
}

}  // namespace tocsin
