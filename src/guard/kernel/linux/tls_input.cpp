#include "guard/kernel/linux/tls_input.h"

#include <algorithm>

#include "guard/kernel/linux/tls_sessions.h"
#include "platform/clock.h"

namespace tocsin {

std::vector<SessionEvent> TlsInput::decrypt_history(std::span<const SessionEvent> events,
                                                    ByteView first_reply, std::int64_t end_offset) {
  input_end_ = consumed_end_ = passed_end_ = approved_end_ = end_offset;
  return decrypt_events(connection_, events, first_reply, end_offset);
}

void TlsInput::add_ciphertext(ByteView ciphertext) {
  connection_.add_input(ciphertext);
  input_end_ += std::ssize(ciphertext);
}

std::optional<Bytes> TlsInput::decrypt_reply(ByteView ciphertext) {
  if (passed_end_ > consumed_end_) advance(false);  // The log gets the request before its reply.
  return connection_.decrypt_output(ciphertext);
}

void TlsInput::advance(bool may_pass_unscreened) {
  obstacle_ = Obstacle::Undecryptable;
  while (waiting_part_ || (waiting_part_ = connection_.read_input())) {
    if (!follows_plain_text_) inspector_.get_session().tls = connection_.get_parameters();
    if (!consume_part(*waiting_part_, may_pass_unscreened)) return;
    consumed_end_ = waiting_part_->end_offset;
    waiting_part_.reset();
  }
  // The unread bytes may contain the end of a record.
  const bool is_unaligned = !connection_.is_input_aligned() && consumed_end_ < input_end_;
  if (is_unaligned && !may_pass_unscreened) return;
  obstacle_ = connection_.awaits_secret() ? Obstacle::Secret : Obstacle::None;
}

bool TlsInput::consume_part(const tls::StreamPart& part, bool may_pass_unscreened) {
  using enum tls::StreamPart::Kind;
  const bool has_passed = part.end_offset <= passed_end_;
  if (part.kind == Control) return true;
  if (part.kind == Plaintext && !has_passed) {
    inspector_.hold_input(part.plaintext);
    held_records_.push_back({part.end_offset, part.plaintext.size()});
    return true;
  }
  if (!held_records_.empty() || !(has_passed || may_pass_unscreened)) return false;
  if (!has_passed) ++counters_.unscreened_frame_count;
  if (part.kind == Plaintext) {
    inspector_.record_past_input(part.plaintext, get_current_time());
  } else {
    if (!inspector_.get_session().has_capture_gap) ++counters_.capture_gap_count;
    inspector_.record_gap();
  }
  return true;
}

void TlsInput::pass_unscreened() {
  if (std::exchange(passed_end_, input_end_) != input_end_) ++counters_.unscreened_frame_count;
}

void TlsInput::approve_plaintext(std::size_t byte_count) {
  while (!held_records_.empty() && held_records_.front().plaintext_bytes <= byte_count) {
    byte_count -= held_records_.front().plaintext_bytes;
    held_records_.pop_front();
  }
  if (!held_records_.empty()) held_records_.front().plaintext_bytes -= byte_count;
}

std::size_t TlsInput::take_approved_bytes() {
  std::int64_t end = obstacle_ == Obstacle::None ? input_end_ : consumed_end_;
  if (obstacle_ == Obstacle::Secret) end = connection_.get_awaited_record_end() - 1;
  if (!held_records_.empty()) end = held_records_.front().end_offset - 1;
  // Input that is no TLS has no records, so none of it passes early.
  if (!held_records_.empty() && connection_.is_plaintext())
    end = held_records_.front().end_offset - std::int64_t(held_records_.front().plaintext_bytes);
  end = std::max({end, passed_end_, approved_end_});
  return end - std::exchange(approved_end_, end);
}

}  // namespace tocsin
