#include "guard/kernel/linux/relay_channel.h"

#include "guard/kernel/linux/capture_rings.h"
#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr Duration kSendRetryDelay = std::chrono::milliseconds(1);

}  // namespace

void RelayChannel::open(FileDescriptor socket) {
  socket_ = std::move(socket);
  control_ = nullptr;
  first_number_ = last_number_ = static_cast<std::uint32_t>(generate_random_uint64());
}

void RelayChannel::close() {
  socket_.reset();
  messages_.clear();
}

void RelayChannel::add_request(RelayRequest request, ByteView packet) {
  if (!socket_.is_valid()) return;
  if (const std::uint32_t number = get_handled_number();
      !send_timer_.is_pending() && (number == last_number_ || number != progress_number_)) {
    progress_number_ = number;
    progress_time_ = get_current_time();
  }
  request.number = ++last_number_;
  if (messages_.empty() || !can_extend_last_message_ || request.has_packet())
    messages_.emplace_back();
  Bytes& message = messages_.back();
  message.append(reinterpret_cast<const char*>(&request), sizeof(request)).append(packet);
  can_extend_last_message_ =
      !request.has_packet() && message.size() < kMaxRelayBatchCount * sizeof(request);
  send_timer_.start_if_idle();
}

void RelayChannel::send_messages() {
  while (!messages_.empty() && send_some(socket_.get(), messages_.front())) messages_.pop_front();
  if (!messages_.empty()) send_timer_.start(kSendRetryDelay);
}

std::uint32_t RelayChannel::get_handled_number() const {
  if (control_ == nullptr) return first_number_;
  return load_shared(control_->handled_request_number);
}

Duration RelayChannel::get_stall_time() const {
  const std::uint32_t number = get_handled_number();
  if (number == last_number_ || number != progress_number_) return {};
  return get_current_time() - progress_time_;
}

}  // namespace tocsin
