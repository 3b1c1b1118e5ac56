#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "drill/session.h"

namespace tocsin::drill {

struct ClientOptions {
  const Protocol& protocol;  // Must outlive the client.
  Endpoint server;
  std::string source_address;  // Empty lets the kernel choose.
  Duration timeout{};          // For a whole session.
};

struct SessionResult {
  std::vector<Bytes> replies;          // Including an incorrect last one.
  std::vector<TimePoint> reply_times;  // Of the acceptable replies.
  std::string error;                   // Empty if every exchange got an acceptable reply.
  bool has_wrong_reply = false;        // The error is an incorrect reply, not a missing one.
  bool has_reused_login = false;       // That reply refuses a token from an earlier connection.
  bool has_reconnected = false;        // The server had closed the idle connection.
};

using SessionHandler = std::function<void(const SessionResult&)>;

// Runs sessions one after another. The connection stays open between them, unless one fails; on an
// open connection, a first exchange without a request (a greeting) is skipped. A running session
// keeps its client alive.
class Client {
 public:
  [[nodiscard]] static std::shared_ptr<Client> create(asio::io_context& io_context,
                                                      ClientOptions options);
  virtual ~Client() = default;

  // Runs the exchanges in order, up to the first failure, and calls `handler` once, from the event
  // loop. A datagram without an expected reply is only sent. Requires at least one exchange.
  virtual void start_session(std::shared_ptr<const Exchanges> exchanges,
                             SessionHandler handler) = 0;
};

// Makes all later sessions offer only these colon-separated groups. Returns false if one is
// unknown.
[[nodiscard]] bool set_tls_group(const std::string& name);

}  // namespace tocsin::drill
