#include "transport/link_pool.h"

#include <algorithm>
#include <map>

#include "platform/peer_socket.h"

namespace tocsin {
namespace {

using asio::ip::tcp;

// The pause after accept fails, for example because the process has no descriptor left.
constexpr std::chrono::milliseconds kAcceptRetryInterval{100};

// Returns the oldest handshake of the source address that has the most.
LinkPointer select_handshake_to_evict(const std::vector<LinkPointer>& handshakes) {
  std::map<asio::ip::address, std::size_t> counts_by_address;
  for (const LinkPointer& link : handshakes) {
    ++counts_by_address[link->get_peer().endpoint.address()];
  }
  return *std::max_element(handshakes.begin(), handshakes.end(),
                           [&](const auto& left, const auto& right) {
                             return counts_by_address[left->get_peer().endpoint.address()] <
                                    counts_by_address[right->get_peer().endpoint.address()];
                           });
}

}  // namespace

Endpoint make_peer_endpoint(const asio::ip::address& address, std::uint16_t port) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return {asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()).to_string(), port};
  }
  return {address.to_string(), port};
}

LinkPool::LinkPool(asio::io_context& io_context, std::shared_ptr<LinkContext> context)
    : context_(std::move(context)), io_context_(io_context) {}

LinkPool::~LinkPool() {
  context_->owner = nullptr;
  for (const auto& weak_link : links_) {
    if (const LinkPointer link = weak_link.lock()) {
      link->close_link();
    }
  }
}

Result<> LinkPool::start_listening(const Endpoint& endpoint) {
  tcp::acceptor acceptor(io_context_);
  try {
    const tcp::endpoint local_endpoint(asio::ip::make_address(endpoint.address), endpoint.port);
    for (const Listener& listener : listeners_) {
      if (listener.acceptor.local_endpoint() != local_endpoint) continue;
      listen_endpoint_ = local_endpoint;
      return {};
    }
    acceptor.open(local_endpoint.protocol());
    tune_peer_socket(acceptor.native_handle());
    set_dscp(acceptor.native_handle(), context_->limits.dscp);
    acceptor.bind(local_endpoint);
    acceptor.listen();
    listen_endpoint_ = acceptor.local_endpoint();
  } catch (const std::system_error& error) {
    return make_error("cannot listen for peers on listen=\"{}\": {}", to_string(endpoint),
                      error.code().message());
  }
  accept_connection(listeners_.emplace_back(Listener{std::move(acceptor)}));
  return {};
}

void LinkPool::accept_connection(Listener& listener) {
  listener.acceptor.async_accept(
      [this, &listener, context = context_](const std::error_code& error, tcp::socket socket) {
        if (context->owner == nullptr) {
          return;
        }
        if (!error) {
          add_inbound_link(std::move(socket));
          accept_connection(listener);
          return;
        }
        listener.retry_timer.expires_after(kAcceptRetryInterval);
        listener.retry_timer.async_wait([this, &listener, context](const std::error_code&) {
          if (context->owner != nullptr) {
            accept_connection(listener);
          }
        });
      });
}

void LinkPool::add_inbound_link(tcp::socket socket) {
  std::error_code error;
  const tcp::endpoint endpoint = socket.remote_endpoint(error);
  if (!error) {
    add_link(std::move(socket), TlsRole::Server, {.endpoint = endpoint})->start_session();
    enforce_inbound_limits();
  }
}

LinkPointer LinkPool::create_outbound_link(const Endpoint& endpoint, const PublicKey& key) {
  std::error_code error;
  const tcp::endpoint remote_endpoint(asio::ip::make_address(endpoint.address, error),
                                      endpoint.port);
  LinkPointer link = add_link(tcp::socket(io_context_), TlsRole::Client,
                              {.endpoint = remote_endpoint, .key = key});
  if (error) {
    link->fail_link(LinkFailureType::Protocol,
                    fmt::format("address=\"{}\" is not an IP address", endpoint.address));
  }
  return link;
}

LinkPointer LinkPool::add_link(tcp::socket socket, TlsRole role, LinkPeer peer) {
  auto link = std::make_shared<Link>(context_, std::move(socket), role, std::move(peer));
  link->set_deadline(context_->limits.handshake_timeout, "handshake_timeout");
  std::erase_if(links_, [](const auto& weak_link) { return weak_link.expired(); });
  links_.push_back(link);
  return link;
}

void LinkPool::enforce_inbound_limits() {
  std::vector<LinkPointer> handshakes;
  std::vector<LinkPointer> admitted_links;
  for (const auto& weak_link : links_) {
    if (const LinkPointer link = weak_link.lock(); link && link->is_open() && link->is_inbound()) {
      (link->get_peer().has_hello ? admitted_links : handshakes).push_back(link);
    }
  }
  const TransportLimits& limits = context_->limits;
  if (handshakes.size() > limits.max_inbound_handshake_count) {
    select_handshake_to_evict(handshakes)
        ->fail_link(LinkFailureType::Protocol,
                    fmt::format("exceeded max_inbound_handshake_count={}",
                                limits.max_inbound_handshake_count));
  }
  if (admitted_links.size() > limits.max_inbound_link_count) {
    admitted_links[admitted_links.size() / 2]->fail_link(
        LinkFailureType::Network,
        fmt::format("exceeded max_inbound_link_count={}", limits.max_inbound_link_count));
  }
}

void LinkPool::fail_largest_link() {
  LinkPointer largest_link;
  for (const auto& weak_link : links_) {
    const LinkPointer link = weak_link.lock();
    if (link &&
        (!largest_link || link->get_buffered_bytes() > largest_link->get_buffered_bytes())) {
      largest_link = link;
    }
  }
  if (largest_link) {
    largest_link->fail_link(
        LinkFailureType::Protocol,
        fmt::format("has the largest buffers while all links exceed max_total_buffered_bytes={}",
                    context_->limits.max_total_buffered_bytes));
  }
}

}  // namespace tocsin
