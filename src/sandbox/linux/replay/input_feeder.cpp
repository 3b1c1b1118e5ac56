#include "sandbox/linux/replay/input_feeder.h"

#include <algorithm>
#include <set>

#include "platform/linux/network/replica_network.h"
#include "sandbox/linux/replay/socket_lookup.h"
#include "sandbox/replay_conditions.h"

namespace tocsin {

InputFeeder::InputFeeder(const ReplayDescriptors& sockets, const ReplicaSpec& spec, Endpoint server,
                         const ReplayScript& script, bool half_close, bool is_client_remote)
    : sockets_(sockets),
      spec_(spec),
      server_(std::move(server)),
      binder_(script, spec.settings.login, spec.settings.authentication_prefix),
      ends_with_half_close_(half_close),
      is_client_remote_(is_client_remote),
      replies_(std::max<std::size_t>(get_script().messages.size(), 1)) {}

// The init process may still hold a socket, so closing it would not end its connection.
InputFeeder::~InputFeeder() {
  for (const FileDescriptor& socket : extra_sockets_) std::ignore = disconnect_socket(socket.get());
}

Result<> InputFeeder::start_first_step() {
  if (get_script().messages.empty()) {
    TOCSIN_RETURN_IF_ERROR(open_connection({}));
    if (spec_.protocol == Protocol::Tcp) connections_.front().send_message({});
    is_half_close_due_ = ends_with_half_close_ && spec_.protocol == Protocol::Tcp;
  }
  std::ignore = start_next_step();
  TOCSIN_RETURN_IF_ERROR(status_);
  if (connections_.front().is_reset()) {
    return make_error("the replica refused a connection to endpoint={}", to_string(server_));
  }
  return {};
}

// An error for an absent listener would make the check inconclusive, and so spare a forger.
PrivateListener InputFeeder::get_listener(const MessageRoute& route) const {
  const std::vector<PrivateListener> listeners = list_replica_listeners(spec_);
  return listeners.at(route.listener_index < listeners.size() ? route.listener_index : 0);
}

Endpoint InputFeeder::find_server(const MessageRoute& route) const {
  const PrivateListener listener = get_listener(route);
  return find_socket_endpoint(sockets_.diagnostics.get(), listener.protocol,
                              {server_.address, listener.port}, route.socket_index);
}

bool InputFeeder::lacks_socket() const {
  std::set<std::size_t> connection_indices;
  return std::ranges::any_of(get_script().layout.routes, [&](const MessageRoute& route) {
    return route.socket_index != 0 && connection_indices.insert(route.connection_index).second &&
           find_server(route).address == server_.address;
  });
}

Result<> InputFeeder::open_connection(const MessageRoute& route) {
  std::size_t listener_index = route.listener_index;
  const std::size_t listener_count = spec_.settings.extra_listeners.size() + 1;
  if (is_reply_port(listener_index, listener_count) && !connections_.empty()) {
    if (std::optional<ReplayConnection> connection = connections_.back().follow_reply_port()) {
      connections_.push_back(std::move(*connection));
      last_message_indices_.push_back(0);
      return {};
    }
  }
  if (listener_index >= listener_count) listener_index = 0;
  const PrivateListener listener = get_listener(route);
  const Endpoint server = find_server(route);
  const bool is_tcp = listener.protocol == Protocol::Tcp;
  const Bytes preamble = is_client_remote_ ? spec_.settings.remote_preamble.value_or("")
                                           : spec_.settings.connection_preamble;
  int socket = sockets_.client.get();
  const bool opens_reply_port =
      std::ranges::any_of(get_script().layout.routes, [&](const MessageRoute& route) {
        return route.connection_index == connections_.size() + 1 &&
               is_reply_port(route.listener_index, listener_count);
      });
  // A connected UDP socket would drop the replies that the service sends through its first socket.
  const bool tracks_reply_port = !is_tcp && (opens_reply_port || server.address != server_.address);
  if (!connections_.empty() || listener_index != 0 || server != server_ || is_client_remote_ ||
      tracks_reply_port) {
    // An unused connection would occupy a service that serves one client at a time.
    if (connections_.empty() && spec_.protocol == Protocol::Tcp)
      std::ignore = disconnect_socket(socket);
    TOCSIN_ASSIGN_OR_RETURN(
        sockets,
        request_client_sockets(sockets_.init_channel, sockets_.init_process_id, listener.protocol));
    socket = extra_sockets_.emplace_back(std::move(sockets.front())).get();
    // A PROXY header names the client, and then the peer is the guard.
    if (is_client_remote_ && preamble.empty())
      TOCSIN_RETURN_IF_ERROR(bind_to_ipv4(socket, {kRemoteClientAddress, 0}));
    if (!tracks_reply_port) TOCSIN_RETURN_IF_ERROR(connect_to_ipv4(socket, server));
  }
  connections_.emplace_back(sockets_, socket, server, listener,
                            is_tcp || listener_index == 0 ? preamble : "", route.tls);
  if (tracks_reply_port) connections_.back().track_reply_port();
  last_message_indices_.push_back(0);
  return {};
}

bool InputFeeder::has_withheld_flight() const {
  return std::ranges::any_of(connections_, &ReplayConnection::has_withheld_flight);
}

bool InputFeeder::has_next_step() const {
  if (has_withheld_flight()) return true;
  const ReplayScript& script = get_script();
  const std::size_t last_index =
      script.layout.routes.empty() ? 0 : script.layout.routes.back().connection_index;
  if (last_index < connections_.size() && connections_[last_index].is_reset()) return false;
  return sent_message_count_ < script.messages.size() || is_half_close_due_;
}

bool InputFeeder::start_next_step() {
  if (!has_next_step()) return false;
  if (has_withheld_flight()) {
    for (ReplayConnection& connection : connections_) {
      if (connection.has_withheld_flight()) connection.send_withheld_flight();
    }
    return true;
  }
  if (std::exchange(is_half_close_due_, false)) {
    connections_[current_index_].end_output();
    return true;
  }
  is_step_answered_ = false;
  const std::size_t message_index = sent_message_count_++;
  const MessageRoute route = get_script().layout.get_route(message_index);
  current_index_ = route.connection_index;
  const bool is_first = current_index_ == connections_.size();
  if (is_first) status_ = open_connection(route);
  if (!status_) return false;
  ReplayConnection& connection = connections_.at(current_index_);
  last_message_indices_[current_index_] = message_index;
  connection.send_message(binder_.prepare_message(message_index, replies_));
  const bool is_last = sent_message_count_ == get_script().messages.size();
  is_half_close_due_ = connection.get_protocol() == Protocol::Tcp &&
                       (is_last ? ends_with_half_close_ : route.closes_connection);
  return true;
}

bool InputFeeder::transfer_data() {
  bool has_moved_data = false;
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Bytes reply;
    has_moved_data |= connections_[index].transfer_data(reply);
    is_step_answered_ |= index == current_index_ && !reply.empty();
    reply.resize(std::min(reply.size(), kMaxSessionBytes - reply_bytes_));
    reply_bytes_ += reply.size();
    replies_[last_message_indices_[index]] += reply;
  }
  return has_moved_data;
}

std::optional<InputFeeder::DeliveryState> InputFeeder::read_delivery_state() {
  std::uint64_t total_unread_bytes = 0;
  for (ReplayConnection& connection : connections_) {
    const auto unread_bytes = connection.count_unread_bytes();
    if (!unread_bytes) return std::nullopt;
    total_unread_bytes += *unread_bytes;
  }
  if (total_unread_bytes > 0) return {{InputProgress::Unread, total_unread_bytes}};
  const bool is_answered = has_withheld_flight() || (is_step_answered_ && has_next_step());
  return {{is_answered ? InputProgress::Answered : InputProgress::Unanswered}};
}

}  // namespace tocsin
