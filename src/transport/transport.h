#pragma once

#include <asio/io_context.hpp>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/datagram.h"
#include "common/endpoint.h"
#include "common/result.h"
#include "common/time.h"
#include "roster/keys.h"
#include "roster/roster.h"

namespace tocsin {

struct TransportLimits {
  std::size_t max_message_bytes = std::size_t{2} << 20;
  // A link is closed when its unsent bytes would exceed this.
  std::size_t max_queued_bytes = std::size_t{8} << 20;
  // Over all links, unsent bytes plus incomplete frames. Above it the largest user is closed.
  std::size_t max_total_buffered_bytes = std::size_t{64} << 20;
  // Above it the inbound link of median age is closed: old links stay and new ones are admitted.
  std::size_t max_inbound_link_count = 1024;
  // Above it the oldest handshake of the source address that has the most is closed.
  std::size_t max_inbound_handshake_count = 256;
  Duration handshake_timeout = std::chrono::seconds(5);
  // A started frame must end within frame_timeout + received_bytes / min_bytes_per_second.
  // It is below the overlay's timeout for silent links, which closes them without naming a cause.
  Duration frame_timeout = std::chrono::seconds(5);
  std::size_t min_bytes_per_second = 1024;
  // When a key connects from a second address, the time that its existing link has to answer.
  Duration clone_probe_timeout = std::chrono::milliseconds(750);
  // After a peer reports that another agent uses our key, dials to it fail locally for this long.
  Duration clone_backoff = std::chrono::seconds(30);
  std::uint8_t dscp = 0;  // The differentiated services code point of every packet, 0..63.
};

// `sender` is absent for DatagramSecurity::Plain. `payload` is valid only during the call.
using DatagramHandler = std::function<void(std::optional<HostIndex> sender, ByteView payload)>;

// An introduction is a datagram that is sealed between any two keys, enrolled or not. It may be a
// replay. The transport uses those whose payload starts with a lower byte than this.
inline constexpr std::uint8_t kFirstUserIntroductionType = 0x10;
using IntroductionHandler =
    std::function<void(const PublicKey& sender, const Endpoint& source, ByteView payload)>;

// Handlers run on the event loop, never inside a call to the Transport, and may call it.
// For each peer, on_message occurs only between on_connected and on_disconnected.
struct TransportHandlers {
  // A link, dialled by either side, is established.
  std::function<void(HostIndex)> on_connected;
  // The link was lost or replaced, or a dial failed. Not called for disconnect_peer().
  std::function<void(HostIndex, const std::string& reason)> on_disconnected;
  // `message` is valid only during the call.
  std::function<void(HostIndex, ByteView message)> on_message;
  DatagramHandler on_datagram;          // Optional.
  IntroductionHandler on_introduction;  // Optional.
  // Optional. Untrusted bytes that a peer offered as a newer roster.
  std::function<void(Bytes encoding)> on_roster;
  // Optional. A condition for the operator's log: a malformed peer message, an unknown or cloned
  // key, a changed address. Deduplicated and rate-limited.
  std::function<void(const std::string& warning)> on_warning;
};

struct DatagramCounters {
  std::uint64_t sent_bytes = 0;  // UDP payload.
  std::uint64_t received_bytes = 0;
  std::uint64_t rejected_count = 0;  // Malformed or not authentic.
};

struct TransportStatus {
  std::size_t link_count = 0;
  std::uint64_t handshake_count = 0;
  std::uint64_t resumed_handshake_count = 0;
  std::uint64_t postponed_handshake_count = 0;  // Each wait for the source address's budget.
  std::uint64_t protocol_error_count = 0;
  std::uint64_t sent_bytes = 0;  // TCP payload, including TLS overhead.
  std::uint64_t received_bytes = 0;
  DatagramCounters datagrams;
  // Another live agent has proved within the last minute that it holds our key. False if only this
  // agent has the roster's address; it then has a warning.
  bool is_key_cloned = false;
  std::vector<std::string> recent_warnings;  // At most 16, from the last ten minutes.
};

// Ordered message links to roster hosts, over mutually authenticated TLS 1.3, and UDP datagrams on
// the same port. Not thread-safe.
//
// A peer is identified by its roster key alone: certificates' dates and names, and the peer's
// address, are not checked. Invariants:
// - Each peer has at most one established link, and both sides agree on which. Simultaneous dials
//   are resolved before either side reports on_connected.
// - A message is lost only if its link closes, which is reported by on_disconnected.
// - A newer connection from a peer replaces its link (on_disconnected, then on_connected), unless
//   it comes from a second live agent with the same key.
class Transport {
 public:
  // Listens on `listen_endpoint`. Fails if that fails, or if `host_key` is not in `roster`.
  [[nodiscard]] static Result<std::unique_ptr<Transport>> start(
      asio::io_context& io_context, const Endpoint& listen_endpoint, const PrivateKey& host_key,
      std::shared_ptr<const Roster> roster, TransportHandlers handlers,
      const TransportLimits& limits = {});
  // Closes every link. No handler runs afterwards. Do not destroy it inside a handler.
  virtual ~Transport() = default;

  // Makes one attempt, which ends with on_connected or on_disconnected. Does nothing if `peer` is
  // connected or being dialled.
  virtual void connect_peer(HostIndex peer) = 0;
  // Closes the link or cancels the dial, after writing what the socket accepts without blocking.
  virtual void disconnect_peer(HostIndex peer) = 0;
  // Queues a message. The messages queued by one event handler share one write per link. Returns
  // false if `peer` is not connected; a message over a limit also closes the link.
  virtual bool send_message(HostIndex peer, ByteView message) = 0;
  // Bytes that the kernel has not yet accepted.
  [[nodiscard]] virtual std::size_t get_queued_bytes(HostIndex peer) const = 0;
  // True if TCP is still connecting to the peer, or has timed out since the last acknowledgement.
  [[nodiscard]] virtual bool is_delivery_stalled(HostIndex peer) const = 0;

  // Needs no link, and may be lost. `payload` has 1..kMaxDatagramBytes bytes.
  virtual void send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) = 0;
  // See DatagramCipher::compute_peer_mac.
  [[nodiscard]] virtual std::optional<Bytes> compute_peer_mac(HostIndex peer, ByteView message) = 0;
  // Offers the roster by datagram. A peer with an older one fetches it, even if that lacks this
  // host.
  virtual void send_roster_offer(HostIndex peer) = 0;
  virtual void send_introduction(const PublicKey& key, const Endpoint& destination,
                                 ByteView payload) = 0;

  // Keeps established links by key, and from now on uses the indexes of `roster`. Closes the links
  // of removed keys and cancels all dials, without on_disconnected.
  virtual void set_roster(std::shared_ptr<const Roster> roster) = 0;
  [[nodiscard]] virtual std::vector<HostIndex> list_connected_peers() const = 0;

  // Moves to another endpoint. The earlier ones stay open, for peers that have an older roster.
  [[nodiscard]] virtual Result<> start_listening(const Endpoint& endpoint) = 0;
  [[nodiscard]] virtual Endpoint get_listen_endpoint() const = 0;
  [[nodiscard]] virtual TransportStatus get_status() const = 0;
};

}  // namespace tocsin
