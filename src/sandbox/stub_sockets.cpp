#include "sandbox/stub_sockets.h"

#include <functional>
#include <utility>

#include "platform/available_data.h"
#include "sandbox/replay_conditions.h"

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
    recorded_requests_.append(request.data, 0, kMaxRecordedBytes - recorded_requests_.size());
    if (std::ranges::any_of(refused_words_,
                            std::bind_front(contains_ignoring_case, ByteView(request.data))))
      return connection.socket.reset();
    if (!request.data.empty()) connection.unsent = connection.stub->reply;
  }
  const auto sent_bytes = send_available(connection.socket.get(), connection.unsent);
  if (!sent_bytes) return connection.socket.reset();
  connection.unsent.remove_prefix(*sent_bytes);
}

void StubSockets::serve_sockets() {
  for (const StubSocket& listener : listeners_) {
    FileDescriptor socket = accept_pending_connection(listener.socket.get());
    if (!socket.is_valid()) continue;
    connections_.push_back({std::move(socket), listener.stub, listener.stub->greeting});
  }
  for (StubSocket& connection : connections_) serve_connection(connection);
  std::erase_if(connections_, [](const StubSocket& entry) { return !entry.socket.is_valid(); });
}

Bytes StubSockets::restart_recording(std::vector<Bytes> refused_words) {
  refused_words_ = std::move(refused_words);
  return std::exchange(recorded_requests_, {});
}

void StubSockets::close_connections() {
  refused_words_.clear();
  connections_.clear();
  for (const StubSocket& listener : listeners_) {
    while (accept_pending_connection(listener.socket.get()).is_valid()) {
    }
  }
}

}  // namespace tocsin
