#include "transport/link.h"

#include <asio/post.hpp>
#include <utility>

#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/inet_socket.h"
#include "platform/peer_socket.h"

namespace tocsin {

using asio::ip::tcp;

Link::Link(std::shared_ptr<LinkContext> context, tcp::socket socket, TlsRole role, LinkPeer peer)
    : context_(std::move(context)),
      socket_(std::move(socket)),
      role_(role),
      peer_(std::move(peer)),
      decoder_(context_->limits.max_message_bytes),
      deadline_timer_(socket_.get_executor()),
      input_timer_(socket_.get_executor()) {}

void Link::start_dial(const asio::ip::address& source_address) {
  const auto handle_connect = [self = shared_from_this()](const std::error_code& error) {
    if (error) {
      self->fail_link(LinkFailureType::Network, "cannot connect: " + error.message());
    } else if (self->is_open_) {
      self->start_session();
    }
  };
  std::error_code error;
  socket_.open(peer_.endpoint.protocol(), error);
  if (!error) {
    tune_peer_socket(socket_.native_handle());
    set_dscp(socket_.native_handle(), context_->limits.dscp);
    const tcp::endpoint source(source_address, 0);
    if (!source_address.is_unspecified() && source.protocol() == peer_.endpoint.protocol()) {
      defer_source_port_selection(socket_.native_handle());
      socket_.bind(source, error);
    }
  }
  if (error) {
    handle_connect(error);
  } else {
    socket_.async_connect(peer_.endpoint, handle_connect);
  }
}

void Link::start_session() {
  std::error_code error;
  if (!is_inbound()) finish_peer_connect(socket_, peer_.endpoint.protocol(), error);
  if (!error) socket_.non_blocking(true, error);
  if (error) {
    fail_link(LinkFailureType::Network, error.message());
    return;
  }
  if (!is_inbound()) {
    if (const Result<> result = create_tls_session(); !result) {
      fail_link(LinkFailureType::Network, result.error().message);
      return;
    }
    flush_output();
  }
  wait_for_input();
}

Result<> Link::create_tls_session() {
  TOCSIN_ASSIGN_OR_RETURN(session, TlsSession::create(
                                       context_->tls_context, role_,
                                       [this](const PublicKey& key) {
                                         return context_->owner->verify_peer_key(*this, key);
                                       },
                                       peer_.key));
  tls_ = std::move(session);
  return {};
}

// Waiting for readiness, instead of starting a read, lets all links share one receive buffer.
void Link::wait_for_input() {
  if (!is_open_) {
    return;
  }
  socket_.async_wait(tcp::socket::wait_read, [self = shared_from_this()](const std::error_code&) {
    if (self->is_open_ && !self->try_postpone_handshake()) {
      self->receive_input();
      self->wait_for_input();
    }
  });
}

bool Link::try_postpone_handshake() {
  if (!is_handshake_charge_due_) {
    return false;
  }
  const Duration delay =
      context_->handshake_limiter.get_available_time(peer_.endpoint.address()) - get_current_time();
  if (delay <= Duration::zero()) {
    return false;
  }
  ++context_->counters.postponed_handshake_count;
  input_timer_.expires_after(delay);
  input_timer_.async_wait(
      [self = shared_from_this()](const std::error_code&) { self->wait_for_input(); });
  return true;
}

// Reads once per turn of the event loop, so that a flooding peer cannot starve the others.
void Link::receive_input() {
  std::error_code error;
  const std::size_t byte_count =
      socket_.read_some(asio::buffer(context_->ciphertext_buffer), error);
  if (error == asio::error::would_block) {
    return;
  }
  if (error && has_incomplete_frame()) {
    fail_link(LinkFailureType::Protocol,
              fmt::format("truncated frame: the connection ended after received_bytes={}",
                          decoder_.get_buffered_bytes()));
    return;
  }
  if (error) {
    fail_link(LinkFailureType::Network,
              error == asio::error::eof ? "the peer closed the connection" : error.message());
    return;
  }
  context_->counters.received_bytes += byte_count;
  frame_received_bytes_ += byte_count;
  // Replies are flushed below, which saves a turn of the event loop.
  const bool was_flush_pending = std::exchange(is_flush_pending_, true);
  const Result<> result = process_ciphertext({context_->ciphertext_buffer.data(), byte_count});
  is_flush_pending_ = was_flush_pending;
  if (tls_ && (tls_->has_output() || !plaintext_queue_.empty())) {
    if (tls_->has_hello_output() && std::exchange(is_handshake_charge_due_, false)) {
      context_->handshake_limiter.charge_handshake(peer_.endpoint.address(), get_current_time());
    }
    flush_output();
  } else if (is_open_) {
    acknowledge_input(socket_.native_handle());
  }
  if (!result) {
    fail_link(LinkFailureType::Protocol, result.error().message);
  }
  if (is_open_ && has_incomplete_frame() && !frame_start_time_) {
    frame_start_time_ = Clock::now();
    frame_received_bytes_ = 0;
    check_frame_deadline();
  }
  update_buffered_bytes();
  report_memory_pressure();
}

Result<> Link::process_ciphertext(ByteView ciphertext) {
  if (!tls_) {
    TOCSIN_RETURN_IF_ERROR(create_tls_session());
  }
  const LinkPointer self = shared_from_this();
  const LinkFrameDecoder::FrameHandler handle_frame = [&](LinkFrameType type, ByteView payload) {
    frame_start_time_.reset();
    return is_open_ ? context_->owner->handle_frame(self, type, payload) : Result<>();
  };
  while (is_open_ && !ciphertext.empty()) {
    const bool was_authenticated = is_authenticated();
    TOCSIN_ASSIGN_OR_RETURN(plaintext,
                            tls_->decrypt_record(ciphertext, context_->plaintext_buffer));
    if (!was_authenticated && is_authenticated()) {
      ++context_->counters.handshake_count;
      context_->counters.resumed_handshake_count += tls_->is_resumed() ? 1 : 0;
      peer_.key = tls_->get_peer_key();
      if (is_inbound()) {
        context_->handshake_limiter.handle_authentication(peer_.endpoint.address(), *peer_.key,
                                                          get_current_time());
      }
      context_->owner->handle_authentication(self);
    }
    TOCSIN_RETURN_IF_ERROR(decoder_.decode_frames(plaintext, handle_frame));
  }
  return {};
}

bool Link::has_incomplete_frame() const {
  return is_authenticated() && (decoder_.get_buffered_bytes() > 0 || tls_->has_incomplete_record());
}

// The timer is not cancelled when a frame completes, which saves system calls on a busy link.
void Link::check_frame_deadline() {
  if (!is_open_ || !frame_start_time_ || is_frame_timer_running_) {
    return;
  }
  const TransportLimits& limits = context_->limits;
  // Ciphertext counts only for the record that cannot be decrypted yet. Otherwise the overhead of
  // one-byte records would count as progress.
  const std::size_t progress_bytes =
      decoder_.get_buffered_bytes() +
      (tls_->has_incomplete_record() ? std::min(frame_received_bytes_, TlsSession::kMaxRecordBytes)
                                     : 0);
  const std::chrono::milliseconds transfer_time(1000 * progress_bytes /
                                                limits.min_bytes_per_second);
  const Duration remaining_time =
      *frame_start_time_ + limits.frame_timeout + transfer_time - Clock::now();
  if (remaining_time <= Duration::zero()) {
    fail_link(LinkFailureType::Protocol,
              fmt::format("slow frame: incomplete at received_bytes={} after frame_timeout={}ms, "
                          "with min_bytes_per_second={}",
                          decoder_.get_buffered_bytes(), to_milliseconds(limits.frame_timeout),
                          limits.min_bytes_per_second));
    return;
  }
  is_frame_timer_running_ = true;
  input_timer_.expires_after(std::min(remaining_time, limits.frame_timeout));
  input_timer_.async_wait([self = shared_from_this()](const std::error_code&) {
    self->is_frame_timer_running_ = false;
    self->check_frame_deadline();
  });
}

bool Link::send_frame(LinkFrameType type, ByteView payload) {
  const TransportLimits& limits = context_->limits;
  if (payload.size() > limits.max_message_bytes) {
    fail_link(LinkFailureType::Protocol,
              fmt::format("cannot send message_bytes={}: exceeds max_message_bytes={}",
                          payload.size(), limits.max_message_bytes));
  } else if (get_queued_bytes() + payload.size() > limits.max_queued_bytes) {
    fail_link(LinkFailureType::Protocol,
              fmt::format("the peer is not reading: queued_bytes={} exceeds max_queued_bytes={}",
                          get_queued_bytes() + payload.size(), limits.max_queued_bytes));
  }
  if (!is_open_) {
    return false;
  }
  append_link_frame(plaintext_queue_, type, payload);
  if (!std::exchange(is_flush_pending_, true)) {
    asio::post(socket_.get_executor(), [self = shared_from_this()] {
      self->is_flush_pending_ = false;
      self->flush_output();
      self->report_memory_pressure();
    });
  }
  return true;
}

void Link::flush_output() {
  while (is_open_ && tls_ && !is_waiting_to_write_) {
    if (ciphertext_offset_ == ciphertext_queue_.size()) {
      if (!plaintext_queue_.empty()) {
        const Result<> result = tls_->encrypt_bytes(std::exchange(plaintext_queue_, {}));
        if (!result) {
          fail_link(LinkFailureType::Protocol, result.error().message);
          return;
        }
      }
      tls_->take_output().swap(ciphertext_queue_);
      ciphertext_offset_ = 0;
    }
    if (ciphertext_queue_.empty()) {
      break;
    }
    std::error_code error;
    const std::size_t byte_count =
        socket_.write_some(asio::buffer(ciphertext_queue_) + ciphertext_offset_, error);
    is_output_acknowledged_ = false;
    ciphertext_offset_ += byte_count;
    context_->counters.sent_bytes += byte_count;
    // After any other error the socket is readable. receive_input() then reports the failure, after
    // delivering the peer's last frames.
    is_waiting_to_write_ = static_cast<bool>(error);
    if (error == asio::error::would_block || error == asio::error::no_buffer_space ||
        error == asio::error::no_memory) {
      socket_.async_wait(tcp::socket::wait_write,
                         [self = shared_from_this()](const std::error_code&) {
                           self->is_waiting_to_write_ = false;
                           self->flush_output();
                         });
    }
  }
  update_buffered_bytes();
}

std::size_t Link::get_queued_bytes() const {
  return plaintext_queue_.size() + ciphertext_queue_.size() - ciphertext_offset_;
}

// Each round of each alert asks about every link, and most have sent nothing since the last one.
bool Link::is_delivery_stalled() {
  if (is_output_acknowledged_) return false;
  if (is_tcp_stalled(socket_.native_handle())) return true;
  is_output_acknowledged_ =
      is_authenticated() && get_queued_bytes() == 0 &&
      count_unacknowledged_bytes(static_cast<int>(socket_.native_handle())) == 0;
  return false;
}

void Link::update_buffered_bytes() {
  context_->total_buffered_bytes -= buffered_bytes_;
  buffered_bytes_ = is_open_ ? get_queued_bytes() + decoder_.get_buffered_bytes() : 0;
  context_->total_buffered_bytes += buffered_bytes_;
}

void Link::report_memory_pressure() {
  while (is_open_ && context_->total_buffered_bytes > context_->limits.max_total_buffered_bytes) {
    context_->owner->handle_memory_pressure();
  }
}

void Link::set_deadline(Duration timeout, const char* timeout_name) {
  timeout_name_ = timeout_name;
  deadline_timer_.expires_after(timeout);
  deadline_timer_.async_wait([self = shared_from_this(), timeout](const std::error_code& error) {
    // A handler that was already queued when its deadline changed is not cancelled.
    if (!error && self->has_deadline() && self->deadline_timer_.expiry() <= Clock::now()) {
      const bool is_slow_dialler = self->is_inbound() && !self->peer_.has_hello;
      self->fail_link(
          is_slow_dialler ? LinkFailureType::Protocol : LinkFailureType::Network,
          fmt::format("exceeded {}={}ms", self->timeout_name_, to_milliseconds(timeout)));
    }
  });
}

void Link::clear_deadline() {
  timeout_name_ = nullptr;
  deadline_timer_.cancel();
}

void Link::close_link() {
  flush_output();
  release_resources();
}

void Link::fail_link(LinkFailureType type, std::string reason) {
  if (!is_open_) {
    return;
  }
  release_resources();
  asio::post(socket_.get_executor(), [self = shared_from_this(), type, reason = std::move(reason)] {
    if (self->context_->owner != nullptr) {
      self->context_->owner->handle_failure(self, type, reason);
    }
  });
}

// The buffers stay until destruction, because a frame handler may be reading them.
void Link::release_resources() {
  is_open_ = false;
  if (tls_ && socket_.is_open()) {
    reset_on_close_if_stalled(socket_.native_handle());
  }
  std::error_code ignored_error;
  socket_.close(ignored_error);
  clear_deadline();
  input_timer_.cancel();
  update_buffered_bytes();
}

}  // namespace tocsin
