#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/bytes.h"
#include "common/result.h"
#include "roster/keys.h"
#include "transport/resumption_cache.h"

struct bio_method_st;
struct bio_st;
struct evp_md_st;
struct ssl_ctx_st;
struct ssl_session_st;
struct ssl_st;
struct x509_store_ctx_st;

namespace tocsin {

enum class TlsRole { Client, Server };

// TLS 1.3 settings for both roles: X25519, AES-128-GCM, and a self-signed certificate that only
// carries the host's Ed25519 key. Two contexts that have authenticated each other by signatures use
// a pre-shared key afterwards, still with a new key exchange and without early data.
class TlsContext {
 public:
  [[nodiscard]] static Result<TlsContext> create(const PrivateKey& host_key);

 private:
  friend class TlsSession;
  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<ResumptionCache> resumption_cache_ = std::make_shared<ResumptionCache>();
};

// One mutually authenticated TLS session, without I/O. An idle session holds no record buffers.
class TlsSession {
 public:
  // Decides whether the peer's key is acceptable. An error aborts the handshake.
  using KeyVerifier = std::function<Result<>(const PublicKey&)>;

  // A client session starts with its ClientHello in the output. It offers resumption if the
  // context has had a session with `expected_peer_key`.
  [[nodiscard]] static Result<std::unique_ptr<TlsSession>> create(
      const TlsContext& context, TlsRole role, KeyVerifier key_verifier,
      const std::optional<PublicKey>& expected_peer_key = {});

  // Consumes a prefix of `ciphertext`, advances the handshake and returns at most one record of
  // plaintext, in `buffer`. Call it until `ciphertext` is empty. `buffer` holds kMaxRecordBytes.
  [[nodiscard]] Result<ByteView> decrypt_record(ByteView& ciphertext, std::span<char> buffer);
  // Appends records to the output. Requires is_authenticated().
  [[nodiscard]] Result<> encrypt_bytes(ByteView plaintext);
  // Returns and clears the bytes to send, which after a failure include the TLS alert.
  [[nodiscard]] Bytes take_output();
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  // True if the output starts with a plaintext handshake record, so a key exchange has been made.
  [[nodiscard]] bool has_hello_output() const { return output_.starts_with('\x16'); }

  // True once the peer has proved that it holds the private half of get_peer_key().
  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] bool is_resumed() const;
  [[nodiscard]] const PublicKey& get_peer_key() const { return peer_key_; }
  // True if the ciphertext so far ends inside a TLS record.
  [[nodiscard]] bool has_incomplete_record() const { return has_incomplete_record_; }

  static constexpr std::size_t kMaxRecordBytes = 16384;

 private:
  friend class TlsContext;
  struct Deleter {
    void operator()(ssl_st* connection) const;
  };

  TlsSession() = default;
  static const bio_method_st* get_bio_method();
  static int read_input(bio_st* bio, char* buffer, std::size_t capacity, std::size_t* byte_count);
  static int write_output(bio_st* bio, const char* data, std::size_t size, std::size_t* byte_count);
  static int verify_certificate(x509_store_ctx_st* store_context, void* unused);
  static TlsSession& get_session(const ssl_st* connection);
  static int offer_pre_shared_key(ssl_st* connection, const evp_md_st* digest,
                                  const unsigned char** identity, std::size_t* identity_bytes,
                                  ssl_session_st** key);
  static int find_pre_shared_key(ssl_st* connection, const unsigned char* identity,
                                 std::size_t identity_bytes, ssl_session_st** key);
  Result<> finish_handshake();
  Result<> check_return_value(int return_value);

  std::unique_ptr<ssl_st, Deleter> connection_;
  KeyVerifier key_verifier_;
  std::shared_ptr<ResumptionCache> resumption_cache_;
  std::optional<ResumptionEntry> resumption_entry_;  // Offered or found, during the handshake.
  std::optional<std::string> key_rejection_;
  PublicKey peer_key_;
  bool is_authenticated_ = false;
  bool has_incomplete_record_ = false;
  ByteView input_;  // Non-empty only inside decrypt_record().
  Bytes output_;
};

}  // namespace tocsin
