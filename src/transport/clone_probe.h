#pragma once

#include <optional>

#include "common/time.h"
#include "transport/datagram_cipher.h"

namespace tocsin {

// Proves that another live process holds this host's key. No I/O; not thread-safe.
//
// Two such processes exchange a probe, an answer and a confirmation. Each message has its sender's
// challenge, the receiver's challenge if that is known, and a MAC under the host key.
//
// Invariant: a process never echoes its own challenge. So an authentic echo comes from another
// holder of the key that ran after the challenge was drawn. No peer can forge or replay one, and
// neither a restart nor a new address resembles one.
class CloneProbe {
 public:
  // The key's prefix, the step, a flag, two challenges and the MAC.
  static constexpr std::size_t kMessageBytes = DatagramCipher::kSenderBytes + 2 + 16 + 16;

  struct Clone {
    bool has_enrolled_address = false;
    TimePoint proof_time;
  };
  struct Outcome {
    bool is_authentic = false;
    bool is_proof = false;
    Bytes reply;  // For the message's source, unless it is empty.
  };

  // `cipher` must outlive the probe.
  explicit CloneProbe(const DatagramCipher& cipher) : cipher_(cipher) {}

  [[nodiscard]] Bytes make_probe(bool has_enrolled_address, TimePoint current_time);
  // `message` is untrusted. A reply is never longer than it.
  [[nodiscard]] Outcome handle_message(ByteView message, bool has_enrolled_address,
                                       TimePoint current_time);
  // The other process, if it has been proven within the last minute.
  [[nodiscard]] std::optional<Clone> find_clone(TimePoint current_time) const;

 private:
  enum class Step : std::uint8_t { Probe, Answer, Confirmation };

  [[nodiscard]] Bytes make_message(Step step, bool has_enrolled_address, std::uint64_t echo,
                                   TimePoint current_time);

  const DatagramCipher& cipher_;
  std::optional<std::uint64_t> challenge_;
  TimePoint challenge_expiry_time_;
  std::optional<Clone> clone_;
};

}  // namespace tocsin
