#pragma once

#include <vector>

#include "platform/file_descriptor.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// Serves a sandbox's back-end stubs from its init process. The limit on open descriptors bounds the
// number of connections, and a connection is not read while a reply to it is unsent.
class StubServer {
 public:
  // `stubs` must outlive the server.
  [[nodiscard]] static Result<StubServer> create(const std::vector<BackendStub>& stubs);

  void serve_until_readable(int descriptor);
  // Also closes connections that have not been accepted yet.
  void close_connections();
  // Returns what the stubs have received since the last call. Until the next one, a request that
  // contains one of refused_words closes its connection.
  [[nodiscard]] Bytes restart_recording(std::vector<Bytes> refused_words);

  static constexpr std::size_t kMaxRecordedBytes = std::size_t{64} << 10;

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
