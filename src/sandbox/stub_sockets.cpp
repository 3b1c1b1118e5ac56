#include "sandbox/stub_sockets.h"

#include <utility>

#include "platform/available_data.h"

namespace tocsin {

void StubSockets::add_listener(FileDescriptor listener, const BackendStub& stub) {
  listeners_.push_back({std::move(listener), &stub});
}

std::vector<StubSockets::PollInterest> StubSockets::list_poll_interests() const {
  std::vector<PollInterest> interests;
  for (const auto* sockets : {&listeners_, &connections_}) {
    for (const StubSocket& entry : *sockets)
      interests.push_back({entry.socket.get(), !entry.unsent.empty()});
  }
  return interests;
}

void StubSockets::serve_connection(StubSocket& connection) {
  if (connection.unsent.empty()) {
    const AvailableData request = receive_available(connection.socket.get(), Protocol::Tcp);
    if (request.data.empty() && request.is_end_of_stream) return connection.socket.reset();
    if (request.data.empty()) return;
    if (used_stub_ == nullptr) used_stub_ = connection.stub;
    if (is_failing_) return connection.socket.reset();
    connection.unsent = connection.stub->reply;
  }
  const auto sent_bytes = send_available(connection.socket.get(), connection.unsent);
  if (!sent_bytes) return connection.socket.reset();
  connection.unsent.remove_prefix(*sent_bytes);
}

void StubSockets::serve_sockets() {
  for (const StubSocket& listener : listeners_) {
    FileDescriptor socket = accept_pending_connection(listener.socket.get());
    if (!socket.is_valid()) continue;
    if (used_stub_ == nullptr) used_stub_ = listener.stub;
    if (is_failing_) continue;
    connections_.push_back({std::move(socket), listener.stub, listener.stub->greeting});
  }
  for (StubSocket& connection : connections_) serve_connection(connection);
  std::erase_if(connections_, [](const StubSocket& entry) { return !entry.socket.is_valid(); });
}

std::string StubSockets::restart_recording(bool is_failing) {
  is_failing_ = is_failing;
  const BackendStub* const stub = std::exchange(used_stub_, nullptr);
  return stub == nullptr ? "" : to_string(stub->endpoint);
}

void StubSockets::close_connections() {
  is_failing_ = false;
  connections_.clear();
  for (const StubSocket& listener : listeners_) {
    while (accept_pending_connection(listener.socket.get()).is_valid()) {
    }
  }
}

}  // namespace tocsin
