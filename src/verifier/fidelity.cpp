#include "verifier/fidelity.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <span>

#include "binding/login_requests.h"
#include "binding/reply_comparison.h"
#include "binding/request_values.h"
#include "verifier/divergence.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

using binding::ByteRange;

constexpr std::size_t kQuotedBytes = 80;
// A reply's status lies within this many bytes, or in a binary header of kHeaderBytes.
constexpr std::size_t kStatusBytes = 256;
constexpr std::size_t kHeaderBytes = 32;
constexpr std::size_t kTypeBytes = 8;
constexpr std::size_t kReplyPrefixBytes = 16;
constexpr std::size_t kRandomValueBytes = 16;

ByteView get_reply(const std::vector<Bytes>& replies, std::size_t index) {
  return index < replies.size() ? ByteView(replies[index]) : ByteView();
}

bool is_complete(ByteView recorded_reply) {
  return recorded_reply.size() < binding::kMaxSearchedReplyBytes;
}

// One reply of the live service, and the corresponding replies of two replays.
struct ReplyTriple {
  ByteView live;
  ByteView replica;
  ByteView repeated;

  [[nodiscard]] bool has_stable_difference(std::size_t offset) const {
    return offset < std::min({live.size(), replica.size(), repeated.size()}) &&
           replica[offset] != live[offset] && replica[offset] == repeated[offset];
  }
};

// `vocabulary` is everything that the client and the live service have sent.
bool has_new_word(const ReplyTriple& replies, ByteView vocabulary) {
  const std::size_t min_word_bytes = binding::has_binary_header(replies.replica) ? 5 : 2;
  const ByteView text = replies.replica.substr(0, kStatusBytes);
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const ByteRange range =
        binding::widen_range(replies.replica, {offset, offset}, binding::is_word_byte);
    const ByteView word = range.slice(replies.replica);
    offset = std::max(offset, range.end);
    // A replay's peer on an IPv6 socket is ::ffff:127.0.0.1.
    if (word.size() >= min_word_bytes && !binding::resembles_token(word) && word != "ffff" &&
        vocabulary.find(word) == ByteView::npos && replies.repeated.find(word) != ByteView::npos)
      return true;
  }
  return false;
}

// The code of HTTP, SMTP or FTP, or else the sign with which RESP and POP3 begin.
ByteView get_text_status(ByteView reply) {
  constexpr std::size_t kCodeBytes = 3;
  if (reply.starts_with("HTTP/")) return reply.substr(reply.find(' ') + 1, kCodeBytes);
  if (reply.size() > kCodeBytes + 2 && binding::is_decimal(reply.substr(0, kCodeBytes)) &&
      (reply[kCodeBytes] == ' ' || reply[kCodeBytes] == '-'))
    return reply.substr(0, kCodeBytes);
  return reply.substr(0, binding::is_word_byte(reply.front()) ? 0 : 1);
}

// The result enters status and the event log, so it must hold none of the service's data.
std::string describe_live_reply(ByteView reply) {
  const ByteView status = reply.starts_with("HTTP/") ? get_text_status(reply) : ByteView();
  if (status.empty() || !binding::is_decimal(status)) return "the live service's";
  return fmt::format("the live service's, which has status={}", status);
}

// Success is zero in nearly every binary protocol. A time or an ID differs in adjacent bytes.
bool has_error_code(const ReplyTriple& replies) {
  const auto is_equal = [&](std::size_t offset) {
    return offset >= replies.live.size() || replies.live[offset] == replies.replica[offset];
  };
  for (std::size_t offset = 0; offset < kHeaderBytes; ++offset) {
    if (replies.has_stable_difference(offset) && replies.live[offset] == 0 &&
        is_equal(offset - 1) && is_equal(offset + 1))
      return true;
  }
  return false;
}

// For replies of different lengths, whose headers may differ in a length, or in a lower count.
bool has_other_type(const ReplyTriple& replies) {
  constexpr std::size_t kFirstCountOffset = 4;
  const std::size_t size_difference = replies.live.size() - replies.replica.size();
  for (std::size_t offset = 0; offset < kTypeBytes; ++offset) {
    if (!replies.has_stable_difference(offset)) continue;
    const auto live = static_cast<std::uint8_t>(replies.live[offset]);
    const auto replica = static_cast<std::uint8_t>(replies.replica[offset]);
    const auto difference = static_cast<std::uint8_t>(live - replica);
    // The second byte of a length also has the carry of the first.
    const bool is_length = difference == static_cast<std::uint8_t>(size_difference) ||
                           static_cast<std::uint8_t>(difference - (size_difference >> 8)) <= 1;
    if (!(is_length && is_complete(replies.live) && (offset > 0 || difference != 1)) &&
        (offset < kFirstCountOffset || replica > live))
      return true;
  }
  return false;
}

bool reports_same_result(const ReplyTriple& replies, ByteView vocabulary) {
  const auto [live, replica, repeated] = replies;
  if (replica.empty()) return false;
  const bool has_same_shape = binding::have_same_shape(live, replica);
  if (!binding::has_binary_header(live) && !binding::has_binary_header(replica)) {
    const bool has_same_start =
        has_same_shape || binding::have_same_shape(live, replica.substr(0, live.size()));
    // Without a status code, a refusal can follow a greeting or the answer to another request.
    if (has_same_start && (get_text_status(live).size() > 1 || !is_complete(live))) return true;
    return (has_same_start || get_text_status(live) == get_text_status(replica)) &&
           !has_new_word(replies, vocabulary);
  }
  if (live.size() == replica.size()) return !has_error_code(replies);
  if (has_same_shape) return true;
  return !has_other_type(replies) && !has_new_word(replies, vocabulary);
}

