#include "roster/keys.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>
#include <sodium.h>

#include <algorithm>
#include <new>

#include "platform/private_files.h"

namespace tocsin {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr std::size_t kMaxKeyFileBytes = 16384;
constexpr std::size_t kMaxPassphraseBytes = 1024;
constexpr const char* kPassphraseVariable = "TOCSIN_PASSPHRASE_FILE";
// Of PBKDF2 with HMAC-SHA-256. OpenSSL's default is 2,048.
constexpr int kIterationCount = 600'000;

const unsigned char* as_unsigned(const char* data) {
  return reinterpret_cast<const unsigned char*>(data);
}
unsigned char* as_unsigned(char* data) { return reinterpret_cast<unsigned char*>(data); }

Result<std::string> read_passphrase(const std::string& key_name, bool is_new) {
  std::string passphrase;
  if (const char* path = std::getenv(kPassphraseVariable)) {
    TOCSIN_ASSIGN_OR_RETURN(text, read_file(path, kMaxPassphraseBytes));
    passphrase = text.substr(0, text.find_first_of("\r\n"));
  } else {
    std::array<char, kMaxPassphraseBytes> buffer{};
    const std::string prompt = fmt::format("Passphrase for {}: ", key_name);
    if (EVP_read_pw_string(buffer.data(), buffer.size() - 1, prompt.c_str(), is_new ? 1 : 0) == 0)
      passphrase = buffer.data();
  }
  if (!passphrase.empty()) return passphrase;
  return make_error("{} needs a passphrase: type it, or name a file that holds it in {}", key_name,
                    kPassphraseVariable);
}

Bytes get_memory_bytes(const Bio& bio) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio.get(), &data);
  return Bytes(data, size);
}

}  // namespace

Result<PublicKey> PublicKey::from_bytes(ByteView bytes) {
  if (bytes.size() != kPublicKeyBytes) {
    return make_error("public key has length={}, expected {}", bytes.size(), kPublicKeyBytes);
  }
  PublicKey key;
  bytes.copy(key.bytes_.data(), kPublicKeyBytes);
  return key;
}

Result<PublicKey> PublicKey::parse(std::string_view text) {
  if (auto key = decode_hex(text).and_then(from_bytes)) {
    return key;
  }
  return make_error("\"{}\" is not a public key: expected 64 hexadecimal digits",
                    escape_bytes(text));
}

Result<PublicKey> PublicKey::from_openssl_key(const EVP_PKEY* key) {
  PublicKey public_key;
  std::size_t size = kPublicKeyBytes;
  if (key == nullptr || EVP_PKEY_get_base_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, as_unsigned(public_key.bytes_.data()), &size) != 1) {
    return make_error("the key is not an Ed25519 key");
  }
  TOCSIN_RETURN_IF_ERROR(public_key.validate_order());
  return public_key;
}

bool PublicKey::has_small_order() const {
  // The little-endian y coordinates: 0, 1, the two of order 8, and p - 1, p and p + 1.
  static constexpr auto kCoordinates = std::to_array<std::string_view>(
      {"0000000000000000000000000000000000000000000000000000000000000000",
       "0100000000000000000000000000000000000000000000000000000000000000",
       "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
       "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
       "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
       "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
       "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"});
  static const auto coordinates = [] {
    std::array<PublicKey, kCoordinates.size()> keys;
    std::ranges::transform(kCoordinates, keys.begin(),
                           [](std::string_view text) { return parse(text).value(); });
    return keys;
  }();
  PublicKey coordinate = *this;
  coordinate.bytes_.back() &= 0x7f;  // The sign of x.
  return std::ranges::count(coordinates, coordinate) > 0;
}

Result<> PublicKey::validate_order() const {
  if (!has_small_order()) return {};
  return make_error("public_key={} has small order, so anyone can sign for it", to_string());
}

std::string PublicKey::to_string() const { return encode_hex(get_bytes()); }

// libsodium signs and verifies faster than OpenSSL 3.0.
bool PublicKey::verify_signature(ByteView message, ByteView signature) const {
  return signature.size() == kSignatureBytes && sodium_init() >= 0 &&
         crypto_sign_ed25519_verify_detached(as_unsigned(signature.data()),
                                             as_unsigned(message.data()), message.size(),
                                             as_unsigned(bytes_.data())) == 0;
}

Result<PrivateKey> PrivateKey::adopt_key(EVP_PKEY* key) {
  PrivateKey private_key;
  private_key.key_.reset(key, EVP_PKEY_free);
  TOCSIN_ASSIGN_OR_RETURN(public_key, PublicKey::from_openssl_key(key));
  private_key.public_key_ = public_key;
  return private_key;
}

