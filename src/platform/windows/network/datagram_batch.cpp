// Winsock transfers one datagram per call.
#include "platform/datagram_batch.h"

#include <mswsock.h>

#include <bit>

#include "platform/windows/io/poll_interest.h"

namespace tocsin {
namespace {

struct PacketInformation {
  WSACMSGHDR header;
  union {
    IN_PKTINFO ipv4;
    IN6_PKTINFO ipv6;
  };
};

LPFN_WSARECVMSG find_receive_function(int socket) {
  GUID function_id = WSAID_WSARECVMSG;
  LPFN_WSARECVMSG function = nullptr;
  DWORD length = 0;
  WSAIoctl(socket, SIO_GET_EXTENSION_FUNCTION_POINTER, &function_id, sizeof(function_id), &function,
           sizeof(function), &length, nullptr, nullptr);
  return function;
}

asio::ip::address decode_local_address(const PacketInformation& information, bool is_ipv6_socket) {
  using asio::ip::address_v6;
  if (information.header.cmsg_level == IPPROTO_IPV6)
    return address_v6(std::bit_cast<address_v6::bytes_type>(information.ipv6.ipi6_addr));
  const asio::ip::address_v4 address(ntohl(information.ipv4.ipi_addr.s_addr));
  if (is_ipv6_socket) return asio::ip::make_address_v6(asio::ip::v4_mapped, address);
  return address;
}

// A dual-stack socket takes the IPv4 form for a mapped address.
PacketInformation encode_local_address(const asio::ip::address& address) {
  PacketInformation information{};
  if (address.is_v4()) {
    information.header = {sizeof(WSACMSGHDR) + sizeof(IN_PKTINFO), IPPROTO_IP, IP_PKTINFO};
    information.ipv4.ipi_addr.s_addr = htonl(address.to_v4().to_uint());
  } else {
    information.header = {sizeof(WSACMSGHDR) + sizeof(IN6_PKTINFO), IPPROTO_IPV6, IPV6_PKTINFO};
    information.ipv6 = {std::bit_cast<IN6_ADDR>(address.to_v6().to_bytes()), 0};
  }
  return information;
}

bool send_from_local_address(int socket, std::span<char> data, DatagramAddresses& addresses) {
  const asio::ip::address source = unmap_address(addresses.local);
  if (source.is_unspecified())
    return send_datagram(socket, {data.data(), data.size()}, addresses.peer).has_value();
  PacketInformation information = encode_local_address(source);
  WSABUF buffer{static_cast<ULONG>(data.size()), data.data()};
  WSAMSG message{
      addresses.peer.data(),
      static_cast<int>(addresses.peer.size()),
      &buffer,
      1,
      {static_cast<ULONG>(source.is_v4() ? information.header.cmsg_len : sizeof(information)),
       reinterpret_cast<char*>(&information)}};
  DWORD length = 0;
  return WSASendMsg(socket, &message, 0, &length, nullptr, nullptr) == 0;
}

}  // namespace

std::span<const Datagram> DatagramReceiver::receive_datagrams(int listener) {
  static const LPFN_WSARECVMSG receive_message = find_receive_function(listener);
  resume_input_poll(listener);
  std::size_t count = 0;
  for (; count < datagrams_.size(); ++count) {
    auto& [data, addresses] = datagrams_[count];
    WSABUF buffer{kReceiveBufferBytes, &buffers_[count * kReceiveBufferBytes]};
    std::array<PacketInformation, 2> information{};  // A dual-stack socket may report both forms.
    WSAMSG message{addresses.peer.data(),
                   static_cast<int>(addresses.peer.capacity()),
                   &buffer,
                   1,
                   {sizeof(information), reinterpret_cast<char*>(information.data())}};
    DWORD length = 0;
    if (receive_message(listener, &message, &length, nullptr, nullptr) != 0) break;
    data = {buffer.buf, length};
    addresses.local = information[0].header.cmsg_len > 0
                          ? decode_local_address(information[0], addresses.peer.address().is_v6())
                          : asio::ip::address();
  }
  return std::span(datagrams_).first(count);
}

DatagramSender::Totals DatagramSender::send_datagrams(int listener) {
  Totals totals;
  for (auto& [offset, length, addresses] : entries_) {
    if (send_from_local_address(listener, std::span(data_).subspan(offset, length), addresses)) {
      totals.sent_bytes += length;
    } else {
      ++totals.dropped_count;
    }
  }
  data_.clear();
  entries_.clear();
  return totals;
}

}  // namespace tocsin
