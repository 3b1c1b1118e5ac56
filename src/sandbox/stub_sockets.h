#pragma once

#include <vector>

#include "platform/file_descriptor.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// The listeners and connections of a replica's back-end stubs. No call blocks. A connection is not
// read while a reply to it is unsent.
class StubSockets {
 public:
  static constexpr std::size_t kMaxRecordedBytes = std::size_t{64} << 10;

  struct PollInterest {
    int socket;
    bool is_output;
  };

  // `stub` must outlive this object.
  void add_listener(FileDescriptor listener, const BackendStub& stub);
  [[nodiscard]] std::vector<PollInterest> list_poll_interests() const;
  [[nodiscard]] std::size_t count_connections() const { return connections_.size(); }
  void serve_sockets();

  // Also closes connections that have not been accepted yet.
  void close_connections();
  // Returns what the stubs have received since the last call. Until the next one, a request that
  // contains one of refused_words closes its connection.
  [[nodiscard]] Bytes restart_recording(std::vector<Bytes> refused_words);

 private:
  struct StubSocket {
    FileDescriptor socket;
    const BackendStub* stub = nullptr;
    ByteView unsent;
  };

  void serve_connection(StubSocket& connection);

  std::vector<StubSocket> listeners_;
  std::vector<StubSocket> connections_;
  Bytes recorded_requests_;
  std::vector<Bytes> refused_words_;
};

}  // namespace tocsin
