#include <cstring>
#include <list>
#include <map>

#include "guard/proxy/listener.h"
#include "guard/proxy/udp_flow.h"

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
  UdpListener(ServiceContext& service, std::size_t listener_index)
      : service_(service),
        listener_index_(listener_index),
        watch_(service.resources.loop, [this](EventLoop::Readiness) { receive_datagrams(); }),
        reply_timer_(service.resources.loop, [this] { flush_replies(); }),
        group_{.destroy_flow = [this](const auto& addresses) { destroy_flow(addresses); },
               .send_reply = [this](const Datagram& reply) { enqueue_reply(reply); }} {}
  ~UdpListener() override { flush_replies(); }

  Result<> open_socket(FileDescriptor socket) override {
    close_socket();
    return watch_.open(std::move(socket), EventLoop::Trigger::WhileReadable);
  }

  void close_socket() override {
    flush_replies();
    flows_by_address_.clear();
    flows_.clear();
    watch_.close();
  }

 private:
  void receive_datagrams() {
    flush_replies();
    for (const auto& [data, addresses] : receiver_.receive_datagrams(watch_.get_descriptor())) {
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

  UdpFlow& find_or_create_flow(const DatagramAddresses& addresses) {
    if (const auto entry = flows_by_address_.find(addresses); entry != flows_by_address_.end()) {
      flows_.splice(flows_.end(), flows_, entry->second);
    } else {
      if (!flows_.empty() && !service_.has_session_capacity()) {
        destroy_flow(flows_.front().get_addresses());
      }
      flows_by_address_.emplace(
          addresses, flows_.emplace(flows_.end(), service_, listener_index_, group_, addresses));
    }
    return flows_.back();
  }

  void destroy_flow(const DatagramAddresses& addresses) {
    flows_.erase(flows_by_address_.extract(addresses).mapped());
  }

  ServiceContext& service_;
  std::size_t listener_index_;
  EventLoop::Watch watch_;
  DatagramReceiver receiver_;
  DatagramSender sender_;
  EventLoop::Timer reply_timer_;
  UdpFlowGroup group_;
  std::list<UdpFlow> flows_;  // The flow whose client has been silent longest is first.
  std::map<DatagramAddresses, std::list<UdpFlow>::iterator, AddressOrder> flows_by_address_;
};

}  // namespace

std::unique_ptr<Listener> make_udp_listener(ServiceContext& service, std::size_t listener_index) {
  return std::make_unique<UdpListener>(service, listener_index);
}

}  // namespace tocsin
