#include "sandbox/linux/confinement/stub_server.h"

#include <functional>
#include <set>
#include <utility>

#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/replay_conditions.h"

namespace tocsin {

Result<StubServer> StubServer::create(const std::vector<BackendStub>& stubs) {
  StubServer server;
  std::set<std::string> added_addresses;
  for (const BackendStub& stub : stubs) {
    if (!is_loopback(stub.endpoint) && added_addresses.insert(stub.endpoint.address).second) {
      TOCSIN_RETURN_IF_ERROR(add_loopback_address(stub.endpoint.address, added_addresses.size()));
    }
    TOCSIN_ASSIGN_OR_RETURN(listener, listen_on_ipv4(stub.endpoint));
    server.listeners_.push_back({std::move(listener), &stub});
  }
  return server;
}

void StubServer::serve_connection(StubSocket& connection) {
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

void StubServer::serve_until_readable(int descriptor) {
  while (true) {
    std::vector<pollfd> entries = {{descriptor, POLLIN, 0}};
    for (const auto* sockets : {&listeners_, &connections_}) {
      for (const StubSocket& entry : *sockets) {
        const short events = entry.unsent.empty() ? POLLIN : POLLOUT;
        entries.push_back({entry.socket.get(), events, 0});
      }
    }
    poll_descriptors(entries, Duration::max());
    if (entries.front().revents != 0) return;
    for (const StubSocket& listener : listeners_) {
      FileDescriptor socket = accept_pending_connection(listener.socket.get());
      if (!socket.is_valid()) continue;
      connections_.push_back({std::move(socket), listener.stub, listener.stub->greeting});
    }
    for (StubSocket& connection : connections_) serve_connection(connection);
    std::erase_if(connections_, [](const StubSocket& entry) { return !entry.socket.is_valid(); });
  }
}

Bytes StubServer::restart_recording(std::vector<Bytes> refused_words) {
  refused_words_ = std::move(refused_words);
  return std::exchange(recorded_requests_, {});
}

void StubServer::close_connections() {
  refused_words_.clear();
  connections_.clear();
  for (const StubSocket& listener : listeners_) {
    while (accept_pending_connection(listener.socket.get()).is_valid()) {
    }
  }
}

}  // namespace tocsin
