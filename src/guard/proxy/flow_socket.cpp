#include "guard/proxy/flow_socket.h"

#include "common/digest.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kFirstAddress = 0x7f800000;
constexpr std::uint32_t kAddressCount = 0x007f0000;  // Omits the broadcast address.
// Linux's default ephemeral range, in which no service expects a free port.
constexpr std::uint16_t kFirstPort = 32768;
constexpr std::uint16_t kPortCount = 28232;
constexpr int kMaxAttemptCount = 256;

SocketAddress choose_source(const SocketAddress& client, const SocketAddress& backend,
                            int attempt_index) {
  if (backend.address().is_v6()) {
    static std::uint64_t flow_count = generate_random_uint64();
    return {asio::ip::address_v6::loopback(),
            static_cast<std::uint16_t>(kFirstPort + ++flow_count % kPortCount)};
  }
  static const std::array key{generate_random_uint64(), generate_random_uint64()};
  const Digest digest =
      compute_sha256(fmt::format("{} {} {} {} {} {}", key[0], key[1], client.address().to_string(),
                                 client.port(), backend.port(), attempt_index));
  const auto hash = load_big_endian<std::uint64_t>(digest.as_bytes());
  return {asio::ip::address_v4(kFirstAddress + hash % kAddressCount),
          static_cast<std::uint16_t>(kFirstPort + hash / kAddressCount % kPortCount)};
}

}  // namespace

Result<FileDescriptor> open_flow_socket(const SocketAddress& client, const SocketAddress& backend) {
  Result<FileDescriptor> socket = open_datagram_socket(choose_source(client, backend, 0));
  // Another socket may have the port, at the wildcard address.
  for (int index = 1; !socket && index < kMaxAttemptCount; ++index)
    socket = open_datagram_socket(choose_source(client, backend, index));
  return socket;
}

}  // namespace tocsin
