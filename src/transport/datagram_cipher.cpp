#include "transport/datagram_cipher.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <utility>

namespace tocsin {
namespace {

constexpr std::size_t kSenderBytes = 8;
constexpr std::size_t kHeaderBytes = kSenderBytes + crypto_aead_chacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;
constexpr ByteView kKeyLabel = "tocsin datagram key 1";

const unsigned char* get_data(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Returns the new bytes.
unsigned char* extend_bytes(Bytes& bytes, std::size_t byte_count) {
  bytes.resize(bytes.size() + byte_count);
  return reinterpret_cast<unsigned char*>(bytes.data() + bytes.size() - byte_count);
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
  randombytes_buf(cipher.nonce_.data(), cipher.nonce_.size());
  cipher.roster_ = std::move(roster);
  cipher.sender_field_ = host_key.get_public_key().get_bytes().substr(0, kSenderBytes);
  return cipher;
}

void DatagramCipher::set_roster(std::shared_ptr<const Roster> roster) {
  for (const auto& [old_index, key] : std::exchange(shared_keys_, {})) {
    if (const auto index = roster->find_host_by_prefix(roster_->get_public_key_bytes(old_index))) {
      shared_keys_[*index] = key;
    }
  }
  roster_ = std::move(roster);
}

bool DatagramCipher::seal_payload(HostIndex peer, ByteView payload, Bytes& output) {
  const std::optional<Key>& key = get_shared_key(peer);
  if (!key) return false;
  sodium_increment(nonce_.data(), nonce_.size());
  output.append(sender_field_).append(nonce_.begin(), nonce_.end());
  return crypto_aead_chacha20poly1305_ietf_encrypt(extend_bytes(output, payload.size() + kTagBytes),
                                                   nullptr, get_data(payload), payload.size(),
                                                   get_data(sender_field_), kSenderBytes, nullptr,
                                                   nonce_.data(), key->data()) == 0;
}

std::optional<HostIndex> DatagramCipher::find_sender(ByteView datagram) const {
  if (datagram.size() <= kHeaderBytes + kTagBytes || datagram.starts_with(sender_field_)) {
    return std::nullopt;
  }
  return roster_->find_host_by_prefix(datagram.substr(0, kSenderBytes));
}

bool DatagramCipher::open_datagram(HostIndex sender, ByteView datagram, Bytes& payload) {
  const std::optional<Key>& key = get_shared_key(sender);
  const ByteView ciphertext = datagram.substr(kHeaderBytes);
  payload.clear();
  return key && crypto_aead_chacha20poly1305_ietf_decrypt(
                    extend_bytes(payload, ciphertext.size() - kTagBytes), nullptr, nullptr,
                    get_data(ciphertext), ciphertext.size(), get_data(datagram), kSenderBytes,
                    get_data(datagram.substr(kSenderBytes)), key->data()) == 0;
}

const std::optional<DatagramCipher::Key>& DatagramCipher::get_shared_key(HostIndex peer) {
  const auto [entry, is_new] = shared_keys_.try_emplace(peer);
  Key public_key;
  Key secret;
  if (is_new &&
      crypto_sign_ed25519_pk_to_curve25519(public_key.data(),
                                           get_data(roster_->get_public_key_bytes(peer))) == 0 &&
      crypto_scalarmult(secret.data(), secret_key_.data(), public_key.data()) == 0) {
    Key& key = entry->second.emplace();
    crypto_generichash(key.data(), key.size(), get_data(kKeyLabel), kKeyLabel.size(), secret.data(),
                       secret.size());
  }
  return entry->second;
}

}  // namespace tocsin
