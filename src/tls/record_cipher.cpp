#include "tls/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <vector>

namespace tocsin::tls {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kExplicitNonceBytes = 8;  // GCM and CCM in TLS 1.2.
constexpr std::size_t kTagBytes = 16;
// The fixed cost of an attempt to open a record, in decrypted bytes.
constexpr std::size_t kAttemptOverheadBytes = 2048;

const unsigned char* to_octets(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Combines `mask` with the last bytes.
Bytes apply_mask(Bytes bytes, ByteView mask) {
  std::transform(mask.rbegin(), mask.rend(), bytes.rbegin(), bytes.rbegin(), std::bit_xor<>());
  return bytes;
}

Bytes encode_sequence_number(std::uint64_t sequence_number) {
  Bytes bytes;
  append_big_endian(bytes, sequence_number);
  return bytes;
}

OSSL_PARAM make_parameter(const char* name, ByteView value) {
  // OpenSSL takes a null pointer for an absent value.
  return OSSL_PARAM_construct_octet_string(
      name, const_cast<char*>(value.empty() ? "" : value.data()), value.size());
}

// Returns zeros after an error.
Bytes derive_bytes(const char* algorithm, const CipherSuite& suite,
                   std::vector<OSSL_PARAM> parameters, std::size_t length) {
  parameters.push_back(OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST,
                                                        const_cast<char*>(suite.digest_name), 0));
  parameters.push_back(OSSL_PARAM_construct_end());
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, algorithm, nullptr), &EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(function.get()), &EVP_KDF_CTX_free);
  Bytes output(length, '\0');
  if (EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(output.data()), length,
                     parameters.data()) != 1)
    ERR_clear_error();
  return output;
}

Bytes expand_label(const CipherSuite& suite, ByteView secret, ByteView label, ByteView context,
                   std::size_t length) {
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  return derive_bytes(
      OSSL_KDF_NAME_TLS1_3_KDF, suite,
      {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
       make_parameter(OSSL_KDF_PARAM_KEY, secret), make_parameter(OSSL_KDF_PARAM_PREFIX, "tls13 "),
       make_parameter(OSSL_KDF_PARAM_LABEL, label), make_parameter(OSSL_KDF_PARAM_DATA, context)},
      length);
}

// One encryption or decryption. A failed step makes finish fail.
class CipherOperation {
 public:
  enum class Direction : std::uint8_t { Decrypt, Encrypt };

  // A decryption with an AEAD needs the tag.
  CipherOperation(const EVP_CIPHER* cipher, Direction direction, ByteView key, ByteView nonce,
                  ByteView tag = {}) {
    EVP_CIPHER_CTX* const context = context_.get();
    check(EVP_CipherInit_ex(context, cipher, nullptr, nullptr, nullptr, int(direction)));
    if (nonce.size() == kNonceBytes)
      check(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_IVLEN, kNonceBytes, nullptr));
    if (!tag.empty()) {
      check(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, int(tag.size()),
                                const_cast<char*>(tag.data())));
    }
    check(EVP_CipherInit_ex(context, nullptr, nullptr, to_octets(key), to_octets(nonce), -1));
    if (!has_failed_) EVP_CIPHER_CTX_set_padding(context, 0);
  }

  // CCM needs the length of the input first.
  void set_length(std::size_t length) { update(nullptr, nullptr, length); }
  void add_associated_data(ByteView data) { update(nullptr, to_octets(data), data.size()); }
  // With a block cipher, `input` has whole blocks.
  Bytes transform_bytes(ByteView input) {
    Bytes output(input.size(), '\0');
    update(reinterpret_cast<unsigned char*>(output.data()), to_octets(input), input.size());
    return output;
  }
  bool finish() {
    unsigned char unused_output = 0;
    int length = 0;
    if (!has_failed_) check(EVP_CipherFinal_ex(context_.get(), &unused_output, &length));
    return !has_failed_;
  }
  Bytes take_tag() {
    Bytes tag(kTagBytes, '\0');
    if (finish())
      check(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()));
    return tag;
  }

 private:
  void update(unsigned char* output, const unsigned char* input, std::size_t length) {
    int output_length = 0;
    if (!has_failed_)
      check(EVP_CipherUpdate(context_.get(), output, &output_length, input, int(length)));
  }
  void check(int result) {
    if (result == 1) return;
    has_failed_ = true;
    ERR_clear_error();
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           &EVP_CIPHER_CTX_free};
  bool has_failed_ = false;
};

