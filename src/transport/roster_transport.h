#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "transport/datagram_port.h"
#include "transport/link_pool.h"
#include "transport/transport.h"
#include "transport/warning_log.h"

namespace tocsin {

// Implements Transport: maps links to roster hosts, and decides which link each host keeps.
// Peers are keyed by public key, so a handler may replace the roster at any point.
class RosterTransport final : public Transport, private LinkOwner {
 public:
  RosterTransport(asio::io_context& io_context, std::shared_ptr<LinkContext> context,
                  const PublicKey& own_key, std::shared_ptr<const Roster> roster,
                  TransportHandlers handlers, DatagramCipher cipher);
  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint) override;

  void connect_peer(HostIndex index) override;
  void disconnect_peer(HostIndex index) override;
  bool send_message(HostIndex index, ByteView message) override;
  [[nodiscard]] std::size_t get_queued_bytes(HostIndex index) const override;
  [[nodiscard]] bool is_delivery_stalled(HostIndex index) const override;
  void send_datagram(HostIndex index, ByteView payload, DatagramSecurity security) override;
  std::optional<Bytes> compute_peer_mac(HostIndex index, ByteView message) override {
    return datagram_port_->compute_peer_mac(index, message);
  }
  void send_roster_offer(HostIndex index) override { datagram_port_->send_roster_offer(index); }
  void send_introduction(const PublicKey& key, const Endpoint& destination,
                         ByteView payload) override {
    datagram_port_->send_introduction(key, destination, payload);
  }
  void set_roster(std::shared_ptr<const Roster> roster) override;
  [[nodiscard]] std::vector<HostIndex> list_connected_peers() const override;
  [[nodiscard]] Endpoint get_listen_endpoint() const override;
  [[nodiscard]] TransportStatus get_status() const override;

 private:
  // Invariant: `established` and `dial` are never both set.
  struct Peer {
    HostIndex index = 0;
    LinkPointer established;
    LinkPointer dial;
    // An inbound link that waits for the outcome of `dial`, or of a probe of `established`.
    LinkPointer candidate;
    // Where the host last listened, if that is not its roster address. Failed dials alternate
    // between the two.
    std::optional<Endpoint> observed_address;
    bool is_observed_address_preferred = false;
    std::optional<std::uint64_t> replaced_incarnation;
    TimePoint dial_backoff_deadline;
  };

  Result<> verify_peer_key(const Link& link, const PublicKey& key) override;
  void handle_authentication(const LinkPointer& link) override;
  Result<> handle_frame(const LinkPointer& link, LinkFrameType type, ByteView payload) override;
  void handle_failure(const LinkPointer& link, LinkFailureType type,
                      const std::string& reason) override;
  void handle_memory_pressure() override { link_pool_.fail_largest_link(); }

  Result<> handle_hello(const LinkPointer& link, ByteView payload);
  void admit_inbound_link(const LinkPointer& link);
  bool replace_established_link(Peer& peer, const LinkPointer& link);
  void establish_link(Peer& peer, const LinkPointer& link);
  void resolve_cloned_key(Peer& peer);
  void handle_key_in_use(Peer& peer, Link& link);
  // Empty unless another live agent has proved that it holds this host's key.
  [[nodiscard]] std::string describe_clone() const;
  [[nodiscard]] bool is_clone() const;
  void send_hello(Link& link);

  [[nodiscard]] PublicKey get_key(HostIndex index) const;
  [[nodiscard]] Peer* find_peer(const Link& link);
  [[nodiscard]] Link* find_established_link(HostIndex index) const;
  Peer& get_or_add_peer(HostIndex index);
  void erase_peer_if_unused(const Peer& peer);
  [[nodiscard]] std::string describe_link(const Link& link) const;
  void report_warning(const std::string& warning);

  asio::io_context& io_context_;
  std::shared_ptr<LinkContext> context_;
  PublicKey own_key_;
  std::shared_ptr<const Roster> roster_;
  TransportHandlers handlers_;
  LinkHello own_hello_;
  std::map<PublicKey, Peer> peers_;
  WarningLog warning_log_;
  LinkPool link_pool_;
  std::shared_ptr<DatagramPort> datagram_port_;
};

}  // namespace tocsin
