#include "transport/roster_transport.h"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

#include "platform/clock.h"
#include "platform/random.h"

namespace tocsin {
namespace {

void discard_link(LinkPointer& link) {
  if (link) {
    std::exchange(link, nullptr)->close_link();
  }
}

// Where the agent at the other end of `link` accepts connections.
Endpoint get_peer_address(const Link& link) {
  const LinkPeer& peer = link.get_peer();
  return make_peer_endpoint(peer.endpoint.address(),
                            link.is_inbound() ? peer.hello.listen_port : peer.endpoint.port());
}

RosterIdentity identify_roster(const Roster& roster) {
  return {roster.get_version(), load_big_endian<std::uint64_t>(roster.get_digest().as_bytes())};
}

}  // namespace

Result<std::unique_ptr<Transport>> Transport::start(asio::io_context& io_context,
                                                    const Endpoint& listen_endpoint,
                                                    const PrivateKey& host_key,
                                                    std::shared_ptr<const Roster> roster,
                                                    TransportHandlers handlers,
                                                    const TransportLimits& limits) {
  TOCSIN_RETURN_IF_ERROR(roster->get_host_index(host_key.get_public_key()));
  TOCSIN_ASSIGN_OR_RETURN(tls_context, TlsContext::create(host_key));
  TOCSIN_ASSIGN_OR_RETURN(cipher, DatagramCipher::create(host_key, roster));
  auto context = std::make_shared<LinkContext>();
  context->limits = limits;
  context->tls_context = std::move(tls_context);
  auto transport =
      std::make_unique<RosterTransport>(io_context, std::move(context), host_key.get_public_key(),
                                        std::move(roster), std::move(handlers), std::move(cipher));
  TOCSIN_RETURN_IF_ERROR(transport->start_listening(listen_endpoint));
  return transport;
}

RosterTransport::RosterTransport(asio::io_context& io_context, std::shared_ptr<LinkContext> context,
                                 const PublicKey& own_key, std::shared_ptr<const Roster> roster,
                                 TransportHandlers handlers, DatagramCipher cipher)
    : io_context_(io_context),
      context_(std::move(context)),
      own_key_(own_key),
      roster_(std::move(roster)),
      handlers_(std::move(handlers)),
      own_hello_{.incarnation = generate_random_uint64()},
      link_pool_(io_context, context_),
      datagram_port_(std::make_shared<DatagramPort>(
          io_context, std::move(cipher), context_->limits.dscp, handlers_.on_datagram,
          handlers_.on_roster, [this] { report_warning(describe_clone()); })) {
  own_hello_.roster = identify_roster(*roster_);
  datagram_port_->set_introduction_handler(handlers_.on_introduction);
  context_->owner = this;
}

Result<> RosterTransport::start_listening(const Endpoint& endpoint) {
  TOCSIN_RETURN_IF_ERROR(link_pool_.start_listening(endpoint));
  return datagram_port_->start_listening(get_listen_endpoint());
}

void RosterTransport::connect_peer(HostIndex index) {
  Peer& peer = get_or_add_peer(index);
  if (peer.established || peer.dial) {
    return;
  }
  const RosterHost host = roster_->get_host(index);
  peer.dial = link_pool_.create_outbound_link(peer.is_observed_address_preferred
                                                  ? peer.observed_address.value_or(host.address)
                                                  : host.address,
                                              host.public_key);
  if (get_current_time() < peer.dial_backoff_deadline) {
    peer.dial->fail_link(LinkFailureType::Network,
                         "not dialled: the peer has a link to another agent with this host's key");
  } else if (peer.dial->is_open()) {
    peer.dial->start_dial(datagram_port_->get_source_address());
  }
}

void RosterTransport::disconnect_peer(HostIndex index) {
  Peer& peer = get_or_add_peer(index);
  discard_link(peer.established);
  discard_link(peer.dial);
  discard_link(peer.candidate);
  erase_peer_if_unused(peer);
}

bool RosterTransport::send_message(HostIndex index, ByteView message) {
  Link* link = find_established_link(index);
  return link != nullptr && link->send_frame(LinkFrameType::Message, message);
}

std::size_t RosterTransport::get_queued_bytes(HostIndex index) const {
  const Link* link = find_established_link(index);
  return link != nullptr ? link->get_queued_bytes() : 0;
}

bool RosterTransport::is_delivery_stalled(HostIndex index) const {
  const auto entry = peers_.find(get_key(index));
  if (entry == peers_.end()) {
    return false;
  }
  const LinkPointer& link = entry->second.dial ? entry->second.dial : entry->second.established;
  return link && link->is_delivery_stalled();
}

void RosterTransport::send_datagram(HostIndex index, ByteView payload, DatagramSecurity security) {
  const auto entry = peers_.find(get_key(index));
  datagram_port_->send_datagram(
      index, entry == peers_.end() ? std::nullopt : entry->second.observed_address, payload,
      security);
}

void RosterTransport::set_roster(std::shared_ptr<const Roster> roster) {
  roster_ = std::move(roster);
  own_hello_.roster = identify_roster(*roster_);
  datagram_port_->set_roster(roster_);
  for (auto& [key, peer] : std::exchange(peers_, {})) {
    discard_link(peer.dial);
    discard_link(peer.candidate);
    if (const auto index = roster_->find_host(key)) {
      peer.index = *index;
      peer.is_observed_address_preferred = false;
      erase_peer_if_unused(peers_[key] = std::move(peer));
    } else {
      discard_link(peer.established);
    }
  }
}

std::vector<HostIndex> RosterTransport::list_connected_peers() const {
  std::vector<HostIndex> indexes;
  for (const auto& [key, peer] : peers_) {
    if (peer.established) {
      indexes.push_back(peer.index);
    }
  }
  return indexes;
}

Endpoint RosterTransport::get_listen_endpoint() const {
  const auto& endpoint = link_pool_.get_listen_endpoint();
  return make_peer_endpoint(endpoint.address(), endpoint.port());
}

TransportStatus RosterTransport::get_status() const {
  const TimePoint current_time = get_current_time();
  TransportStatus status = context_->counters;
  status.link_count = list_connected_peers().size();
  status.datagrams = datagram_port_->get_counters();
  status.is_key_cloned = is_clone();
  status.recent_warnings = warning_log_.list_recent_warnings(current_time);
  if (std::string warning = describe_clone();
      !warning.empty() && std::ranges::count(status.recent_warnings, warning) == 0)
    status.recent_warnings.push_back(std::move(warning));
  return status;
}

Result<> RosterTransport::verify_peer_key(const Link& link, const PublicKey& key) {
  TOCSIN_ASSIGN_OR_RETURN(index, roster_->get_host_index(key));
  if (link.get_peer().key.value_or(key) != key) {
    return make_error(
        "the address now belongs to an agent with the key of host {}; update the roster",
        roster_->get_host(index).name);
  }
  if (key == own_key_) {
    return make_error("the peer uses this host's own key");
  }
  return {};
}

void RosterTransport::handle_authentication(const LinkPointer& link) {
  if (!link->is_inbound()) {
    send_hello(*link);
  }
}

void RosterTransport::send_hello(Link& link) {
  ++own_hello_.sequence;
  own_hello_.listen_port = link_pool_.get_listen_endpoint().port();
  link.send_frame(LinkFrameType::Hello, encode_link_hello(own_hello_));
}

Result<> RosterTransport::handle_frame(const LinkPointer& link, LinkFrameType type,
                                       ByteView payload) {
  Peer* peer = find_peer(*link);
  const bool is_established = peer != nullptr && peer->established == link;
  const bool is_dial = peer != nullptr && peer->dial == link;
  if (type == LinkFrameType::Message && is_established) {
    handlers_.on_message(peer->index, payload);
  } else if (type == LinkFrameType::Hello && !link->get_peer().has_hello) {
    return handle_hello(link, payload);
  } else if (type == LinkFrameType::Ping && is_established) {
    link->send_frame(LinkFrameType::Pong);
  } else if (type == LinkFrameType::Pong && is_established && link->has_deadline()) {
    link->clear_deadline();
    resolve_cloned_key(*peer);
  } else if (type == LinkFrameType::KeyInUse && (is_established || is_dial)) {
    handle_key_in_use(*peer, *link);
  } else {
    return make_error("frame_type={} is not expected in the link's state", static_cast<int>(type));
  }
  return {};
}

Result<> RosterTransport::handle_hello(const LinkPointer& link, ByteView payload) {
  TOCSIN_ASSIGN_OR_RETURN(hello, decode_link_hello(payload));
  link->get_peer().hello = hello;
  link->get_peer().has_hello = true;
  if (hello.roster.version == own_hello_.roster.version && hello.roster != own_hello_.roster) {
    report_warning(
        fmt::format("{} has another roster with the same roster_version={}; sign and apply one "
                    "with a higher version",
                    describe_link(*link), hello.roster.version));
  }
  if (link->is_inbound()) {
    admit_inbound_link(link);
    link_pool_.enforce_inbound_limits();
  } else if (Peer* peer = find_peer(*link)) {
    peer->dial.reset();
    establish_link(*peer, link);
  }
  return {};
}

void RosterTransport::admit_inbound_link(const LinkPointer& link) {
  if (Peer* peer = find_peer(*link);
      peer != nullptr && peer->established && !replace_established_link(*peer, link)) {
    return;
  }
  const PublicKey key = link->get_peer().key.value();
  const auto index = roster_->find_host(key);
  if (!index) {
    link->close_link();
    return;
  }
  Peer& peer = get_or_add_peer(*index);
  // Simultaneous dials. A dial that has not sent its Hello cannot be admitted, so it can be
  // cancelled. If both have, both sides keep the dial of the lower key.
  if (peer.dial && peer.dial->is_authenticated() && own_key_ < key) {
    discard_link(peer.candidate);
    peer.candidate = link;
    return;
  }
  discard_link(peer.dial);
  send_hello(*link);
  establish_link(peer, link);
}

// Returns true after closing peer.established and reporting it, which invalidates `peer`. Otherwise
// `link` has been closed or made the candidate.
bool RosterTransport::replace_established_link(Peer& peer, const LinkPointer& link) {
  const LinkHello old_hello = peer.established->get_peer().hello;
  const LinkHello new_hello = link->get_peer().hello;
  if (new_hello.incarnation == old_hello.incarnation) {
    if (new_hello.sequence < old_hello.sequence) {
      link->close_link();  // The delayed loser of simultaneous dials.
      return false;
    }
  } else if (get_peer_address(*link) != get_peer_address(*peer.established) ||
             new_hello.incarnation == peer.replaced_incarnation) {
    // The host has moved, or its key is cloned. Only a clone leaves the old link alive.
    discard_link(peer.candidate);
    peer.candidate = link;
    if (!peer.established->has_deadline() && peer.established->send_frame(LinkFrameType::Ping)) {
      peer.established->set_deadline(context_->limits.clone_probe_timeout, "clone_probe_timeout");
    }
    return false;
  } else {
    peer.replaced_incarnation = old_hello.incarnation;
  }
  discard_link(peer.established);
  handlers_.on_disconnected(peer.index, "replaced by a newer connection");
  return true;
}

void RosterTransport::establish_link(Peer& peer, const LinkPointer& link) {
  discard_link(peer.candidate);
  peer.established = link;
  link->clear_deadline();
  const RosterHost host = roster_->get_host(peer.index);
  const Endpoint address = get_peer_address(*link);
  if (address == host.address) {
    peer.observed_address.reset();
  } else if (std::exchange(peer.observed_address, address) != address) {
    report_warning(
        fmt::format("host {} connected from address={}, but the roster lists address={}; accepted "
                    "by its key. If it has moved, update the roster",
                    host.name, to_string(address), to_string(host.address)));
  }
  handlers_.on_connected(peer.index);
}

// The established link has answered a probe. The agent at the roster address wins, or else the one
// that connected first.
void RosterTransport::resolve_cloned_key(Peer& peer) {
  if (!peer.candidate || !peer.candidate->is_open()) {
    return;
  }
  const Endpoint old_address = get_peer_address(*peer.established);
  const Endpoint new_address = get_peer_address(*peer.candidate);
  const bool is_candidate_preferred =
      new_address != old_address && new_address == roster_->get_host(peer.index).address;
  Link& refused_link = is_candidate_preferred ? *peer.established : *peer.candidate;
  refused_link.send_frame(LinkFrameType::KeyInUse);
  refused_link.flush_output();
  refused_link.fail_link(
      LinkFailureType::Protocol,
      fmt::format("cloned key: live agents at {} and {} both use it; refused the one at {}",
                  to_string(old_address), to_string(new_address),
                  to_string(get_peer_address(refused_link))));
}

// A hostile peer can send this too, so it only stops dials to that peer.
void RosterTransport::handle_key_in_use(Peer& peer, Link& link) {
  peer.dial_backoff_deadline = get_current_time() + context_->limits.clone_backoff;
  link.fail_link(LinkFailureType::Network, "the peer reports another agent with this host's key");
}

bool RosterTransport::is_clone() const {
  const auto other = datagram_port_->find_clone(get_current_time());
  return other && (other->has_enrolled_address || !datagram_port_->has_enrolled_address());
}

std::string RosterTransport::describe_clone() const {
  if (!datagram_port_->find_clone(get_current_time())) return {};
  return fmt::format(
      "cloned key: another live agent uses this host's key{}. On the clone, delete the key file, "
      "run `tocsin key generate` and enrol the new key",
      is_clone() ? "" : ", and only this one has the roster's address");
}

void RosterTransport::handle_failure(const LinkPointer& link, LinkFailureType type,
                                     const std::string& reason) {
  if (type == LinkFailureType::Protocol) {
    ++context_->counters.protocol_error_count;
    report_warning(fmt::format("closed the connection with {}: {}", describe_link(*link), reason));
  }
  Peer* peer = find_peer(*link);
  if (peer != nullptr && link == peer->candidate) {
    peer->candidate.reset();
  }
  if (peer == nullptr || (link != peer->established && link != peer->dial)) {
    return;
  }
  if (link == peer->dial) {
    peer->is_observed_address_preferred =
        peer->observed_address && !peer->is_observed_address_preferred;
  }
  peer->established.reset();
  peer->dial.reset();
  const LinkPointer candidate = std::exchange(peer->candidate, nullptr);
  const HostIndex index = peer->index;
  erase_peer_if_unused(*peer);
  handlers_.on_disconnected(index, reason);
  if (candidate && candidate->is_open()) {
    admit_inbound_link(candidate);
  }
}

PublicKey RosterTransport::get_key(HostIndex index) const {
  return PublicKey::from_bytes(roster_->get_public_key_bytes(index)).value();
}

RosterTransport::Peer* RosterTransport::find_peer(const Link& link) {
  const auto& key = link.get_peer().key;
  const auto entry = key ? peers_.find(*key) : peers_.end();
  return entry != peers_.end() ? &entry->second : nullptr;
}

Link* RosterTransport::find_established_link(HostIndex index) const {
  const auto entry = peers_.find(get_key(index));
  return entry != peers_.end() ? entry->second.established.get() : nullptr;
}

RosterTransport::Peer& RosterTransport::get_or_add_peer(HostIndex index) {
  Peer& peer = peers_[get_key(index)];
  peer.index = index;
  return peer;
}

void RosterTransport::erase_peer_if_unused(const Peer& peer) {
  if (!peer.established && !peer.dial && !peer.candidate && !peer.observed_address &&
      peer.dial_backoff_deadline <= get_current_time()) {
    peers_.erase(get_key(peer.index));
  }
}

// Omits an inbound link's source port, so that repeated warnings are equal.
std::string RosterTransport::describe_link(const Link& link) const {
  const auto& key = link.get_peer().key;
  const auto index = key ? roster_->find_host(*key) : std::nullopt;
  const std::string address = get_peer_address(link).address;
  return index ? fmt::format("host {} at {}", roster_->get_host(*index).name, address) : address;
}

void RosterTransport::report_warning(const std::string& warning) {
  if (warning_log_.add_warning(warning, get_current_time()) && handlers_.on_warning) {
    asio::post(io_context_, [this, context = context_, warning] {
      if (context->owner != nullptr) {
        handlers_.on_warning(warning);
      }
    });
  }
}

}  // namespace tocsin
