#include <algorithm>
#include <cstring>
#include <map>
#include <tuple>

#include "guard/proxy/listener.h"
#include "guard/proxy/udp_flow.h"

namespace tocsin {
namespace {

// An ordered map, unlike a hash table, has no worst case that spoofed addresses could choose.
struct AddressOrder {
  bool operator()(const DatagramAddresses& left, const DatagramAddresses& right) const {
    const int order = std::memcmp(left.peer.data(), right.peer.data(), left.peer.size());
    return order != 0 ? order < 0
                      : std::tie(left.local, left.group) < std::tie(right.local, right.group);
  }
};

class UdpListener final : public Listener {
 public:
  UdpListener(ServiceContext& service, std::size_t listener_index)
      : service_(service),
        listener_index_(listener_index),
        watch_(service.resources.loop, [this](EventLoop::Readiness) { receive_datagrams(); }),
        reply_timer_(service.resources.loop, [this] { flush_replies(); }),
        group_{
            .destroy_flow = [this](const auto& addresses) { flows_.erase(flows_.find(addresses)); },
            .send_reply = [this](const Datagram& reply) { enqueue_reply(reply); }} {}
  ~UdpListener() override { flush_replies(); }

  Result<> open_socket(FileDescriptor socket) override {
    close_socket();
    return watch_.open(std::move(socket), EventLoop::Trigger::WhileReadable);
  }

  void close_socket() override {
    flush_replies();
    flows_.clear();
    watch_.close();
    overflow_count_ = 0;
  }

  void set_listener_index(std::size_t listener_index) override {
    listener_index_ = listener_index;
    for (auto& [addresses, flow] : flows_) flow.set_listener_index(listener_index);
  }

 private:
  void receive_datagrams() {
    flush_replies();
    const std::span<const Datagram> datagrams =
        receiver_.receive_datagrams(watch_.get_descriptor());
    if (datagrams.size() > 1) service_.count_overflows(watch_.get_descriptor(), overflow_count_);
    for (const auto& [data, addresses] : datagrams) {
      if (service_.is_client_allowed(unmap_address(addresses.peer.address()))) {
        find_or_create_flow(addresses).add_datagram(data);
      } else {
        ++service_.counters.denied_count;
      }
    }
  }

  // A reply waits at most until the end of the loop's iteration.
  void enqueue_reply(const Datagram& reply) {
    sender_.add_datagram(reply);
    if (sender_.is_full()) return flush_replies();
    reply_timer_.start_if_idle();
  }

  void flush_replies() {
    const auto [sent_bytes, dropped_count] = sender_.send_datagrams(watch_.get_descriptor());
    service_.counters.output_bytes += sent_bytes;
    service_.counters.dropped_datagram_count += dropped_count;
  }

  [[nodiscard]] bool may_have_socket(const asio::ip::address& address) const {
    return !service_.backend || std::ranges::any_of(service_.routes, [&](const auto& entry) {
      return has_exact_route(entry.second, address);
    });
  }

  UdpFlow& find_or_create_flow(DatagramAddresses addresses) {
    // A socket that gets both a client's broadcasts and its unicasts must see one source port.
    if (!addresses.group.is_unspecified() && !may_have_socket(addresses.group))
      addresses.group = asio::ip::address();
    if (const auto entry = flows_.find(addresses); entry != flows_.end()) return entry->second;
    service_.capacity.make_room_for_flow();
    return flows_.try_emplace(addresses, service_, listener_index_, group_, addresses)
        .first->second;
  }

  ServiceContext& service_;
  std::size_t listener_index_;
  EventLoop::Watch watch_;
  DatagramReceiver receiver_;
  DatagramSender sender_;
  EventLoop::Timer reply_timer_;
  UdpFlowGroup group_;
  std::map<DatagramAddresses, UdpFlow, AddressOrder> flows_;
  std::uint32_t overflow_count_ = 0;  // Of watch_, as already counted.
};

}  // namespace

std::unique_ptr<Listener> make_udp_listener(ServiceContext& service, std::size_t listener_index) {
  return std::make_unique<UdpListener>(service, listener_index);
}

}  // namespace tocsin