Result<PrivateKey> PrivateKey::generate() {
  return adopt_key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
}

Result<PrivateKey> PrivateKey::from_seed(ByteView seed) {
  return adopt_key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, as_unsigned(seed.data()),
                                                seed.size()));
}

Result<PrivateKey> PrivateKey::load(const Path& path) { return load_pem(path, false); }

Result<PrivateKey> PrivateKey::load_with_passphrase(const Path& path) {
  return load_pem(path, true);
}

Result<PrivateKey> PrivateKey::load_pem(const Path& path, bool may_be_encrypted) {
  TOCSIN_ASSIGN_OR_RETURN(pem, read_file(path, kMaxKeyFileBytes));
  const bool is_encrypted = may_be_encrypted && pem.find(PEM_STRING_PKCS8) != Bytes::npos;
  // Without any passphrase, OpenSSL would prompt on the terminal.
  TOCSIN_ASSIGN_OR_RETURN(passphrase, is_encrypted ? read_passphrase(path.string(), false) : "");
  const Bio bio(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  auto key = adopt_key(PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, passphrase.data()));
  ERR_clear_error();
  if (!key && is_encrypted)
    return make_error("the passphrase does not decrypt an Ed25519 key in {}", path.string());
  if (!key) {
    return make_error("{} is not an unencrypted Ed25519 private key in PEM format", path.string());
  }
  if (const Result<> privacy = check_file_is_private(path); !privacy)
    return make_error("private key {}", privacy.error().message);
  return key;
}

Result<PrivateKey> PrivateKey::load_or_generate(const Path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    TOCSIN_ASSIGN_OR_RETURN(key, generate());
    TOCSIN_ASSIGN_OR_RETURN(pem, key.encode_pem());
    TOCSIN_RETURN_IF_ERROR(create_private_file(path, pem));
  }
  // Reads the file back, because a concurrent process may have created it first.
  return load(path);
}

Result<Bytes> PrivateKey::encode_pem() const {
  const Bio bio(BIO_new(BIO_s_mem()), BIO_free);
  if (!bio ||
      PEM_write_bio_PrivateKey(bio.get(), key_.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return make_error("cannot encode the private key as PEM");
  }
  return get_memory_bytes(bio);
}

Result<Bytes> PrivateKey::encode_encrypted_pem() const {
  TOCSIN_ASSIGN_OR_RETURN(passphrase, read_passphrase("the new key", true));
  const std::unique_ptr<PKCS8_PRIV_KEY_INFO, decltype(&PKCS8_PRIV_KEY_INFO_free)> plain(
      EVP_PKEY2PKCS8(key_.get()), PKCS8_PRIV_KEY_INFO_free);
  const std::unique_ptr<X509_SIG, decltype(&X509_SIG_free)> encrypted(
      plain ? PKCS8_encrypt(NID_hmacWithSHA256, EVP_aes_256_cbc(), passphrase.c_str(), -1, nullptr,
                            16, kIterationCount, plain.get())
            : nullptr,
      X509_SIG_free);
  const Bio bio(BIO_new(BIO_s_mem()), BIO_free);
  if (!bio || !encrypted || PEM_write_bio_PKCS8(bio.get(), encrypted.get()) != 1)
    return make_error("cannot encrypt the private key");
  return get_memory_bytes(bio);
}

Bytes PrivateKey::sign_message(ByteView message) const {
  Bytes signature(kSignatureBytes, '\0');
  // The seed, followed by the public key.
  std::array<char, crypto_sign_ed25519_SECRETKEYBYTES> secret{};
  std::size_t seed_bytes = crypto_sign_ed25519_SEEDBYTES;
  if (sodium_init() < 0 ||
      EVP_PKEY_get_raw_private_key(key_.get(), reinterpret_cast<unsigned char*>(secret.data()),
                                   &seed_bytes) != 1) {
    throw std::bad_alloc();  // With a valid Ed25519 key only allocation can fail.
  }
  public_key_.get_bytes().copy(secret.data() + seed_bytes, kPublicKeyBytes);
  crypto_sign_ed25519_detached(reinterpret_cast<unsigned char*>(signature.data()), nullptr,
                               as_unsigned(message.data()), message.size(),
                               as_unsigned(secret.data()));
  sodium_memzero(secret.data(), secret.size());
  return signature;
}

}  // namespace tocsin
