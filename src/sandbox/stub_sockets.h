#pragma once

#include <vector>

#include "platform/file_descriptor.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// The listeners and connections of a replica's back-end stubs. No call blocks. A connection is not
// read while a reply to it is unsent.
class StubSockets {
 public:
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
  // Returns the endpoint of the first stub that was used since the last call, or an empty string.
  // With is_failing, each use closes its connection until the next call.
  [[nodiscard]] std::string restart_recording(bool is_failing);

 private:
  struct StubSocket {
    FileDescriptor socket;
    const BackendStub* stub = nullptr;
    ByteView unsent;
  };

  void serve_connection(StubSocket& connection);

  std::vector<StubSocket> listeners_;
  std::vector<StubSocket> connections_;
  const BackendStub* used_stub_ = nullptr;
  bool is_failing_ = false;
};

}  // namespace tocsin
