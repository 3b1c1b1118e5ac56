#pragma once

#include <functional>
#include <memory>

#include "common/bytes.h"
#include "platform/file_descriptor.h"
#include "platform/message_framing.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

// Exchanges framed messages with another local process, in order and without blocking.
// Not thread-safe. Handlers run from the event loop only, never inside send_message, and never
// after destruction; a handler may destroy the channel. Destruction discards unsent data.
class MessageChannel {
 public:
  struct Handlers {
    std::function<void(ByteView payload)> on_message;   // payload is valid during the call.
    std::function<void(const Error& reason)> on_close;  // Called at most once.
  };

  // The channel closes when unsent data exceeds this, because the other process is not reading.
  static constexpr std::size_t kMaxQueuedBytes = 2 * kMaxLocalMessageBytes;

  MessageChannel(asio::io_context& io_context, FileDescriptor socket, Handlers handlers,
                 std::size_t max_message_bytes = kMaxLocalMessageBytes);
  MessageChannel(const MessageChannel&) = delete;
  MessageChannel& operator=(const MessageChannel&) = delete;
  ~MessageChannel();

  // Descriptors arrive in order, each before the last byte of its message.
  void send_message(ByteView payload, std::shared_ptr<const FileDescriptor> descriptor = nullptr);
  [[nodiscard]] std::size_t get_queued_bytes() const;

 private:
  class Connection;
  std::shared_ptr<Connection> connection_;
};

}  // namespace tocsin
