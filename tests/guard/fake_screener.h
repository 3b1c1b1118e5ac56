#pragma once

#include <functional>
#include <map>

#include "common/session.h"
#include "platform/message_channel.h"
#include "screening/screening.pb.h"

namespace tocsin {

// One request to a fake screener.
struct ReplicaRun {
  Session messages;  // All input of the session's connection, earlier requests included.
  std::size_t history_bytes = 0;  // The part of it that is not screened.
  Bytes other_input;              // Of the request's other connections.
  bool is_shared = false;
  bool is_fresh = false;
  bool has_end_of_input = false;
  // Does nothing once the screener has been destroyed.
  std::function<void(screening_wire::Result)> send_result;

  // Whether the screened input completes `text`.
  [[nodiscard]] bool completes_text(ByteView text) const;
};

// Speaks the protocol of tocsin-screener, and leaves each result to the test.
class FakeScreener {
 public:
  FakeScreener(asio::io_context& io_context, FileDescriptor socket,
               std::function<void(ReplicaRun)> on_run);

 private:
  void handle_request(const screening_wire::Request& request);

  std::function<void(ReplicaRun)> on_run_;
  std::shared_ptr<MessageChannel> channel_;
  std::map<std::uint64_t, Session> sessions_;
};

}  // namespace tocsin
