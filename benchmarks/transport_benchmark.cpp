// Connects 24 transports in a full mesh on loopback, in one thread. Measures the cost of a link,
// and the delivery time of single 1 KiB messages. For packet loss, run it under `unshare -rn` with
// the nftables input rule `numgen random mod 100 < 5 drop`.

#include "benchmarks/measurement.h"
#include "platform/file_descriptor.h"
#include "transport/transport.h"

namespace tocsin {
namespace {

constexpr HostIndex kHostCount = 24;
constexpr std::size_t kLinkCount = kHostCount * (kHostCount - 1) / 2;

class Mesh {
 public:
  Mesh() {
    std::vector<PrivateKey> keys;
    std::vector<RosterHost> hosts;
    for (HostIndex index = 0; index < kHostCount; ++index) {
      keys.push_back(PrivateKey::generate().value());
      hosts.push_back({std::to_string(index),
                       "site",
                       {fmt::format("127.77.0.{}", index + 1), kDefaultPeerPort},
                       keys.back().get_public_key()});
    }
    const auto roster =
        Roster::decode(sign_roster(1, hosts, keys[0]).value(), keys[0].get_public_key()).value();
    for (HostIndex index = 0; index < kHostCount; ++index) {
      const TransportHandlers handlers{
          .on_connected = [this](HostIndex) { ++connection_event_count_; },
          .on_disconnected =
              [this](HostIndex, const std::string& reason) {
                if (expected_disconnection_count_-- == 0) throw std::runtime_error(reason);
              },
          .on_message =
              [this](HostIndex, ByteView message) {
                const Duration send_time(load_big_endian<std::uint64_t>(message));
                delivery_times_ms_.push_back(
                    to_milliseconds(get_current_time().time_since_epoch() - send_time));
              }};
      transports_.push_back(Transport::start(io_context_, hosts[index].address, keys[index], roster,
                                             handlers,
                                             {.handshake_timeout = std::chrono::minutes(2)})
                                .value());
    }
  }

  void measure_links() {
    const std::size_t initial_heap_bytes = get_heap_bytes();
    const double handshake_ms = connect_links();
    const std::size_t heap_bytes = (get_heap_bytes() - initial_heap_bytes) / (2 * kLinkCount);
    expected_disconnection_count_ = kLinkCount;
    visit_links(&Transport::disconnect_peer);
    while (expected_disconnection_count_ > 0) {
      io_context_.run_one();
    }
    fmt::print("per link end: handshake_ms={:.3f} reconnection_ms={:.3f} heap_bytes={}\n",
               handshake_ms, connect_links(), heap_bytes);
  }

  void measure_delivery() {
    for (std::size_t round = 1; round <= 10; ++round) {
      visit_links([&](Transport& transport, HostIndex peer) {
        Bytes message;
        append_big_endian<std::uint64_t>(message, get_current_time().time_since_epoch().count());
        message.resize(1024);
        transport.send_message(peer, message);
        io_context_.poll();
      });
      while (delivery_times_ms_.size() < round * kLinkCount) {
        io_context_.run_one();
      }
    }
    print_distribution("delivery_ms", delivery_times_ms_);
  }

 private:
  // Returns the milliseconds per link end.
  double connect_links() {
    connection_event_count_ = 0;
    const double elapsed_ms = measure_milliseconds([&] {
      visit_links(&Transport::connect_peer);
      while (connection_event_count_ < 2 * kLinkCount) {
        io_context_.run_one();
      }
    });
    return elapsed_ms / (2 * kLinkCount);
  }

  void visit_links(const std::function<void(Transport&, HostIndex)>& visitor) {
    for (HostIndex index = 0; index < kHostCount; ++index) {
      for (HostIndex peer = 0; peer < index; ++peer) {
        visitor(*transports_[index], peer);
      }
    }
  }

  asio::io_context io_context_{1};
  std::vector<std::unique_ptr<Transport>> transports_;
  std::size_t connection_event_count_ = 0;
  std::size_t expected_disconnection_count_ = 0;
  std::vector<double> delivery_times_ms_;
};

}  // namespace
}  // namespace tocsin

int main() {
  tocsin::raise_descriptor_limit();
  tocsin::Mesh mesh;
  mesh.measure_links();
  mesh.measure_delivery();
}