using Direction = CipherOperation::Direction;

// Only a connection can look up a suite.
const SSL_CIPHER* find_openssl_suite(std::uint16_t suite_id) {
  static SSL* const connection = SSL_new(SSL_CTX_new(TLS_method()));
  Bytes encoded_id;
  append_big_endian(encoded_id, suite_id);
  return connection != nullptr ? SSL_CIPHER_find(connection, to_octets(encoded_id)) : nullptr;
}

const char* get_digest_name(const ServerHello& hello, const SSL_CIPHER* suite) {
  if (hello.legacy_version == TLS1_1_VERSION) return OSSL_DIGEST_NAME_MD5_SHA1;
  const EVP_MD* const digest = SSL_CIPHER_get_handshake_digest(suite);
  return digest != nullptr && EVP_MD_get_type(digest) == NID_sha384 ? OSSL_DIGEST_NAME_SHA2_384
                                                                    : OSSL_DIGEST_NAME_SHA2_256;
}

}  // namespace

std::optional<CipherSuite> find_cipher_suite(const ServerHello& hello) {
  const SSL_CIPHER* const entry = find_openssl_suite(hello.suite_id);
  if (entry == nullptr || hello.legacy_version < TLS1_1_VERSION) return std::nullopt;
  CipherSuite suite{
      {EVP_CIPHER_fetch(nullptr, OBJ_nid2ln(SSL_CIPHER_get_cipher_nid(entry)), nullptr),
       &EVP_CIPHER_free},
      get_digest_name(hello, entry),
      ByteView(SSL_CIPHER_standard_name(entry)).find("CCM_8") == ByteView::npos ? kTagBytes : 8,
      hello.is_tls13(),
      hello.encrypts_then_authenticates};
  ERR_clear_error();
  if (!suite.cipher) return std::nullopt;
  if (SSL_CIPHER_is_aead(entry) != 0) return suite;
  const EVP_MD* const mac = EVP_get_digestbynid(SSL_CIPHER_get_digest_nid(entry));
  if (mac == nullptr || EVP_CIPHER_get_mode(suite.cipher.get()) != EVP_CIPH_CBC_MODE)
    return std::nullopt;
  suite.tag_bytes = EVP_MD_get_size(mac);
  return suite;
}

Bytes derive_secret(const CipherSuite& suite, ByteView secret, ByteView label, ByteView context) {
  return expand_label(suite, secret, label, context, secret.size());
}

RecordCipher::Mode RecordCipher::get_mode(const CipherSuite& suite) {
  const int mode = EVP_CIPHER_get_mode(suite.cipher.get());
  if (mode == EVP_CIPH_CBC_MODE) return Mode::Cbc;
  if (mode == EVP_CIPH_CCM_MODE) return Mode::Ccm;
  return mode == EVP_CIPH_GCM_MODE ? Mode::Gcm : Mode::ChaCha;
}

RecordCipher::RecordCipher(CipherSuite suite, Bytes traffic_secret)
    : suite_(std::move(suite)),
      mode_(get_mode(suite_)),
      traffic_secret_(std::move(traffic_secret)),
      key_(expand_label(suite_, traffic_secret_, "key", {},
                        EVP_CIPHER_get_key_length(suite_.cipher.get()))),
      iv_(expand_label(suite_, traffic_secret_, "iv", {}, kNonceBytes)) {}

// The key block has both MAC keys, both keys and both IVs (RFC 5246, section 6.3).
RecordCipher::RecordCipher(CipherSuite suite, ByteView master_secret, ByteView randoms,
                           bool is_client)
    : suite_(std::move(suite)), mode_(get_mode(suite_)) {
  const std::size_t mac_key_bytes = mode_ == Mode::Cbc ? suite_.tag_bytes : 0;
  const std::size_t key_bytes = EVP_CIPHER_get_key_length(suite_.cipher.get());
  const std::size_t iv_bytes = mode_ == Mode::Cbc ? 0 : kNonceBytes - count_explicit_nonce_bytes();
  const Bytes seed = Bytes("key expansion").append(randoms);
  const Bytes block = derive_bytes(OSSL_KDF_NAME_TLS1_PRF, suite_,
                                   {make_parameter(OSSL_KDF_PARAM_SECRET, master_secret),
                                    make_parameter(OSSL_KDF_PARAM_SEED, seed)},
                                   2 * (mac_key_bytes + key_bytes + iv_bytes));
  key_ = block.substr(2 * mac_key_bytes + (is_client ? 0 : key_bytes), key_bytes);
  iv_ = block.substr(2 * (mac_key_bytes + key_bytes) + (is_client ? 0 : iv_bytes), iv_bytes);
}

