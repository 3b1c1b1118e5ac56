#pragma once

#include <list>
#include <memory>
#include <vector>

#include "transport/link.h"

namespace tocsin {

// Creates links, by accepting and by dialling, and enforces the limits on their number and memory.
// It knows nothing about peers' identities. Destruction closes every link. Not thread-safe.
class LinkPool {
 public:
  LinkPool(asio::io_context& io_context, std::shared_ptr<LinkContext> context);
  ~LinkPool();
  LinkPool(const LinkPool&) = delete;
  LinkPool& operator=(const LinkPool&) = delete;

  // Earlier endpoints stay open.
  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint);
  // Returns a link with a handshake deadline. The caller starts or fails it.
  [[nodiscard]] LinkPointer create_outbound_link(const Endpoint& endpoint, const PublicKey& key);
  // Fails one link for each limit on inbound links that is exceeded.
  void enforce_inbound_limits();
  // Fails the link that buffers the most bytes.
  void fail_largest_link();

  [[nodiscard]] const asio::ip::tcp::endpoint& get_listen_endpoint() const {
    return listen_endpoint_;
  }

 private:
  struct Listener {
    asio::ip::tcp::acceptor acceptor;
    asio::steady_timer retry_timer{acceptor.get_executor()};
  };

  void accept_connection(Listener& listener);
  void add_inbound_link(asio::ip::tcp::socket socket);
  LinkPointer add_link(asio::ip::tcp::socket socket, TlsRole role, LinkPeer peer);

  std::shared_ptr<LinkContext> context_;
  asio::io_context& io_context_;
  std::list<Listener> listeners_;
  asio::ip::tcp::endpoint listen_endpoint_;
  std::vector<std::weak_ptr<Link>> links_;  // Oldest first. A link's handlers keep it alive.
};

// Converts an IPv4-mapped IPv6 address to IPv4.
[[nodiscard]] Endpoint make_peer_endpoint(const asio::ip::address& address, std::uint16_t port);

}  // namespace tocsin
