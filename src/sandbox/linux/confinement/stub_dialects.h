#pragma once

#include <optional>
#include <string_view>

#include "common/bytes.h"

// The replies of automatic stubs. A stub recognises its protocol by the service's first bytes, and
// holds no data. No I/O.
namespace tocsin {

// What every host name resolves to. It is reserved for documentation, so no access rule trusts it.
inline constexpr std::string_view kStubHostAddress = "192.0.2.1";

// Returns std::nullopt unless `datagram` is a DNS query with one question.
[[nodiscard]] std::optional<Bytes> answer_dns_query(ByteView datagram);

// One stream connection. HTTP/1 gets one empty "200 OK". D-Bus accepts the login and the calls that
// register a client, and fails every other call. Any other input is discarded.
class StubDialogue {
 public:
  // Returns the bytes to send. It buffers at most kMaxBufferedBytes.
  [[nodiscard]] Bytes receive_data(ByteView data);
  [[nodiscard]] bool has_ended() const { return state_ == State::Ended; }
  // Whether a service that waits for this stub waits for ever.
  [[nodiscard]] bool is_silent() const { return state_ != State::BusMessages && !has_ended(); }

 private:
  enum class State : std::uint8_t { Undecided, BusLogin, BusMessages, Discarding, Ended };
  static constexpr std::size_t kMaxBufferedBytes = std::size_t{32} << 10;

  // Each consumes one unit of buffer_, or returns std::nullopt if that is incomplete.
  [[nodiscard]] std::optional<Bytes> answer_first_bytes();
  [[nodiscard]] std::optional<Bytes> answer_bus_command();
  [[nodiscard]] std::optional<Bytes> answer_bus_message();

  State state_ = State::Undecided;
  Bytes buffer_;
};

}  // namespace tocsin
