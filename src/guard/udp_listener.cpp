#include <cstring>
#include <list>
#include <map>

#include "guard/listener.h"
#include "guard/udp_flow.h"

namespace tocsin {
namespace {

// An ordered map, unlike a hash table, has no worst case that spoofed addresses could choose.
struct AddressOrder {
  bool operator()(const DatagramAddresses& left, const DatagramAddresses& right) const {
    const int order = std::memcmp(left.peer.data(), right.peer.data(), left.peer.size());
    return order != 0 ? order < 0 : left.local < right.local;
  }
};

class UdpListener final : public Listener {
 public:
  explicit UdpListener(ServiceContext& service)
      : service_(service),
        watch_(service.resources.loop, [this](EventLoop::Readiness) { receive_datagrams(); }),
        group_{.destroy_flow = [this](const auto& addresses) { destroy_flow(addresses); }} {}

  Result<> open_socket(FileDescriptor socket) override {
    close_socket();
    group_.listener_descriptor = socket.get();
    return watch_.open(std::move(socket), EventLoop::Trigger::WhileReadable);
  }

  void close_socket() override {
    flows_by_address_.clear();
    flows_.clear();
    watch_.close();
  }

 private:
  static constexpr int kMaxDatagramsPerEvent = 64;

  void receive_datagrams() {
    const std::span<char> buffer = service_.resources.transfer_buffer;
    for (int count = 0; count < kMaxDatagramsPerEvent; ++count) {
      DatagramAddresses addresses;
      const auto length = receive_datagram(watch_.get_descriptor(), buffer, addresses);
      if (!length) return;
      if (service_.is_client_allowed(unmap_address(addresses.peer.address()))) {
        find_or_create_flow(addresses).add_datagram({buffer.data(), *length});
      } else {
        ++service_.counters.denied_count;
      }
    }
  }

  UdpFlow& find_or_create_flow(const DatagramAddresses& addresses) {
    if (const auto entry = flows_by_address_.find(addresses); entry != flows_by_address_.end()) {
      flows_.splice(flows_.end(), flows_, entry->second);
    } else {
      if (!flows_.empty() && !service_.has_session_capacity()) {
        destroy_flow(flows_.front().get_addresses());
      }
      flows_by_address_.emplace(addresses,
                                flows_.emplace(flows_.end(), service_, group_, addresses));
    }
    return flows_.back();
  }

  void destroy_flow(const DatagramAddresses& addresses) {
    flows_.erase(flows_by_address_.extract(addresses).mapped());
  }

  ServiceContext& service_;
  EventLoop::Watch watch_;
  UdpFlowGroup group_;
  std::list<UdpFlow> flows_;  // The flow whose client has been silent longest is first.
  std::map<DatagramAddresses, std::list<UdpFlow>::iterator, AddressOrder> flows_by_address_;
};

}  // namespace

std::unique_ptr<Listener> make_udp_listener(ServiceContext& service) {
  return std::make_unique<UdpListener>(service);
}

}  // namespace tocsin
