#include "overlay/lease/datagrams.h"

namespace tocsin::overlay::lease {

DatagramSecurity get_security(const Datagram& datagram) {
  const bool proves_its_origin = std::holds_alternative<HeartbeatBundle>(datagram) ||
                                 std::holds_alternative<ForwardedHeartbeats>(datagram) ||
                                 std::holds_alternative<FeedHeartbeat>(datagram) ||
                                 std::holds_alternative<StatementReply>(datagram);
  return proves_its_origin ? DatagramSecurity::Plain : DatagramSecurity::Sealed;
}

Bytes encode_datagram(const Datagram& datagram) { return encode_variant(datagram, 0); }

Result<Datagram> decode_datagram(ByteView payload) { return decode_variant<Datagram>(payload, 0); }

std::size_t count_wire_bytes(const Datagram& datagram) {
  return encode_datagram(datagram).size() + get_datagram_overhead_bytes(get_security(datagram));
}

Bytes encode_signed_statement(const ShortHash& nonce_root, const StatementContent& content) {
  Bytes output = "tocsin lease statement 1\n";
  write_field(output, nonce_root);
  write_field(output, content);
  return output;
}

Bytes encode_signed_vote(std::uint64_t roster_version, Epoch epoch) {
  Bytes output = "tocsin lease vote 1\n";
  write_field(output, roster_version);
  write_field(output, epoch);
  return output;
}

}  // namespace tocsin::overlay::lease
