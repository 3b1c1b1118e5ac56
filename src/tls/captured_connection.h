#pragma once

#include "common/tls_parameters.h"
#include "tls/record_cipher.h"

namespace tocsin::tls {

// What the server's library has derived for one handshake so far. Unknown members are empty.
struct SessionSecrets {
  Bytes server_random;
  Bytes master_secret;  // Before TLS 1.3.
  Bytes client_early_secret;
  Bytes client_handshake_secret;
  Bytes server_handshake_secret;
  Bytes client_application_secret;
  Bytes server_application_secret;
  // These two give client_application_secret before the server has read the client's Finished.
  Bytes tls13_master_secret;
  Bytes server_finished_hash;
};

class SecretSource {
 public:
  virtual ~SecretSource() = default;
  // With an empty server_random, the latest handshake that has client_random.
  [[nodiscard]] virtual SessionSecrets find_secrets(ByteView client_random,
                                                    ByteView server_random) = 0;
  // See RecordCipher::find_sequence_number. All connections share it.
  [[nodiscard]] virtual std::size_t& get_search_budget() = 0;
};

// A record, or other consecutive bytes of one direction.
struct StreamPart {
  enum class Kind : std::uint8_t {
    Control,  // The TLS library consumes it.
    Plaintext,
    Undecryptable,
  };

  Kind kind = Kind::Control;
  Bytes plaintext;
  std::int64_t end_offset = 0;  // In the stream, including its gaps.
};

// Decrypts a copy of a server's TLS connection. It sends nothing, and does no I/O. Not thread-safe.
// - Input and output are added in the order in which the server has seen them.
// - A connection that does not start like TLS is plain text. A PROXY header is skipped.
// - After missing bytes, decryption resumes at a later record. A renegotiation ends it.
// - It holds at most one record and one handshake message for each direction, and the input that
//   read_input has not returned.
class CapturedConnection {
 public:
  // `secrets` must outlive this object. start_offset is that of the first input.
  explicit CapturedConnection(SecretSource& secrets, std::int64_t start_offset = 0)
      : source_(secrets), input_{.is_client = true, .read_offset = start_offset} {}

  void add_input(ByteView input) { input_.append(input); }
  // Discards the input that read_input has not returned.
  void add_input_gap(std::size_t missing_bytes);
  // The parts cover the input in order, except for what add_input_gap discards.
  [[nodiscard]] std::optional<StreamPart> read_input();
  // After read_input has returned nothing: the next record is whole, and the server may yet derive
  // its secret. It does so once it has read the earlier input.
  [[nodiscard]] bool awaits_secret() const { return awaited_record_end_ != 0; }
  [[nodiscard]] std::int64_t get_awaited_record_end() const { return awaited_record_end_; }
  // Whether the client has finished a handshake of TLS 1.3.
  [[nodiscard]] bool has_finished_tls13() const {
    return suite_ && suite_->is_tls13 && input_.epoch == Epoch::Application;
  }
  // Makes all further input undecryptable.
  void abandon_input() { input_.epoch = Epoch::Unknown; }
  // Whether the unread input is known to start at a record.
  [[nodiscard]] bool is_input_aligned() const { return !input_.max_missing_record_count; }

  // Any call may follow missing output. Returns nothing unless `output` has application data, and
  // omits what cannot be decrypted. The start of an incomplete record is not authenticated.
  [[nodiscard]] std::optional<Bytes> decrypt_output(ByteView output);

  [[nodiscard]] const TlsParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] bool is_plaintext() const { return format_ == Format::Plaintext; }
  // Whether the source knows the handshake. Nothing until a record has needed a secret.
  [[nodiscard]] std::optional<bool> has_secrets() const { return has_secrets_; }
  // Asks the source now. A client cannot forge the answer.
  [[nodiscard]] bool is_handshake_known() const;
  [[nodiscard]] std::size_t count_used_bytes() const;

 private:
  enum class Format : std::uint8_t { Undecided, Tls, Plaintext };
  // Which secret protects the next record.
  enum class Epoch : std::uint8_t { Unencrypted, Early, Handshake, Application, Unknown };

  struct Direction {
    void append(ByteView bytes);
    [[nodiscard]] ByteView get_unread_bytes() const { return ByteView(buffer).substr(read_index); }
    StreamPart take_part(std::size_t length, StreamPart::Kind kind, Bytes plaintext = {});
    void enter_epoch(Epoch next_epoch);

    bool is_client = false;
    Bytes buffer;
    std::size_t read_index = 0;
    std::int64_t read_offset = 0;
    Bytes message;  // The incomplete handshake message.
    Epoch epoch = Epoch::Unencrypted;
    std::optional<RecordCipher> cipher;  // Of `epoch`, once it is needed.
    std::uint64_t sequence_number = 0;
    bool is_sequence_number_known = true;  // Only a cipher with explicit nonces works without.
    // Set from missing bytes until a record has been opened again.
    std::optional<std::uint64_t> max_missing_record_count;
    int failed_alignment_count = 0;
  };

  [[nodiscard]] std::optional<StreamPart> read_connection_start();
  [[nodiscard]] std::optional<StreamPart> read_part(Direction& direction);
  [[nodiscard]] std::optional<StreamPart> read_record(Direction& direction, ByteView record);
  [[nodiscard]] std::optional<StreamPart> open_record(Direction& direction, ByteView record);
  [[nodiscard]] bool find_first_client_epoch(ByteView record);
  [[nodiscard]] std::optional<StreamPart> handle_missing_secret(Direction& direction,
                                                                ByteView record);
  void add_handshake_bytes(Direction& direction, ByteView bytes);
  void handle_message(Direction& direction, ByteView message);
  void parse_partial_hello(Direction& direction);

  void lose_alignment(Direction& direction, std::uint64_t max_missing_record_count);
  void discard_unread_bytes(Direction& direction, std::uint64_t max_missing_record_count);
  [[nodiscard]] std::optional<StreamPart> find_alignment(Direction& direction);
  [[nodiscard]] bool recover_sequence_number(Direction& direction, ByteView record);

  [[nodiscard]] std::optional<RecordCipher> create_cipher(const Direction& direction, Epoch epoch);
  [[nodiscard]] bool load_cipher(Direction& direction);

  SecretSource& source_;
  Format format_ = Format::Undecided;
  Direction input_;
  Direction output_;
  std::size_t reported_prefix_bytes_ = 0;  // Of the output's incomplete record.
  Bytes client_random_;
  std::optional<ServerHello> server_hello_;
  std::optional<CipherSuite> suite_;
  TlsParameters parameters_;
  std::int64_t awaited_record_end_ = 0;
  std::optional<bool> has_secrets_;
};

}  // namespace tocsin::tls
