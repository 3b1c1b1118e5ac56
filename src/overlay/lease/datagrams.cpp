#include "overlay/lease/datagrams.h"

#include <cassert>
#include <utility>

namespace tocsin::overlay::lease {
namespace {

template <typename Value>
void write_field(Bytes& output, const Value& value) {
  if constexpr (std::unsigned_integral<Value>) {
    append_big_endian(output, value);
  } else if constexpr (requires { value.tie_fields(); }) {
    std::apply([&](const auto&... fields) { (write_field(output, fields), ...); },
               value.tie_fields());
  } else if constexpr (requires { view_bytes(value); }) {
    output += view_bytes(value);
  } else {
    assert(value.size() <= UINT8_MAX);
    write_field(output, static_cast<std::uint8_t>(value.size()));
    for (const auto& item : value) write_field(output, item);
  }
}

// Consumes the field from `input`. Returns false if `input` is too short.
template <typename Value>
bool read_field(ByteView& input, Value& value) {
  if constexpr (requires { value.tie_fields(); }) {
    return std::apply([&](auto&... fields) { return (read_field(input, fields) && ...); },
                      value.tie_fields());
  } else if constexpr (requires { value.resize(0); }) {
    std::uint8_t count = 0;
    if (!read_field(input, count) || count > input.size()) return false;
    value.resize(count);
    return std::ranges::all_of(value, [&](auto& item) { return read_field(input, item); });
  } else {
    if (input.size() < sizeof(value)) return false;
    if constexpr (std::unsigned_integral<Value>) {
      value = load_big_endian<Value>(input);
    } else {
      value = copy_to_array<Value>(input);
    }
    input.remove_prefix(sizeof(value));
    return true;
  }
}

template <std::size_t... Indexes>
bool read_alternative(ByteView& input, std::size_t type, Datagram& datagram,
                      std::index_sequence<Indexes...> /*indexes*/) {
  return ((type == Indexes && read_field(input, datagram.emplace<Indexes>())) || ...);
}

}  // namespace

DatagramSecurity get_security(const Datagram& datagram) {
  const bool proves_its_origin = std::holds_alternative<HeartbeatBundle>(datagram) ||
                                 std::holds_alternative<ForwardedHeartbeats>(datagram) ||
                                 std::holds_alternative<StatementReply>(datagram);
  return proves_its_origin ? DatagramSecurity::Plain : DatagramSecurity::Sealed;
}

Bytes encode_datagram(const Datagram& datagram) {
  Bytes output(1, static_cast<char>(datagram.index()));
  std::visit([&](const auto& content) { write_field(output, content); }, datagram);
  return output;
}

Result<Datagram> decode_datagram(ByteView payload) {
  ByteView input = payload;
  std::uint8_t type = 0;
  Datagram datagram;
  if (payload.size() > kMaxDatagramBytes || !read_field(input, type) ||
      !read_alternative(input, type, datagram,
                        std::make_index_sequence<std::variant_size_v<Datagram>>{}) ||
      !input.empty()) {
    return make_error("no lease datagram has type={} and length={}", type, payload.size());
  }
  return datagram;
}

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
