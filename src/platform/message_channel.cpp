#include "platform/message_channel.h"

#include <array>
#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>

namespace tocsin {

class MessageChannel::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& io_context, FileDescriptor socket, Handlers handlers,
             std::size_t max_message_bytes)
      : socket_(io_context, asio::local::stream_protocol(), socket.release()),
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

  void send_message(ByteView payload) {
    if (!socket_.is_open() || is_send_disabled_) return;
    append_framed_message(queued_output_, payload);
    if (get_queued_bytes() > kMaxQueuedBytes) {
      is_send_disabled_ = true;
      asio::post(socket_.get_executor(), [self = shared_from_this()] {
        self->report_close(
            {fmt::format("unsent data exceeds max_queued_bytes={}", kMaxQueuedBytes)});
      });
    } else if (active_output_.empty()) {
      start_write();
    }
  }

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return queued_output_.size() + active_output_.size();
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

  void start_write() {
    active_output_.swap(queued_output_);
    asio::async_write(socket_, asio::buffer(active_output_),
                      [self = shared_from_this()](std::error_code error, std::size_t /*length*/) {
                        Bytes().swap(self->active_output_);
                        // After a write error the reader reports the close, once it has delivered
                        // all input.
                        if (error) self->is_send_disabled_ = true;
                        if (!error && !self->queued_output_.empty()) self->start_write();
                      });
  }

  void report_close(const Error& reason) {
    if (!socket_.is_open()) return;
    close();
    handlers_.on_close(reason);
  }

  asio::local::stream_protocol::socket socket_;
  Handlers handlers_;
  std::size_t max_message_bytes_;
  std::array<char, 16384> read_buffer_{};
  Bytes input_;
  Bytes active_output_;
  Bytes queued_output_;
  bool is_send_disabled_ = false;
};

MessageChannel::MessageChannel(asio::io_context& io_context, FileDescriptor socket,
                               Handlers handlers, std::size_t max_message_bytes)
    : connection_(std::make_shared<Connection>(io_context, std::move(socket), std::move(handlers),
                                               max_message_bytes)) {
  connection_->start_read();
}

MessageChannel::~MessageChannel() { connection_->close(); }

void MessageChannel::send_message(ByteView payload) { connection_->send_message(payload); }

std::size_t MessageChannel::get_queued_bytes() const { return connection_->get_queued_bytes(); }

}  // namespace tocsin
