#pragma once

#include <array>
#include <memory>
#include <optional>
#include <unordered_map>

#include "roster/keys.h"
#include "roster/roster.h"
#include "transport/replay_window.h"

namespace tocsin {

// Seals and opens datagrams between roster hosts without a handshake. Not thread-safe.
//
// Two hosts share the BLAKE2b hash of the X25519 secret of their roster keys. A sealed datagram is
// the first 8 bytes of the sender's public key, a 12-byte nonce, and the ChaCha20-Poly1305
// ciphertext and tag, with the first field as associated data. The nonce is a counter that starts
// at a random value in each process. There is no forward secrecy. A replay is rejected
// unless the receiver has restarted since.
//
// An introduction starts with the whole key instead, so a host whose roster lacks it can open it.
//
// A shared key takes about 150 us to derive and under 300 bytes to keep, with its nonces. It is
// kept while the peer is in the roster, so junk can cause at most one derivation for each host.
class DatagramCipher {
 public:
  static constexpr std::size_t kSenderBytes = 8;

  [[nodiscard]] static Result<DatagramCipher> create(const PrivateKey& host_key,
                                                     std::shared_ptr<const Roster> roster);

  void set_roster(std::shared_ptr<const Roster> roster);
  [[nodiscard]] const Roster& get_roster() const { return *roster_; }
  [[nodiscard]] const std::shared_ptr<const Roster>& share_roster() const { return roster_; }
  [[nodiscard]] std::optional<HostIndex> find_self() const {
    return roster_->find_host_by_prefix(sender_field_);
  }

  // Appends to `output`. Returns false if the roster's key for `peer` is not a valid curve point.
  [[nodiscard]] bool seal_payload(HostIndex peer, ByteView payload, Bytes& output);
  // The other host that `datagram` names as its sender, which open_datagram() authenticates.
  [[nodiscard]] std::optional<HostIndex> find_sender(ByteView datagram) const;
  [[nodiscard]] bool has_shared_key(HostIndex peer) const { return peer_states_.contains(peer); }
  // Requires find_sender(datagram) == sender. Returns false if the datagram is not authentic, or is
  // a replay.
  [[nodiscard]] bool open_datagram(HostIndex sender, ByteView datagram, Bytes& payload);

  // These two take any key. Each derives a shared key, unless has_cached_key().
  [[nodiscard]] bool seal_introduction(ByteView peer_key, ByteView payload, Bytes& output);
  // Requires a result of find_introduced_key(datagram). Accepts replays.
  [[nodiscard]] bool open_introduction(ByteView datagram, Bytes& payload);
  [[nodiscard]] bool has_cached_key(ByteView peer_key) const;
  [[nodiscard]] std::optional<ByteView> find_introduced_key(ByteView datagram) const;

  // Identifies the process that sealed `datagram`. Requires a result of find_sender(datagram).
  [[nodiscard]] static std::uint64_t get_stream_id(ByteView datagram);
  // Draws a new nonce. A copy of this process's memory would otherwise repeat this one's.
  void restart_stream();
  [[nodiscard]] ByteView get_sender_field() const { return sender_field_; }
  // 16 bytes that only a holder of this host's key can compute.
  [[nodiscard]] Bytes compute_own_mac(ByteView message) const;
  [[nodiscard]] bool verify_own_mac(ByteView message, ByteView mac) const;
  // 16 bytes under the key shared with `peer`. Absent if its key is not a valid curve point.
  [[nodiscard]] std::optional<Bytes> compute_peer_mac(HostIndex peer, ByteView message);

 private:
  using Key = std::array<unsigned char, 32>;

  struct PeerState {
    std::optional<Key> key;
    ReplayWindow replay_window;
  };

  DatagramCipher() = default;
  PeerState& get_peer_state(HostIndex peer);
  const std::optional<Key>& get_shared_key(ByteView peer_key);
  [[nodiscard]] std::optional<Key> derive_key(ByteView peer_key) const;
  [[nodiscard]] bool seal_with_key(const std::optional<Key>& key, ByteView sender_field,
                                   ByteView payload, Bytes& output);
  [[nodiscard]] static bool open_with_key(const std::optional<Key>& key, std::size_t sender_bytes,
                                          ByteView datagram, Bytes& payload);

  std::shared_ptr<const Roster> roster_;
  Bytes public_key_;
  Bytes sender_field_;
  Key secret_key_{};
  std::array<unsigned char, 12> nonce_{};
  std::unordered_map<HostIndex, PeerState> peer_states_;
  Bytes unlisted_public_key_;  // The last that was used and is not in the roster.
  std::optional<Key> unlisted_key_;
};

}  // namespace tocsin
