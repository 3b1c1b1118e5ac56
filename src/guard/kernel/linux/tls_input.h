#pragma once

#include <deque>

#include "guard/kernel/linux/session_assembly.h"
#include "tls/captured_connection.h"

namespace tocsin {

// Gives an inspector the plain text of a TLS connection, and tells how much of the ciphertext may
// pass. No I/O. Offsets count from the start of the connection.
//
// Invariant: the service can decrypt only what the inspector has forwarded, unless the caller has
// allowed unscreened input. A library reads nothing of a record before it has all of it, so only
// the last byte of a record waits. That lets a client send a record beyond its congestion window.
class TlsInput {
 public:
  enum class Obstacle : std::uint8_t {
    None,
    Secret,         // The service derives it once it has read the input before the next record.
    Undecryptable,  // The next input can pass only unscreened.
  };

  // The three must outlive this object. TLS begins at start_offset.
  TlsInput(tls::SecretSource& secrets, SessionInspector& inspector, GuardCounters& counters,
           std::int64_t start_offset = 0)
      : connection_(secrets, start_offset),
        follows_plain_text_(start_offset != 0),
        inspector_(inspector),
        counters_(counters) {}

  // First, for the input up to end_offset, which has passed. Returns their plain text.
  [[nodiscard]] std::vector<SessionEvent> decrypt_history(std::span<const SessionEvent> events,
                                                          ByteView first_reply,
                                                          std::int64_t end_offset);
  void add_ciphertext(ByteView ciphertext);
  // As CapturedConnection::decrypt_output.
  [[nodiscard]] std::optional<Bytes> decrypt_reply(ByteView ciphertext);

  // Adds plain text to the inspector's held input, up to the first obstacle. Undecryptable input
  // becomes a gap if may_pass_unscreened, once the inspector has forwarded what precedes it.
  void advance(bool may_pass_unscreened);
  [[nodiscard]] Obstacle get_obstacle() const { return obstacle_; }
  // Whether the byte at that offset, modulo 2^32, comes before the record of Obstacle::Secret.
  [[nodiscard]] bool precedes_awaited_record(std::uint32_t offset) const {
    return static_cast<std::int32_t>(offset - static_cast<std::uint32_t>(consumed_end_)) < 0;
  }
  // For Obstacle::Secret. The library derives it right after its own Finished, so it is missing
  // only while the service waits for a CPU.
  [[nodiscard]] bool is_secret_overdue() const { return connection_.has_finished_tls13(); }
  // For Obstacle::Secret. Lets all input so far pass. Its plain text enters the log later.
  void pass_unscreened();
  // For Obstacle::Secret, if the secret does not come.
  void abandon_decryption() { connection_.abandon_input(); }

  // The inspector has forwarded that much more plain text.
  void approve_plaintext(std::size_t byte_count);
  // Returns how much more ciphertext may pass than at the last call.
  [[nodiscard]] std::size_t take_approved_bytes();

  [[nodiscard]] std::size_t count_used_bytes() const { return connection_.count_used_bytes(); }

 private:
  struct HeldRecord {
    std::int64_t end_offset = 0;
    std::size_t plaintext_bytes = 0;  // That are not approved yet.
  };

  // Returns false if the part must wait.
  [[nodiscard]] bool consume_part(const tls::StreamPart& part, bool may_pass_unscreened);

  tls::CapturedConnection connection_;
  bool follows_plain_text_;  // Then replicas get no TLS.
  SessionInspector& inspector_;
  GuardCounters& counters_;
  std::deque<HeldRecord> held_records_;
  std::optional<tls::StreamPart> waiting_part_;
  Obstacle obstacle_ = Obstacle::None;
  std::int64_t input_end_ = 0;
  std::int64_t consumed_end_ = 0;  // Of the last part that has left waiting_part_.
  std::int64_t passed_end_ = 0;    // Input up to here has passed without the inspector.
  std::int64_t approved_end_ = 0;
};

}  // namespace tocsin
