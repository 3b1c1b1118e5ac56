#include "transport/clone_probe.h"

#include "platform/random.h"

namespace tocsin {
namespace {

constexpr Duration kChallengeLifetime = std::chrono::seconds(4);
constexpr Duration kProofRetention = std::chrono::minutes(1);
constexpr std::size_t kStepOffset = DatagramCipher::kSenderBytes;
constexpr std::size_t kFlagOffset = kStepOffset + 1;
constexpr std::size_t kChallengeOffset = kFlagOffset + 1;
constexpr std::size_t kEchoOffset = kChallengeOffset + sizeof(std::uint64_t);
constexpr std::size_t kMacOffset = kEchoOffset + sizeof(std::uint64_t);

}  // namespace

Bytes CloneProbe::make_probe(bool has_enrolled_address, TimePoint current_time) {
  return make_message(Step::Probe, has_enrolled_address, 0, current_time);
}

CloneProbe::Outcome CloneProbe::handle_message(ByteView message, bool has_enrolled_address,
                                               TimePoint current_time) {
  if (message.size() != kMessageBytes ||
      !cipher_.verify_own_mac(message.substr(0, kMacOffset), message.substr(kMacOffset))) {
    return {};
  }
  Outcome outcome{.is_authentic = true};
  const auto step = static_cast<Step>(message[kStepOffset]);
  const auto challenge = load_big_endian<std::uint64_t>(message.substr(kChallengeOffset));
  if (current_time >= challenge_expiry_time_) challenge_.reset();
  if (challenge == challenge_) return outcome;

  outcome.is_proof = load_big_endian<std::uint64_t>(message.substr(kEchoOffset)) == challenge_;
  if (outcome.is_proof) clone_ = {message[kFlagOffset] != 0, current_time};
  if (step == Step::Probe || (step == Step::Answer && outcome.is_proof)) {
    outcome.reply = make_message(step == Step::Probe ? Step::Answer : Step::Confirmation,
                                 has_enrolled_address, challenge, current_time);
  }
  return outcome;
}

std::optional<CloneProbe::Clone> CloneProbe::find_clone(TimePoint current_time) const {
  return clone_ && current_time < clone_->proof_time + kProofRetention ? clone_ : std::nullopt;
}

Bytes CloneProbe::make_message(Step step, bool has_enrolled_address, std::uint64_t echo,
                               TimePoint current_time) {
  if (!challenge_ || current_time >= challenge_expiry_time_) {
    challenge_ = generate_random_uint64();
    challenge_expiry_time_ = current_time + kChallengeLifetime;
  }
  Bytes message(cipher_.get_sender_field());
  message.push_back(static_cast<char>(step));
  message.push_back(has_enrolled_address ? '\1' : '\0');
  append_big_endian(message, *challenge_);
  append_big_endian(message, echo);
  return message + cipher_.compute_own_mac(message);
}

}  // namespace tocsin