// Whether `message` holds a key, a hash or ciphertext that `other` lacks.
bool has_random_value(ByteView message, ByteView other) {
  constexpr std::size_t kMinDistinctByteCount = 13;
  message = message.substr(0, binding::kMaxSearchedReplyBytes);
  for (std::size_t offset = 0; offset + kRandomValueBytes <= message.size(); ++offset) {
    const ByteView value = message.substr(offset, kRandomValueBytes);
    std::bitset<256> bytes;
    for (const unsigned char byte : value) bytes.set(byte);
    const bool is_token = std::ranges::all_of(value, binding::is_field_byte) &&
                          std::ranges::count_if(value, binding::is_digit) >= 2 &&
                          bytes.count() >= kRandomValueBytes / 2;
    const bool is_binary = bytes.count() >= kMinDistinctByteCount &&
                           std::ranges::count_if(value, [](char byte) { return byte < 0; }) >= 4;
    if ((is_token || is_binary) && other.find(value) == ByteView::npos) return true;
  }
  return false;
}

// Whether the message at `index` has a password, or answers a challenge of the live service. The
// replica must continue, or send its own challenge, which may be the differing reply at `index`.
bool is_login(const ReplayScript& script, const ReplayOutcome& outcome, std::size_t index) {
  constexpr std::array<ByteView, 4> kLoginCommands = {"auth", "authenticate", "login", "authinfo"};
  constexpr std::size_t kMaxCommandOffset = 16;
  const ByteView reply = get_reply(outcome.replies, index);
  if (reply.starts_with("HTTP/") && get_text_status(reply) != "401" &&
      get_text_status(reply) != "407")
    return false;
  const Bytes start =
      binding::to_lower_case(get_reply(script.messages, index).substr(0, kMaxCommandOffset * 2));
  for (const ByteRange& field : binding::split_fields(start)) {
    if (field.begin <= kMaxCommandOffset &&
        std::ranges::count(kLoginCommands, field.slice(start)) > 0)
      return true;
  }
  if (std::ranges::any_of(binding::list_request_values(script), [&](const auto& value) {
        return value.has_credential_label && value.position.message_index == index;
      }))
    return true;
  const Bytes replica_output = concatenate_messages(outcome.replies);
  const bool has_continued = std::ranges::any_of(
      std::span(outcome.replies).subspan(std::min(index + 1, outcome.replies.size())),
      [](const Bytes& later_reply) { return !later_reply.empty(); });
  Bytes live_output;
  for (std::size_t next = 0; next <= index + 1 && next < script.messages.size(); ++next) {
    // The first reply starts with the greeting.
    if (next > 0 || index == 0)
      live_output += get_reply(script.recorded_replies, next - (next > 0));
    if (next >= index && has_random_value(live_output, replica_output) &&
        (has_continued || has_random_value(replica_output, live_output)) &&
        has_random_value(script.messages[next], live_output))
      return true;
  }
  return false;
}

}  // namespace

Fidelity compare_replies(const ReplayScript& script, const ReplayOutcome& outcome,
                         const std::vector<Bytes>& repeated) {
  const std::vector<Bytes>& recorded = script.recorded_replies;
  const Bytes vocabulary = concatenate_messages(script.messages) + concatenate_messages(recorded);
  const Bytes output = concatenate_messages(outcome.replies);
  std::size_t end = 0;
  std::size_t min_offset = 0;  // Replies are matched in order, each at most once.
  for (std::size_t index = 0; index < recorded.size(); ++index) {
    const ByteView reply = get_reply(outcome.replies, index);
    const std::size_t begin = std::exchange(end, end + reply.size());
    if (recorded[index].empty() || is_login_withheld(script, outcome, index)) continue;
    if (begin >= min_offset &&
        reports_same_result({recorded[index], reply, get_reply(repeated, index)}, vocabulary)) {
      min_offset = begin + 1;
      continue;
    }
    // A reply that overtakes a request, or follows an interim one, starts elsewhere.
    const std::size_t offset =
        output.find(recorded[index].substr(0, kReplyPrefixBytes), min_offset);
    if (offset < end + get_reply(outcome.replies, index + 1).size() &&
        (offset != begin || reply.empty() || binding::has_binary_header(reply))) {
      min_offset = offset + 1;
      continue;
    }
    return {is_login(script, outcome, index) ? ReplayReach::Login : ReplayReach::Divergence,
            fmt::format(R"(the reply to message_index={} is "{}" instead of {})", index,
                        escape_bytes(reply, kQuotedBytes), describe_live_reply(recorded[index]))};
  }
  if (outcome.sent_message_count >= script.messages.size()) return {};
  return {ReplayReach::Divergence,
          fmt::format("the replay ended after message_count={}", outcome.sent_message_count)};
}

Result<Fidelity> measure_fidelity(Replayer& replayer, const ReplayScript& script,
                                  const Observation& observation) {
  const ReplayOutcome& outcome = observation.outcome;
  if (outcome.end != ReplayEnd::Completed) {
    return Fidelity{ReplayReach::Divergence, fmt::format("the replay ended with {} {}",
                                                         to_string(outcome.end), outcome.detail)};
  }
  if (have_shifted_replies(script, outcome)) return Fidelity();
  Fidelity fidelity = compare_replies(script, outcome, outcome.replies);
  if (fidelity.reach == ReplayReach::End) return fidelity;
  TOCSIN_ASSIGN_OR_RETURN(repeated, replayer.replay_script(observation.script));
  return compare_replies(script, outcome, repeated.replies);
}

}  // namespace tocsin
