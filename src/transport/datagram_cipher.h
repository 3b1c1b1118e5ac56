#pragma once

#include <array>
#include <memory>
#include <optional>
#include <unordered_map>

#include "roster/keys.h"
#include "roster/roster.h"

namespace tocsin {

// Seals and opens datagrams between roster hosts without a handshake. Not thread-safe.
//
// Two hosts share the BLAKE2b hash of the X25519 secret of their roster keys. A sealed datagram is
// the first 8 bytes of the sender's public key, a 12-byte nonce, and the ChaCha20-Poly1305
// ciphertext and tag, with the first field as associated data. The nonce is a counter that starts
// at a random value in each process. There is no forward secrecy and no replay protection.
//
// A shared key takes about 150 us to derive and 64 bytes to keep. It is kept while the peer is in
// the roster, so junk can cause at most one derivation for each host.
class DatagramCipher {
 public:
  [[nodiscard]] static Result<DatagramCipher> create(const PrivateKey& host_key,
                                                     std::shared_ptr<const Roster> roster);

  void set_roster(std::shared_ptr<const Roster> roster);
  [[nodiscard]] const Roster& get_roster() const { return *roster_; }
  [[nodiscard]] std::optional<HostIndex> find_self() const {
    return roster_->find_host_by_prefix(sender_field_);
  }

  // Appends to `output`. Returns false if the roster's key for `peer` is not a valid curve point.
  [[nodiscard]] bool seal_payload(HostIndex peer, ByteView payload, Bytes& output);
  // The other host that `datagram` names as its sender, which open_datagram() authenticates.
  [[nodiscard]] std::optional<HostIndex> find_sender(ByteView datagram) const;
  [[nodiscard]] bool has_shared_key(HostIndex peer) const { return shared_keys_.contains(peer); }
  // Requires find_sender(datagram) == sender. Returns false if the datagram is not authentic.
  [[nodiscard]] bool open_datagram(HostIndex sender, ByteView datagram, Bytes& payload);

 private:
  using Key = std::array<unsigned char, 32>;

  DatagramCipher() = default;
  const std::optional<Key>& get_shared_key(HostIndex peer);

  std::shared_ptr<const Roster> roster_;
  Bytes sender_field_;
  Key secret_key_{};
  std::array<unsigned char, 12> nonce_{};
  std::unordered_map<HostIndex, std::optional<Key>> shared_keys_;
};

}  // namespace tocsin