RecordCipher RecordCipher::derive_successor() const {
  return {suite_, derive_secret(suite_, traffic_secret_, "traffic upd")};
}

std::size_t RecordCipher::count_explicit_nonce_bytes() const {
  return suite_.is_tls13 || mode_ == Mode::ChaCha ? 0 : kExplicitNonceBytes;
}

bool RecordCipher::has_explicit_nonce() const {
  return !suite_.is_tls13 && (mode_ == Mode::Gcm || mode_ == Mode::Cbc);
}

Bytes RecordCipher::make_nonce(ByteView record, std::uint64_t sequence_number) const {
  if (count_explicit_nonce_bytes() == 0)
    return apply_mask(iv_, encode_sequence_number(sequence_number));
  return iv_ + Bytes(record.substr(kRecordHeaderBytes, kExplicitNonceBytes));
}

// Decrypts the whole blocks after the first, which is the IV.
Bytes RecordCipher::decrypt_blocks(ByteView body) const {
  const std::size_t block_bytes = EVP_CIPHER_get_block_size(suite_.cipher.get());
  if (body.size() < block_bytes) return {};
  return CipherOperation(suite_.cipher.get(), Direction::Decrypt, key_, body.substr(0, block_bytes))
      .transform_bytes(body.substr(block_bytes, (body.size() / block_bytes - 1) * block_bytes));
}

std::optional<Bytes> RecordCipher::open_cbc_body(ByteView body) const {
  const std::size_t outer_mac_bytes = suite_.encrypts_then_authenticates ? suite_.tag_bytes : 0;
  Bytes content = decrypt_blocks(body.substr(0, body.size() - outer_mac_bytes));
  if (content.empty()) return std::nullopt;
  const std::size_t padding_bytes = static_cast<std::uint8_t>(content.back()) + std::size_t{1};
  const std::size_t trailer_bytes = padding_bytes + suite_.tag_bytes - outer_mac_bytes;
  if (content.size() < trailer_bytes || !content.ends_with(Bytes(padding_bytes, content.back())))
    return std::nullopt;
  content.resize(content.size() - trailer_bytes);
  return content;
}

std::optional<Bytes> RecordCipher::open_aead_body(ByteView record,
                                                  std::uint64_t sequence_number) const {
  ByteView ciphertext = record.substr(kRecordHeaderBytes + count_explicit_nonce_bytes());
  ciphertext.remove_suffix(suite_.tag_bytes);
  Bytes associated_data(record.substr(0, kRecordHeaderBytes));
  if (!suite_.is_tls13) {
    associated_data = encode_sequence_number(sequence_number).append(record.substr(0, 3));
    append_big_endian(associated_data, static_cast<std::uint16_t>(ciphertext.size()));
  }
  CipherOperation operation(suite_.cipher.get(), Direction::Decrypt, key_,
                            make_nonce(record, sequence_number),
                            record.substr(record.size() - suite_.tag_bytes));
  if (mode_ == Mode::Ccm) operation.set_length(ciphertext.size());
  operation.add_associated_data(associated_data);
  Bytes content = operation.transform_bytes(ciphertext);
  return operation.finish() ? std::optional(std::move(content)) : std::nullopt;
}

std::optional<OpenedRecord> RecordCipher::open_record(ByteView record,
                                                      std::uint64_t sequence_number) const {
  if (record.size() < kRecordHeaderBytes + count_explicit_nonce_bytes() + suite_.tag_bytes)
    return std::nullopt;
  std::optional<Bytes> content = mode_ == Mode::Cbc
                                     ? open_cbc_body(record.substr(kRecordHeaderBytes))
                                     : open_aead_body(record, sequence_number);
  if (!content) return std::nullopt;
  if (!suite_.is_tls13) return OpenedRecord{RecordType(record[0]), std::move(*content)};
  // The type follows the content, and precedes the padding.
  const std::size_t type_index = content->find_last_not_of('\0');
  if (type_index == Bytes::npos) return std::nullopt;
  const auto type = RecordType((*content)[type_index]);
  content->resize(type_index);
  return OpenedRecord{type, std::move(*content)};
}

