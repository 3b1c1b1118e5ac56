#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

struct evp_pkey_st;  // OpenSSL's EVP_PKEY.

namespace tocsin {

inline constexpr std::size_t kPublicKeyBytes = 32;
inline constexpr std::size_t kSignatureBytes = 64;

// An Ed25519 public key. Its text form is 64 hexadecimal digits.
class PublicKey {
 public:
  [[nodiscard]] static Result<PublicKey> from_bytes(ByteView bytes);
  [[nodiscard]] static Result<PublicKey> parse(std::string_view text);
  // Fails unless `key` is an Ed25519 key that passes validate_order.
  [[nodiscard]] static Result<PublicKey> from_openssl_key(const evp_pkey_st* key);

  [[nodiscard]] ByteView get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  [[nodiscard]] std::string to_string() const;
  // True for the 14 encodings of the points whose order divides 8, such as 32 zero bytes. Anyone
  // can sign for such a key.
  [[nodiscard]] bool has_small_order() const;
  // Fails if has_small_order().
  [[nodiscard]] Result<> validate_order() const;
  [[nodiscard]] bool verify_signature(ByteView message, ByteView signature) const;

  friend bool operator==(const PublicKey&, const PublicKey&) = default;
  friend bool operator<(const PublicKey& left, const PublicKey& right) {
    return left.get_bytes() < right.get_bytes();
  }

 private:
  std::array<char, kPublicKeyBytes> bytes_{};
};

// An immutable Ed25519 private key. Copies share the key material. Thread-safe.
// The file format is PKCS #8 PEM, with mode 0600. Only an operator's key may be encrypted.
class PrivateKey {
 public:
  [[nodiscard]] static Result<PrivateKey> generate();
  // `seed` is the 32 secret bytes that determine the key (RFC 8032).
  [[nodiscard]] static Result<PrivateKey> from_seed(ByteView seed);
  // Refuses a file that the group or other users can access.
  [[nodiscard]] static Result<PrivateKey> load(const std::filesystem::path& path);
  // Like load. The passphrase of an encrypted key is the first line of the file that the
  // environment variable TOCSIN_PASSPHRASE_FILE names, or else is read from the terminal.
  [[nodiscard]] static Result<PrivateKey> load_with_passphrase(const std::filesystem::path& path);
  // Loads `path`, after creating it durably if it does not exist. Never overwrites a file.
  [[nodiscard]] static Result<PrivateKey> load_or_generate(const std::filesystem::path& path);

  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  // Returns kSignatureBytes bytes. The key also signs TLS handshakes, so `message` must start with
  // a constant string that identifies its purpose.
  [[nodiscard]] Bytes sign_message(ByteView message) const;
  [[nodiscard]] Result<Bytes> encode_pem() const;
  // Asks for a new passphrase like load_with_passphrase.
  [[nodiscard]] Result<Bytes> encode_encrypted_pem() const;
  [[nodiscard]] evp_pkey_st* get_openssl_key() const { return key_.get(); }

 private:
  PrivateKey() = default;
  // Takes ownership of `key`, which may be null.
  static Result<PrivateKey> adopt_key(evp_pkey_st* key);
  static Result<PrivateKey> load_pem(const std::filesystem::path& path, bool may_be_encrypted);

  std::shared_ptr<evp_pkey_st> key_;
  PublicKey public_key_;
};

}  // namespace tocsin
