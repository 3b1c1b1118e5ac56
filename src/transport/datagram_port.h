#pragma once

#include <array>
#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <memory>
#include <optional>

#include "common/token_bucket.h"
#include "transport/clone_broker.h"
#include "transport/clone_probe.h"
#include "transport/datagram_cipher.h"
#include "transport/roaming_budget.h"
#include "transport/roster_transfer.h"
#include "transport/transport.h"

namespace tocsin {

// Exchanges datagrams with roster hosts on the peer port. Not thread-safe.
//
// A UDP payload starts with 1 for DatagramSecurity::Plain, 2 for what DatagramCipher seals, 3 for
// an introduction, for RosterTransfer or the user, 4 for a CloneBroker's sealed invitation, or 5
// for a message of CloneProbe. Junk gets no reply and no log entry. It costs one authentication at
// most, and reading yields to other events after every 64 datagrams.
//
// Datagrams leave from the roster's address if this host has it. A process that does not listen
// there sends it a clone probe every 5 s.
class DatagramPort : public std::enable_shared_from_this<DatagramPort> {
 public:
  DatagramPort(asio::io_context& io_context, DatagramCipher cipher, std::uint8_t dscp,
               DatagramHandler handler, std::function<void(Bytes)> on_roster = {},
               std::function<void()> on_clone = {});

  // Earlier endpoints still receive.
  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint);
  void set_roster(std::shared_ptr<const Roster> roster);
  // Sends to the roster's address. The host may have moved, so `observed_address` gets a copy, and
  // so does another address from which a sealed datagram of `peer` came in the last three minutes.
  void send_datagram(HostIndex peer, const std::optional<Endpoint>& observed_address,
                     ByteView payload, DatagramSecurity security);
  [[nodiscard]] std::optional<Bytes> compute_peer_mac(HostIndex peer, ByteView message) {
    return cipher_.compute_peer_mac(peer, message);
  }
  void send_roster_offer(HostIndex peer) { roster_transfer_->send_offer(peer); }
  void send_introduction(const PublicKey& key, const Endpoint& destination, ByteView payload);
  void set_introduction_handler(IntroductionHandler handler) {
    introduction_handler_ = std::move(handler);
  }

  [[nodiscard]] const DatagramCounters& get_counters() const { return counters_; }
  // The address that this host's packets should leave from. It may be unspecified.
  [[nodiscard]] asio::ip::address get_source_address() const {
    return source_override_.value_or(listen_address_.address());
  }
  // True if this process listens on the address and port that the roster lists for its key.
  [[nodiscard]] bool has_enrolled_address() const { return has_enrolled_address_; }
  [[nodiscard]] std::optional<CloneProbe::Clone> find_clone(TimePoint current_time) const {
    return clone_probe_.find_clone(current_time);
  }

 private:
  using Socket = asio::ip::udp::socket;
  using SocketAddress = asio::ip::udp::endpoint;
  struct UnlistedSource {
    SocketAddress address;
    TimePoint expiry_time;
  };

  Socket*& get_socket(const SocketAddress& address);
  std::error_code open_socket(const SocketAddress& local_address);
  void receive_next_datagram(Socket& socket);
  void receive_pending_datagrams(Socket& socket);
  [[nodiscard]] bool dispatch_datagram(ByteView datagram, const SocketAddress& source);
  [[nodiscard]] bool dispatch_introduction(ByteView body, const SocketAddress& source);
  [[nodiscard]] bool dispatch_clone_message(ByteView body, const SocketAddress& source);
  void invite_clones(HostIndex peer, const SocketAddress& first, const SocketAddress& second);
  void send_clone_message(ByteView message, const SocketAddress& destination);
  // Repeats itself, because interfaces gain and lose addresses.
  void check_enrolled_address();
  [[nodiscard]] bool seal_introduction(ByteView key, ByteView message);
  void apply_roster();
  void send_output_to_host(HostIndex peer, const std::optional<Endpoint>& observed_address);
  void send_output_to_unlisted(HostIndex peer, const SocketAddress& destination);
  void send_output(const SocketAddress& destination);

  asio::io_context& io_context_;
  std::list<Socket> sockets_;
  // For sending. That of the family that the host does not listen on opens on first use.
  Socket* ipv4_socket_ = nullptr;
  Socket* ipv6_socket_ = nullptr;
  DatagramCipher cipher_;
  std::optional<RoamingBudget> roaming_budget_;  // Absent if the roster lacks this host.
  std::optional<CloneBroker> clone_broker_;      // Likewise.
  CloneProbe clone_probe_{cipher_};
  std::function<void()> on_clone_;
  SocketAddress listen_address_;
  std::optional<asio::ip::address> source_override_;  // Only for a wildcard listen_address_.
  bool has_enrolled_address_ = false;
  asio::steady_timer address_timer_{io_context_};
  std::uint8_t dscp_;
  DatagramHandler handler_;
  IntroductionHandler introduction_handler_;
  std::shared_ptr<RosterTransfer> roster_transfer_;
  DatagramCounters counters_;
  std::unordered_map<HostIndex, UnlistedSource> unlisted_sources_;
  // Key derivations for inbound datagrams: from the named sender's roster address, and from others.
  TokenBucket<1024, 1> listed_source_budget_;
  TokenBucket<256, 10> other_source_budget_;
  Bytes output_;
  Bytes payload_;
};

}  // namespace tocsin
