#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "config/host_identity.h"
#include "overlay/environment.h"
#include "overlay/topology/membership.h"
#include "transport/transport.h"

namespace tocsin {

[[nodiscard]] std::shared_ptr<const overlay::Membership> make_membership(const Roster& roster);

// Gives an overlay state machine real links, the host key and a timer. Not thread-safe.
class OverlayNetwork final : public overlay::NetworkEnvironment {
 public:
  OverlayNetwork(asio::io_context& io_context, HostIdentity identity);

  // Listens for peers. Must succeed before any other call.
  [[nodiscard]] Result<> start(TransportHandlers handlers, std::function<void()> on_timer,
                               std::uint8_t dscp = 0);

  // Fails, and changes nothing, if the host's key is not in `roster`.
  [[nodiscard]] Result<> set_roster(std::shared_ptr<const Roster> roster);

  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint) {
    return transport_->start_listening(endpoint);
  }

  [[nodiscard]] bool has_counted_host() const;
  [[nodiscard]] const HostIdentity& get_identity() const { return identity_; }
  [[nodiscard]] const Transport& get_transport() const { return *transport_; }

  void connect_peer(HostIndex peer) override { transport_->connect_peer(peer); }
  void disconnect_peer(HostIndex peer) override { transport_->disconnect_peer(peer); }
  void send_message(HostIndex peer, ByteView message) override {
    transport_->send_message(peer, message);
  }
  void send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) override {
    transport_->send_datagram(peer, payload, security);
  }
  void send_roster_offer(HostIndex peer) override { transport_->send_roster_offer(peer); }
  void send_introduction(const PublicKey& key, const Endpoint& destination, ByteView payload) {
    transport_->send_introduction(key, destination, payload);
  }
  std::size_t get_queued_bytes(HostIndex peer) override {
    return transport_->get_queued_bytes(peer);
  }
  bool is_delivery_stalled(HostIndex peer) override {
    return transport_->is_delivery_stalled(peer);
  }
  Bytes sign_statement(ByteView statement) override {
    return identity_.key.sign_message(statement);
  }
  bool verify_statement(HostIndex signer, ByteView statement, ByteView signature) override;
  std::optional<Bytes> compute_peer_mac(HostIndex peer, ByteView message) override {
    return transport_->compute_peer_mac(peer, message);
  }
  void set_timer(TimePoint deadline) override;

 private:
  asio::io_context& io_context_;
  HostIdentity identity_;
  std::unique_ptr<Transport> transport_;
  asio::steady_timer timer_;
  std::function<void()> on_timer_;
};

}  // namespace tocsin
