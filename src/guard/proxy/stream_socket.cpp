#include "guard/proxy/stream_socket.h"

namespace tocsin {

StreamSocket::StreamSocket(EventLoop& loop, std::function<void()> on_change)
    : watch_(loop, [this](EventLoop::Readiness readiness) { handle_readiness(readiness); }),
      on_change_(std::move(on_change)) {}

Result<> StreamSocket::open(FileDescriptor descriptor) {
  close();
  return watch_.open(std::move(descriptor), EventLoop::Trigger::OnChange);
}

void StreamSocket::close() {
  watch_.close();
  Bytes().swap(unsent_);
  tls_.reset();
  handshake_step_.reset();
  state_ = {};
}

void StreamSocket::abort() {
  if (is_open()) enable_reset_on_close(get_descriptor());
  close();
}

void StreamSocket::break_connection(bool is_input_truncated) {
  abort();
  state_ = {.has_input_ended = true,
            .has_output_ended = true,
            .is_broken = true,
            .is_input_truncated = is_input_truncated};
}

bool StreamSocket::is_acknowledged() const {
  return is_flushed() && count_unacknowledged_bytes(get_descriptor()) == 0;
}

void StreamSocket::handle_readiness(EventLoop::Readiness readiness) {
  state_.is_readable |= readiness.is_readable || readiness.has_urgent_data;
  state_.is_writable |= readiness.is_writable;
  state_.has_urgent_data |= readiness.has_urgent_data;
  state_.is_peer_shut_down |= readiness.is_peer_shut_down;
  state_.is_broken |= readiness.has_error;
  on_change_();
}

void StreamSocket::start_tls(tls::Stream stream, WorkerThreads& workers, ByteView ciphertext) {
  tls_ = std::make_shared<tls::Stream>(std::move(stream));
  workers_ = &workers;
  send_to_socket(tls_->take_ciphertext());
  tls_->add_ciphertext(ciphertext);
  if (!ciphertext.empty()) start_handshake_step();
}

void StreamSocket::continue_handshake(std::span<char> buffer) {
  if (!is_readable() || tls_->is_established() || is_finished_withheld() ||
      get_pending_offer() != nullptr)
    return;
  const ByteView ciphertext = receive_from_socket(buffer);
  tls_->add_ciphertext(ciphertext);
  if (!ciphertext.empty()) return start_handshake_step();
  decrypt_input({});
}

void StreamSocket::select_protocol(Bytes name) {
  tls_->select_protocol(std::move(name));
  start_handshake_step();
}

void StreamSocket::release_finished() {
  if (!is_finished_withheld()) return;
  tls_->release_finished();
  send_to_socket(tls_->take_ciphertext());
}

void StreamSocket::discard_ciphertext(std::span<char> buffer) {
  std::ignore = receive_from_socket(buffer);
  state_.may_have_plaintext = false;
  state_.has_input_ended = state_.has_socket_input_ended;
}

// Only handshake_step_ and a running task own the stream, so the completion finds it expired if the
// socket has been closed.
void StreamSocket::start_handshake_step() {
  handshake_step_ = std::exchange(tls_, nullptr);
  const std::weak_ptr step = handshake_step_;
  const Result<> result = workers_->submit_task(
      [step] {
        if (const auto stream = step.lock()) stream->advance_handshake();
      },
      [this, step] {
        if (step.expired()) return;
        finish_handshake_step();
        on_change_();
      });
  if (!result) finish_handshake_step();
}

void StreamSocket::finish_handshake_step() {
  tls_ = std::exchange(handshake_step_, nullptr);
  send_to_socket(tls_->take_ciphertext());
  if (!tls_->get_error().empty()) record_reset();
  state_.may_have_plaintext = true;  // The next read also finds any end of the input.
}

ByteView StreamSocket::receive(std::span<char> buffer) {
  if (tls_) continue_handshake(buffer);
  if (!is_readable()) return {};
  if (tls_) {
    if (!state_.may_have_plaintext) tls_->add_ciphertext(receive_from_socket(buffer));
    return decrypt_input(buffer);
  }
  const ByteView data = receive_from_socket(buffer);
  state_.has_input_ended = state_.has_socket_input_ended;
  return data;
}

ByteView StreamSocket::decrypt_input(std::span<char> buffer) {
  const std::size_t length = tls_->read_plaintext(buffer);
  if (const Bytes reply = tls_->take_ciphertext(); !state_.has_output_ended) send_to_socket(reply);
  const bool has_failed = !tls_->get_error().empty();
  if (has_failed) record_reset();
  state_.may_have_plaintext = length == buffer.size() && tls_->is_established();
  state_.has_input_ended = has_failed || tls_->has_received_close_notify() ||
                           (state_.has_socket_input_ended && !state_.may_have_plaintext);
  return {buffer.data(), length};
}

ByteView StreamSocket::receive_from_socket(std::span<char> buffer) {
  if (!state_.is_readable || state_.has_socket_input_ended) return {};
  if (state_.has_urgent_data && !state_.urgent_byte)
    state_.urgent_byte = receive_urgent_byte(get_descriptor());
  if (state_.urgent_byte) return {};
  const SocketResult<std::size_t> length = receive_some(get_descriptor(), buffer);
  if (!length) {
    state_.is_readable = false;
    if (length.error() != SocketError::WouldBlock) {
      state_.read_error = length.error();
      state_.has_socket_input_ended = state_.is_broken = state_.is_input_truncated = true;
    }
    return {};
  }
  // A short read has emptied the receive queue (epoll(7)), unless it stopped at an urgent mark.
  // On a broken connection only the next read tells a reset from end-of-stream.
  if (*length == 0 || (*length < buffer.size() && !state_.has_urgent_data && !state_.is_broken)) {
    state_.is_readable = false;
    state_.has_socket_input_ended = *length == 0 || state_.is_peer_shut_down;
  }
  return {buffer.data(), *length};
}

void StreamSocket::send(ByteView data) {
  if (!tls_) return send_to_socket(data);
  tls_->write_plaintext(data);
  send_to_socket(tls_->take_ciphertext());
}

void StreamSocket::send_to_socket(ByteView data) {
  state_.output_bytes += data.size();
  if (unsent_.empty()) data.remove_prefix(send_once(data));
  if (!data.empty()) unsent_ += data;
}

bool StreamSocket::forward_urgent_byte(StreamSocket& receiver) {
  if (receiver.is_open() && !receiver.has_output_ended()) {
    const auto length = send_urgent_byte(receiver.get_descriptor(), state_.urgent_byte.value());
    if (!length && length.error() == SocketError::WouldBlock) return false;
    if (!length) receiver.record_reset();
    ++receiver.state_.output_bytes;
  }
  state_.urgent_byte.reset();
  return true;
}

void StreamSocket::flush() {
  if (unsent_.empty()) return;
  state_.sent_offset += send_once(ByteView(unsent_).substr(state_.sent_offset));
  if (state_.sent_offset >= get_unsent_bytes()) {
    unsent_.substr(std::exchange(state_.sent_offset, 0)).swap(unsent_);
  }
  if (unsent_.empty() && state_.has_output_ended) end_socket_output();
}

void StreamSocket::end_output(bool sends_close_notify) {
  if (std::exchange(state_.has_output_ended, true)) return;
  if (tls_ && sends_close_notify) {
    tls_->end_output();
    send_to_socket(tls_->take_ciphertext());
  }
  if (unsent_.empty()) end_socket_output();
}

void StreamSocket::end_socket_output() {
  shut_down_output(get_descriptor());
  enable_reset_on_close(get_descriptor(), false);
}

std::size_t StreamSocket::send_once(ByteView data) {
  if (state_.is_broken) return data.size();
  if (!state_.is_writable || data.empty()) return 0;
  const SocketResult<std::size_t> length = send_some(get_descriptor(), data);
  if (!length && length.error() != SocketError::WouldBlock) {
    state_.is_broken = true;
    state_.is_input_truncated |= length.error() != SocketError::BrokenPipe;
    return data.size();
  }
  state_.is_writable = length == data.size();
  return length.value_or(0);
}

}  // namespace tocsin
