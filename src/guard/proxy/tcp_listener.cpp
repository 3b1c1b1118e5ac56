#include <list>

#include "guard/proxy/listener.h"
#include "guard/proxy/tcp_connection.h"
#include "guard/screening/admission_queue.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kAcceptPause = std::chrono::milliseconds(10);

class TcpListener final : public Listener {
 public:
  TcpListener(ServiceContext& service, std::size_t listener_index)
      : service_(service),
        listener_index_(listener_index),
        watch_(service.resources.loop, [this](EventLoop::Readiness) { accept_clients(); }),
        pause_timer_(service.resources.loop, [this] { watch_.set_enabled(true); }),
        admission_queue_(service) {}
  ~TcpListener() override { service_.capacity.remove_connections(this, connections_.size()); }

  Result<> open_socket(FileDescriptor socket) override {
    return watch_.open(std::move(socket), EventLoop::Trigger::WhileReadable);
  }

  void close_socket() override {
    pause_timer_.cancel();
    watch_.close();
  }

  void set_listener_index(std::size_t listener_index) override {
    listener_index_ = listener_index;
    for (TcpConnection& connection : connections_) connection.set_listener_index(listener_index);
  }

 private:
  class QueuedConnection final : public AdmissionQueue::Connection {
   public:
    QueuedConnection(TcpListener& listener, FileDescriptor client, const SocketAddress& peer)
        : listener_(listener), client_(std::move(client)), peer_(peer) {}

    void start_connection(std::uint64_t admission_id) override {
      listener_.start_connection(std::move(client_), peer_, admission_id);
    }

   private:
    TcpListener& listener_;
    FileDescriptor client_;
    SocketAddress peer_;
  };

  // An accept that finds nothing costs about as much as one that succeeds. So a quiet loop accepts
  // once, and a busy one gives new clients a share that matches the others'.
  void accept_clients() {
    for (std::size_t count = service_.resources.loop.get_ready_count(); count > 0; --count) {
      if (!service_.capacity.can_accept_connection(this)) return pause_accepting();
      SocketAddress peer;
      SocketResult<FileDescriptor> client = accept_client(watch_.get_descriptor(), &peer);
      if (!client && client.error() == SocketError::OutOfResources) return pause_accepting();
      if (!client) return;
      add_connection(std::move(*client), peer);
    }
  }

  // Clients wait in the listen backlog meanwhile.
  void pause_accepting() {
    ++service_.counters.accept_pause_count;
    watch_.set_enabled(false);
    pause_timer_.start(kAcceptPause);
  }

  void add_connection(FileDescriptor client, const SocketAddress& peer) {
    enable_reset_on_close(client.get());
    if (!contains_address(service_.settings.trusted_proxies, peer.address()) &&
        !service_.is_client_allowed(peer.address())) {
      ++service_.counters.denied_count;
      return;
    }
    if (!service_.screening.must_limit_connections(peer.address(), get_current_time()))
      return start_connection(std::move(client), peer, 0);
    admission_queue_.add_connection(
        peer.address(), std::make_unique<QueuedConnection>(*this, std::move(client), peer));
  }

  void start_connection(FileDescriptor client, const SocketAddress& peer,
                        std::uint64_t admission_id) {
    const auto connection =
        connections_.emplace(connections_.end(), service_, listener_index_, group_, peer);
    service_.capacity.add_connection(this);
    const auto erase_connection = [this, connection, admission_id] {
      admission_queue_.end_connection(admission_id);
      service_.capacity.remove_connections(this, 1);
      connections_.erase(connection);
    };
    if (!connection->start(std::move(client), erase_connection)) erase_connection();
  }

  ServiceContext& service_;
  std::size_t listener_index_;
  EventLoop::Watch watch_;
  EventLoop::Timer pause_timer_;
  AdmissionQueue admission_queue_;
  TcpConnectionGroup group_;
  std::list<TcpConnection> connections_;
};

}  // namespace

std::unique_ptr<Listener> make_tcp_listener(ServiceContext& service, std::size_t listener_index) {
  return std::make_unique<TcpListener>(service, listener_index);
}

}  // namespace tocsin
