#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "drill/traffic.h"

namespace tocsin::drill {

struct SessionRequest {
  Endpoint server;
  std::string source_address;  // Empty lets the kernel choose.
  Exchanges exchanges;
  Duration timeout{};  // For the whole session.
};

struct SessionResult {
  std::vector<Bytes> replies;    // Frame payloads, including an incorrect last one.
  std::string error;             // Empty if every exchange got an acceptable reply.
  bool has_wrong_reply = false;  // The error is an incorrect reply, not a missing one.
};

using SessionHandler = std::function<void(const SessionResult&)>;

// Runs the exchanges in order on one new connection, up to the first failure. Calls `handler` once,
// from the event loop.
void start_session(asio::io_context& io_context, SessionRequest request, SessionHandler handler);

}  // namespace tocsin::drill
