#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"

// A client's dialogue with a toy service, as in toys/traffic.py. No I/O.
namespace tocsin::drill {

struct Exchange {
  Bytes request;
  std::optional<Bytes> expected_reply;  // Absent if any reply is acceptable.
  // If not empty, a regular expression: the reply is its first match in the received bytes.
  std::string reply_pattern;
  std::vector<std::size_t> split_offsets;  // The request is sent in segments that end here.
  std::size_t connection_index = 0;  // A change of index closes the connection and opens another.
};
using Exchanges = std::vector<Exchange>;

// A value that the server chooses. In an expected reply, `placeholder` matches as many bytes as it
// has, or with a terminator all bytes before that. In a request it stands for the last match.
struct Variable {
  Bytes placeholder;
  Bytes terminator;
};

enum class Transport : std::uint8_t { Tcp, Tls, Udp };

struct Protocol {
  Transport transport = Transport::Tcp;
  std::vector<Variable> variables;
  // After a TCP request without an expected reply: half-close and read to the end, or read once.
  bool half_closes = false;
  Bytes login_refusal;  // Starts the reply to an unknown token of an earlier connection.

  // `reply` may be incomplete.
  [[nodiscard]] bool is_login_refusal(ByteView reply) const {
    return !login_refusal.empty() &&
           (reply.starts_with(login_refusal) || login_refusal.starts_with(reply));
  }
};

enum class ReplyMatch : std::uint8_t { Incomplete, Expected, Wrong };

// The values that a session's variables have matched so far.
class SessionValues {
 public:
  explicit SessionValues(const std::vector<Variable>& variables) : variables_(&variables) {}

  [[nodiscard]] Bytes fill_request(Bytes request) const;
  // Compares the bytes received so far with `expected`, and stores the values in them.
  [[nodiscard]] ReplyMatch match_reply(ByteView expected, ByteView reply);

 private:
  const std::vector<Variable>* variables_;
  std::map<Bytes, Bytes> values_;
};

}  // namespace tocsin::drill