Bytes RecordCipher::decrypt_prefix(ByteView prefix, std::uint64_t sequence_number) const {
  const std::size_t content_offset = kRecordHeaderBytes + count_explicit_nonce_bytes();
  if (prefix.size() <= content_offset || mode_ == Mode::Ccm) return {};
  const std::size_t record_bytes =
      kRecordHeaderBytes + load_big_endian<std::uint16_t>(prefix.substr(3));
  if (mode_ == Mode::Cbc && prefix.size() == record_bytes)
    return open_record(prefix, sequence_number).value_or(OpenedRecord()).content;
  constexpr std::size_t kMaxCbcPaddingBytes = 256;
  const std::size_t trailer_bytes = suite_.tag_bytes + (mode_ == Mode::Cbc ? kMaxCbcPaddingBytes
                                                        : suite_.is_tls13  ? 1
                                                                           : 0);
  if (record_bytes <= content_offset + trailer_bytes) return {};
  prefix = prefix.substr(0, record_bytes - trailer_bytes);
  if (mode_ == Mode::Cbc) return decrypt_blocks(prefix.substr(kRecordHeaderBytes));
  return CipherOperation(suite_.cipher.get(), Direction::Decrypt, key_,
                         make_nonce(prefix, sequence_number))
      .transform_bytes(prefix.substr(content_offset));
}

Bytes RecordCipher::compute_gcm_tag(ByteView nonce, ByteView header, ByteView plaintext) const {
  CipherOperation operation(suite_.cipher.get(), Direction::Encrypt, key_, nonce);
  operation.add_associated_data(header);
  operation.transform_bytes(plaintext);
  return operation.take_tag();
}

// A GCM tag is GHASH(header, ciphertext) XOR AES(nonce || 1). GHASH does not depend on the nonce,
// so it follows from the tags that the same ciphertext and an empty message have under any nonce.
std::uint64_t RecordCipher::compute_gcm_sequence_number(ByteView record) const {
  const ByteView ciphertext =
      record.substr(kRecordHeaderBytes, record.size() - kRecordHeaderBytes - kTagBytes);
  const Bytes plaintext = CipherOperation(suite_.cipher.get(), Direction::Decrypt, key_, iv_)
                              .transform_bytes(ciphertext);
  const Bytes hash =
      apply_mask(compute_gcm_tag(iv_, record.substr(0, kRecordHeaderBytes), plaintext),
                 compute_gcm_tag(iv_, "", ""));
  const Bytes counter_block =
      CipherOperation(key_.size() == 16 ? EVP_aes_128_ecb() : EVP_aes_256_ecb(), Direction::Decrypt,
                      key_, {})
          .transform_bytes(apply_mask(hash, record.substr(record.size() - kTagBytes)));
  return load_big_endian<std::uint64_t>(
      apply_mask(iv_, counter_block.substr(0, kNonceBytes)).substr(kNonceBytes - 8));
}

std::optional<std::uint64_t> RecordCipher::find_sequence_number(ByteView record,
                                                                std::uint64_t first,
                                                                std::uint64_t last,
                                                                std::size_t& budget_bytes) const {
  if (suite_.is_tls13 && mode_ == Mode::Gcm && record.size() > kRecordHeaderBytes + kTagBytes) {
    const std::uint64_t number = compute_gcm_sequence_number(record);
    const bool is_valid = number >= first && number <= last && open_record(record, number);
    return is_valid ? std::optional(number) : std::nullopt;
  }
  const std::size_t attempt_bytes = record.size() + kAttemptOverheadBytes;
  last = std::min<std::uint64_t>(last, first + budget_bytes / 2 / attempt_bytes);
  for (std::uint64_t number = first; number <= last; ++number) {
    if (open_record(record, number)) return number;
    budget_bytes -= std::min(budget_bytes, attempt_bytes);
  }
  return std::nullopt;
}

}  // namespace tocsin::tls
