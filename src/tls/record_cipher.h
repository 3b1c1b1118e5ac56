#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "tls/hello_messages.h"

// Decrypts the records of one direction of a TLS connection, from the session's secrets. No I/O.
namespace tocsin::tls {

// What a ServerHello selects.
struct CipherSuite {
  std::shared_ptr<EVP_CIPHER> cipher;
  const char* digest_name = "";  // Of the key derivation.
  std::size_t tag_bytes = 0;     // Of the AEAD, or of the MAC with CBC.
  bool is_tls13 = false;
  bool encrypts_then_authenticates = false;
};

// Supports GCM, CCM, ChaCha20-Poly1305 and CBC, from TLS 1.1 on.
[[nodiscard]] std::optional<CipherSuite> find_cipher_suite(const ServerHello& hello);

// HKDF-Expand-Label of RFC 8446, with the secret's length.
[[nodiscard]] Bytes derive_secret(const CipherSuite& suite, ByteView secret, ByteView label,
                                  ByteView context = {});

struct OpenedRecord {
  RecordType type = RecordType::ApplicationData;
  Bytes content;
};

// A `record` includes its header. With unusable secrets, no record opens.
class RecordCipher {
 public:
  // TLS 1.3.
  RecordCipher(CipherSuite suite, Bytes traffic_secret);
  // Earlier versions. `randoms` is the server's random, followed by the client's.
  RecordCipher(CipherSuite suite, ByteView master_secret, ByteView randoms, bool is_client);

  // The cipher after a KeyUpdate.
  [[nodiscard]] RecordCipher derive_successor() const;

  // With CBC it checks only the padding.
  [[nodiscard]] std::optional<OpenedRecord> open_record(ByteView record,
                                                        std::uint64_t sequence_number) const;
  // Returns the content in the start of a record, unauthenticated. Empty for CCM.
  [[nodiscard]] Bytes decrypt_prefix(ByteView prefix, std::uint64_t sequence_number) const;
  // If true, a record states its nonce, so decrypt_prefix ignores the sequence number.
  [[nodiscard]] bool has_explicit_nonce() const;

  // Returns the number in first..last with which the record opens. TLS 1.3 with GCM computes it.
  // Otherwise each attempt is subtracted from budget_bytes, of which one call uses at most half.
  [[nodiscard]] std::optional<std::uint64_t> find_sequence_number(ByteView record,
                                                                  std::uint64_t first,
                                                                  std::uint64_t last,
                                                                  std::size_t& budget_bytes) const;

 private:
  enum class Mode : std::uint8_t { Gcm, Ccm, ChaCha, Cbc };

  [[nodiscard]] std::size_t count_explicit_nonce_bytes() const;
  [[nodiscard]] Bytes make_nonce(ByteView record, std::uint64_t sequence_number) const;
  [[nodiscard]] Bytes decrypt_blocks(ByteView body) const;
  [[nodiscard]] std::optional<Bytes> open_cbc_body(ByteView body) const;
  [[nodiscard]] std::optional<Bytes> open_aead_body(ByteView record,
                                                    std::uint64_t sequence_number) const;
  [[nodiscard]] Bytes compute_gcm_tag(ByteView nonce, ByteView header, ByteView plaintext) const;
  [[nodiscard]] std::uint64_t compute_gcm_sequence_number(ByteView record) const;
  [[nodiscard]] static Mode get_mode(const CipherSuite& suite);

  CipherSuite suite_;
  Mode mode_;
  Bytes traffic_secret_;
  Bytes key_;
  Bytes iv_;
};

}  // namespace tocsin::tls
