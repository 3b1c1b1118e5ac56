#include "platform/message_channel.h"

#include <array>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <deque>

#include "platform/async_local_socket.h"
#include "platform/descriptor_transfer.h"

namespace tocsin {

class MessageChannel::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& io_context, FileDescriptor socket, Handlers handlers,
             std::size_t max_message_bytes)
      : socket_(make_async_local_socket(io_context, std::move(socket))),
        handlers_(std::move(handlers)),
        max_message_bytes_(max_message_bytes) {}

  void start_read() {
    socket_.async_read_some(
        asio::buffer(read_buffer_),
        [self = shared_from_this()](std::error_code error, std::size_t length) {
          if (error) return self->report_close({"channel read failed: " + error.message()});
          self->deliver_messages(length);
        });
  }

  void send_message(ByteView payload, std::shared_ptr<const FileDescriptor> descriptor) {
    if (!socket_.is_open() || is_send_disabled_) return;
    append_framed_message(queued_output_, payload);
    if (descriptor) unsent_descriptors_.push_back(std::move(descriptor));
    if (get_queued_bytes() > kMaxQueuedBytes) {
      is_send_disabled_ = true;
      asio::post(socket_.get_executor(), [self = shared_from_this()] {
        self->report_close(
            {fmt::format("unsent data exceeds max_queued_bytes={}", kMaxQueuedBytes)});
      });
    } else if (active_output_.empty()) {
      write_output();
    }
  }

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return queued_output_.size() + active_output_.size() - sent_offset_;
  }

  void close() {
    std::error_code ignored_error;
    socket_.close(ignored_error);
  }

 private:
  void deliver_messages(std::size_t read_length) {
    input_.append(read_buffer_.data(), read_length);
    ByteView remaining = input_;
    while (socket_.is_open()) {
      const auto message = take_framed_message(remaining, max_message_bytes_);
      if (!message) return report_close(message.error());
      if (!*message) {
        // Swapping releases the capacity that a large message needed.
        if (remaining.size() < input_.size()) Bytes(remaining).swap(input_);
        return start_read();
      }
      handlers_.on_message(**message);
    }
  }

  // Writes at once, so that a message that fits into the socket needs no completion handler.
  void write_output() {
    while (get_queued_bytes() > 0) {
      if (active_output_.empty()) active_output_.swap(queued_output_);
      const SocketResult<std::size_t> length = send_next_bytes();
      if (!length && length.error() == SocketError::WouldBlock) return wait_until_writable();
      if (!length) {
        // The reader reports the close, once it has delivered all input.
        is_send_disabled_ = true;
        return shut_down_output(socket_.native_handle());
      }
      sent_offset_ += *length;
      if (sent_offset_ < active_output_.size()) continue;
      Bytes().swap(active_output_);
      sent_offset_ = 0;
    }
  }

  // Each descriptor goes with the next unsent byte, and so before the end of its message.
  SocketResult<std::size_t> send_next_bytes() {
    const ByteView unsent = ByteView(active_output_).substr(sent_offset_);
    if (unsent_descriptors_.empty()) return send_some(socket_.native_handle(), unsent);
    const std::array descriptors{unsent_descriptors_.front()->get()};
    const SocketResult<std::size_t> length =
        send_some_with_descriptors(socket_.native_handle(), unsent.substr(0, 1), descriptors);
    if (length) unsent_descriptors_.pop_front();
    return length;
  }

  void wait_until_writable() {
    socket_.async_wait(asio::socket_base::wait_write,
                       [self = shared_from_this()](std::error_code /*error*/) {
                         if (self->socket_.is_open()) self->write_output();
                       });
  }

  void report_close(const Error& reason) {
    if (!socket_.is_open()) return;
    close();
    handlers_.on_close(reason);
  }

  AsyncLocalSocket socket_;
  Handlers handlers_;
  std::size_t max_message_bytes_;
  std::array<char, 16384> read_buffer_{};
  Bytes input_;
  Bytes active_output_;
  std::size_t sent_offset_ = 0;  // Into active_output_.
  Bytes queued_output_;
  std::deque<std::shared_ptr<const FileDescriptor>> unsent_descriptors_;
  bool is_send_disabled_ = false;
};

MessageChannel::MessageChannel(asio::io_context& io_context, FileDescriptor socket,
                               Handlers handlers, std::size_t max_message_bytes)
    : connection_(std::make_shared<Connection>(io_context, std::move(socket), std::move(handlers),
                                               max_message_bytes)) {
  connection_->start_read();
}

MessageChannel::~MessageChannel() { connection_->close(); }

void MessageChannel::send_message(ByteView payload,
                                  std::shared_ptr<const FileDescriptor> descriptor) {
  connection_->send_message(payload, std::move(descriptor));
}

std::size_t MessageChannel::get_queued_bytes() const { return connection_->get_queued_bytes(); }

}  // namespace tocsin
