#include "transport/datagram_cipher.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <utility>

namespace tocsin {
namespace {

constexpr std::size_t kNonceBytes = crypto_aead_chacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kHeaderBytes = DatagramCipher::kSenderBytes + kNonceBytes;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;
constexpr ByteView kKeyLabel = "tocsin datagram key 1";
constexpr ByteView kOwnMacLabel = "tocsin own message 1";
constexpr ByteView kPeerMacLabel = "tocsin peer message 1";

const unsigned char* get_data(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Returns the new bytes.
unsigned char* extend_bytes(Bytes& bytes, std::size_t byte_count) {
  bytes.resize(bytes.size() + byte_count);
  return reinterpret_cast<unsigned char*>(bytes.data() + bytes.size() - byte_count);
}

Bytes compute_mac(const std::array<unsigned char, 32>& key, ByteView label, ByteView message) {
  const Bytes input = Bytes(label).append(message);
  Bytes mac;
  crypto_generichash(extend_bytes(mac, kTagBytes), kTagBytes, get_data(input), input.size(),
                     key.data(), key.size());
  return mac;
}

}  // namespace

Result<DatagramCipher> DatagramCipher::create(const PrivateKey& host_key,
                                              std::shared_ptr<const Roster> roster) {
  std::array<unsigned char, crypto_sign_ed25519_SECRETKEYBYTES> signing_key{};
  std::size_t seed_bytes = crypto_sign_ed25519_SEEDBYTES;
  if (sodium_init() < 0 || EVP_PKEY_get_raw_private_key(host_key.get_openssl_key(),
                                                        signing_key.data(), &seed_bytes) != 1) {
    return make_error("cannot derive the datagram key from the host key");
  }
  DatagramCipher cipher;
  crypto_sign_ed25519_sk_to_curve25519(cipher.secret_key_.data(), signing_key.data());
  sodium_memzero(signing_key.data(), signing_key.size());
  cipher.restart_stream();
  cipher.roster_ = std::move(roster);
  cipher.public_key_ = host_key.get_public_key().get_bytes();
  cipher.sender_field_ = host_key.get_public_key().get_bytes().substr(0, kSenderBytes);
  return cipher;
}

void DatagramCipher::set_roster(std::shared_ptr<const Roster> roster) {
  for (auto& [old_index, state] : std::exchange(peer_states_, {})) {
    if (const auto index = roster->find_host_by_prefix(roster_->get_public_key_bytes(old_index))) {
      peer_states_[*index] = std::move(state);
    }
  }
  roster_ = std::move(roster);
}

bool DatagramCipher::seal_payload(HostIndex peer, ByteView payload, Bytes& output) {
  return seal_with_key(get_peer_state(peer).key, sender_field_, payload, output);
}

std::optional<HostIndex> DatagramCipher::find_sender(ByteView datagram) const {
  if (datagram.size() <= kHeaderBytes + kTagBytes || datagram.starts_with(sender_field_)) {
    return std::nullopt;
  }
  return roster_->find_host_by_prefix(datagram.substr(0, kSenderBytes));
}

bool DatagramCipher::open_datagram(HostIndex sender, ByteView datagram, Bytes& payload) {
  PeerState& state = get_peer_state(sender);
  if (!open_with_key(state.key, kSenderBytes, datagram, payload)) return false;
  // sodium_increment() counts in little-endian order.
  Bytes counter(datagram.substr(kSenderBytes, sizeof(std::uint32_t)));
  std::ranges::reverse(counter);
  return state.replay_window.try_add_nonce(get_stream_id(datagram),
                                           load_big_endian<std::uint32_t>(counter));
}

bool DatagramCipher::seal_introduction(ByteView peer_key, ByteView payload, Bytes& output) {
  return seal_with_key(get_shared_key(peer_key), public_key_, payload, output);
}

bool DatagramCipher::open_introduction(ByteView datagram, Bytes& payload) {
  return open_with_key(get_shared_key(datagram.substr(0, kPublicKeyBytes)), kPublicKeyBytes,
                       datagram, payload);
}

bool DatagramCipher::has_cached_key(ByteView peer_key) const {
  const auto peer = roster_->find_host_by_prefix(peer_key);
  return peer ? has_shared_key(*peer) : peer_key == unlisted_public_key_;
}

std::optional<ByteView> DatagramCipher::find_introduced_key(ByteView datagram) const {
  if (datagram.size() <= kPublicKeyBytes + kNonceBytes + kTagBytes ||
      datagram.starts_with(public_key_)) {
    return std::nullopt;
  }
  return datagram.substr(0, kPublicKeyBytes);
}

std::uint64_t DatagramCipher::get_stream_id(ByteView datagram) {
  return load_big_endian<std::uint64_t>(datagram.substr(kSenderBytes + sizeof(std::uint32_t)));
}

void DatagramCipher::restart_stream() { randombytes_buf(nonce_.data(), nonce_.size()); }

Bytes DatagramCipher::compute_own_mac(ByteView message) const {
  return compute_mac(secret_key_, kOwnMacLabel, message);
}

std::optional<Bytes> DatagramCipher::compute_peer_mac(HostIndex peer, ByteView message) {
  const std::optional<Key>& key = get_peer_state(peer).key;
  return key ? std::optional(compute_mac(*key, kPeerMacLabel, message)) : std::nullopt;
}

bool DatagramCipher::verify_own_mac(ByteView message, ByteView mac) const {
  return mac.size() == kTagBytes &&
         sodium_memcmp(compute_own_mac(message).data(), mac.data(), kTagBytes) == 0;
}

DatagramCipher::PeerState& DatagramCipher::get_peer_state(HostIndex peer) {
  const auto [entry, is_new] = peer_states_.try_emplace(peer);
  if (is_new) entry->second.key = derive_key(roster_->get_public_key_bytes(peer));
  return entry->second;
}

const std::optional<DatagramCipher::Key>& DatagramCipher::get_shared_key(ByteView peer_key) {
  if (const auto peer = roster_->find_host_by_prefix(peer_key)) return get_peer_state(*peer).key;
  if (peer_key != unlisted_public_key_) {
    unlisted_public_key_ = peer_key;
    unlisted_key_ = derive_key(peer_key);
  }
  return unlisted_key_;
}

std::optional<DatagramCipher::Key> DatagramCipher::derive_key(ByteView peer_key) const {
  Key public_key;
  Key secret;
  if (crypto_sign_ed25519_pk_to_curve25519(public_key.data(), get_data(peer_key)) != 0 ||
      crypto_scalarmult(secret.data(), secret_key_.data(), public_key.data()) != 0) {
    return std::nullopt;
  }
  Key key;
  crypto_generichash(key.data(), key.size(), get_data(kKeyLabel), kKeyLabel.size(), secret.data(),
                     secret.size());
  return key;
}

bool DatagramCipher::seal_with_key(const std::optional<Key>& key, ByteView sender_field,
                                   ByteView payload, Bytes& output) {
  if (!key) return false;
  sodium_increment(nonce_.data(), nonce_.size());
  output.append(sender_field).append(nonce_.begin(), nonce_.end());
  return crypto_aead_chacha20poly1305_ietf_encrypt(extend_bytes(output, payload.size() + kTagBytes),
                                                   nullptr, get_data(payload), payload.size(),
                                                   get_data(sender_field), sender_field.size(),
                                                   nullptr, nonce_.data(), key->data()) == 0;
}

bool DatagramCipher::open_with_key(const std::optional<Key>& key, std::size_t sender_bytes,
                                   ByteView datagram, Bytes& payload) {
  const ByteView ciphertext = datagram.substr(sender_bytes + kNonceBytes);
  payload.clear();
  return key && crypto_aead_chacha20poly1305_ietf_decrypt(
                    extend_bytes(payload, ciphertext.size() - kTagBytes), nullptr, nullptr,
                    get_data(ciphertext), ciphertext.size(), get_data(datagram), sender_bytes,
                    get_data(datagram.substr(sender_bytes)), key->data()) == 0;
}

}  // namespace tocsin
