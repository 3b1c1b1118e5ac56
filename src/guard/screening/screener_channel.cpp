#include "guard/screening/screener_channel.h"

#include <array>

#include "platform/message_framing.h"

namespace tocsin {
namespace {

constexpr Duration kMaxSendDelay = std::chrono::milliseconds(10);
constexpr std::size_t kMaxResultBatchBytes = std::size_t{16} << 20;

}  // namespace

ScreenerChannel::ScreenerChannel(EventLoop& loop, Handlers handlers)
    : handlers_(std::move(handlers)),
      socket_(loop, [this] { transfer_messages(); }),
      send_timer_(loop, [this] { send_batch(); }) {}

screening_wire::Request& ScreenerChannel::add_request(bool is_urgent) {
  if (is_urgent && !std::exchange(is_batch_urgent_, true)) send_timer_.start();
  send_timer_.start_if_idle(kMaxSendDelay);
  return *batch_.add_requests();
}

void ScreenerChannel::send_batch() {
  Bytes message;
  append_framed_message(message, batch_.SerializeAsString());
  // Clear keeps the memory of the longest inputs.
  if (message.size() > kMaxSessionBytes / 16) batch_ = {};
  batch_.Clear();
  is_batch_urgent_ = false;
  socket_.send(message);
}

void ScreenerChannel::transfer_messages() {
  socket_.flush();
  bool is_valid = true;
  while (is_valid && socket_.is_readable()) {
    std::array<char, 65536> buffer;
    input_ += socket_.receive(buffer);
    is_valid = deliver_results();
  }
  if (!is_valid || socket_.has_input_ended()) std::function(handlers_.on_close)();
}

bool ScreenerChannel::deliver_results() {
  ByteView remaining = input_;
  while (true) {
    const auto payload = take_framed_message(remaining, kMaxResultBatchBytes);
    if (!payload) return false;
    if (!*payload) break;
    if (!results_.ParseFromArray((*payload)->data(), static_cast<int>((*payload)->size())))
      return false;
    handlers_.on_results(results_);
  }
  input_.erase(0, input_.size() - remaining.size());
  return true;
}

}  // namespace tocsin
