#include "transport/datagram_port.h"

#include <asio/post.hpp>
#include <cassert>

#include "platform/clock.h"
#include "platform/peer_socket.h"
#include "transport/link_pool.h"
#include "transport/source_address.h"

namespace tocsin {
namespace {

constexpr char kPlainType = 1;
constexpr char kSealedType = 2;
constexpr char kIntroductionType = 3;
constexpr char kInvitationType = 4;
constexpr char kCloneMessageType = 5;
// The type byte is not authenticated. No other sealed payload starts with 0xff.
constexpr ByteView kInvitationPayload = "\xff invitation";
constexpr Duration kAddressCheckInterval = std::chrono::seconds(5);
constexpr int kMaxBatchSize = 64;
constexpr Duration kUnlistedSourceRetention = std::chrono::minutes(3);
constexpr int kSocketBufferBytes = 1 << 20;  // The kernel may grant less.

std::optional<asio::ip::udp::endpoint> parse_socket_address(const Endpoint& endpoint) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(endpoint.address, error);
  if (error) return std::nullopt;
  return asio::ip::udp::endpoint(address, endpoint.port);
}

}  // namespace

DatagramPort::DatagramPort(asio::io_context& io_context, DatagramCipher cipher, std::uint8_t dscp,
                           DatagramHandler handler, std::function<void(Bytes)> on_roster,
                           std::function<void()> on_clone)
    : io_context_(io_context),
      cipher_(std::move(cipher)),
      on_clone_(std::move(on_clone)),
      dscp_(dscp),
      handler_(std::move(handler)) {
  RosterTransfer::Handlers handlers{
      .send_to_host =
          [this](HostIndex peer, ByteView message) {
            if (seal_introduction(cipher_.get_roster().get_public_key_bytes(peer), message))
              send_output_to_host(peer, std::nullopt);
          },
      .send_to_address =
          [this](ByteView key, const SocketAddress& address, ByteView message) {
            if (seal_introduction(key, message)) send_output(address);
          },
      .on_roster = std::move(on_roster)};
  roster_transfer_ = std::make_shared<RosterTransfer>(io_context, std::move(handlers));
  apply_roster();
}

Result<> DatagramPort::start_listening(const Endpoint& endpoint) {
  const SocketAddress address(asio::ip::make_address(endpoint.address), endpoint.port);
  if (const std::error_code error = open_socket(address)) {
    return make_error("cannot listen for peers' UDP datagrams on listen=\"{}\": {}",
                      to_string(endpoint), error.message());
  }
  listen_address_ = address;
  check_enrolled_address();
  return {};
}

void DatagramPort::set_roster(std::shared_ptr<const Roster> roster) {
  unlisted_sources_.clear();
  cipher_.set_roster(std::move(roster));
  apply_roster();
  check_enrolled_address();
}

void DatagramPort::apply_roster() {
  roster_transfer_->set_roster(cipher_.share_roster(), cipher_.find_self());
  roaming_budget_.reset();
  clone_broker_.reset();
  if (const auto self = cipher_.find_self()) {
    roaming_budget_.emplace(cipher_.get_roster(), *self);
    clone_broker_.emplace(cipher_.get_roster(), *self);
  }
}

void DatagramPort::check_enrolled_address() {
  const auto self = cipher_.find_self();
  const auto enrolled =
      self ? parse_socket_address(cipher_.get_roster().get_host(*self).address) : std::nullopt;
  source_override_.reset();
  if (enrolled && listen_address_.address().is_unspecified() &&
      is_active_local_address(enrolled->address())) {
    source_override_ = enrolled->address();
  }
  has_enrolled_address_ = enrolled == SocketAddress(get_source_address(), listen_address_.port());
  if (!enrolled || *enrolled == listen_address_) return;

  if (!has_enrolled_address_)
    send_clone_message(clone_probe_.make_probe(false, get_current_time()), *enrolled);
  address_timer_.expires_after(kAddressCheckInterval);
  address_timer_.async_wait([weak_self = weak_from_this()](const std::error_code& error) {
    if (const auto port = weak_self.lock(); port && !error) port->check_enrolled_address();
  });
}

void DatagramPort::send_datagram(HostIndex peer, const std::optional<Endpoint>& observed_address,
                                 ByteView payload, DatagramSecurity security) {
  assert(!payload.empty() && payload.size() <= kMaxDatagramBytes);
  output_.assign(1, security == DatagramSecurity::Plain ? kPlainType : kSealedType);
  if (security == DatagramSecurity::Plain) {
    output_.append(payload);
  } else if (!cipher_.seal_payload(peer, payload, output_)) {
    return;
  }
  send_output_to_host(peer, observed_address);
}

void DatagramPort::send_introduction(const PublicKey& key, const Endpoint& destination,
                                     ByteView payload) {
  const std::optional<SocketAddress> address = parse_socket_address(destination);
  if (address && seal_introduction(key.get_bytes(), payload)) send_output(*address);
}

bool DatagramPort::seal_introduction(ByteView key, ByteView message) {
  output_.assign(1, kIntroductionType);
  return cipher_.seal_introduction(key, message, output_);
}

void DatagramPort::send_output_to_host(HostIndex peer,
                                       const std::optional<Endpoint>& observed_address) {
  if (const auto listed = parse_socket_address(cipher_.get_roster().get_host(peer).address))
    send_output(*listed);
  const std::optional<SocketAddress> destination =
      observed_address ? parse_socket_address(*observed_address) : std::nullopt;
  if (destination) send_output_to_unlisted(peer, *destination);
  const auto unlisted = unlisted_sources_.find(peer);
  if (unlisted == unlisted_sources_.end()) return;
  if (unlisted->second.expiry_time <= get_current_time()) {
    unlisted_sources_.erase(unlisted);
  } else if (unlisted->second.address != destination) {
    send_output_to_unlisted(peer, unlisted->second.address);
  }
}

void DatagramPort::send_output_to_unlisted(HostIndex peer, const SocketAddress& destination) {
  if (roaming_budget_ && roaming_budget_->try_send_bytes(peer, destination.address(),
                                                         output_.size(), get_current_time())) {
    send_output(destination);
  }
}

void DatagramPort::send_output(const SocketAddress& destination) {
  if (get_socket(destination) == nullptr && open_socket({destination.protocol(), 0})) return;
  Socket& socket = *get_socket(destination);
  // The address may have been removed since its last check.
  if (source_override_ && source_override_->is_v4() == destination.address().is_v4() &&
      send_datagram_from(socket, *source_override_, destination, output_)) {
    counters_.sent_bytes += output_.size();
    return;
  }
  std::error_code error;
  counters_.sent_bytes += socket.send_to(asio::buffer(output_), destination, 0, error);
}

DatagramPort::Socket*& DatagramPort::get_socket(const SocketAddress& address) {
  return address.address().is_v4() ? ipv4_socket_ : ipv6_socket_;
}

std::error_code DatagramPort::open_socket(const SocketAddress& local_address) {
  std::error_code error;
  std::error_code ignored_error;
  for (Socket& socket : sockets_) {
    if (socket.local_endpoint(ignored_error) != local_address) continue;
    get_socket(local_address) = &socket;
    return {};
  }
  Socket& socket = sockets_.emplace_back(io_context_);
  socket.open(local_address.protocol(), error);
  if (!error) socket.non_blocking(true, error);
  if (!error) socket.bind(local_address, error);
  if (error) {
    sockets_.pop_back();
    return error;
  }
  get_socket(local_address) = &socket;
  socket.set_option(asio::socket_base::receive_buffer_size(kSocketBufferBytes), ignored_error);
  socket.set_option(asio::socket_base::send_buffer_size(kSocketBufferBytes), ignored_error);
  set_dscp(socket.native_handle(), dscp_);
  receive_next_datagram(socket);
  return {};
}

void DatagramPort::receive_next_datagram(Socket& socket) {
  socket.async_wait(Socket::wait_read,
                    [weak_self = weak_from_this(), &socket](const std::error_code& /*error*/) {
                      if (const auto self = weak_self.lock())
                        self->receive_pending_datagrams(socket);
                    });
}

void DatagramPort::receive_pending_datagrams(Socket& socket) {
  std::array<char, 2048> buffer;
  for (int count = 0; count < kMaxBatchSize; ++count) {
    SocketAddress source;
    std::error_code error;
    const std::size_t size = socket.receive_from(asio::buffer(buffer), source, 0, error);
    if (error == asio::error::would_block) return receive_next_datagram(socket);
    // Windows reports an ICMP error for an earlier datagram here.
    if (error) continue;
    counters_.received_bytes += size;
    if (!dispatch_datagram({buffer.data(), size}, source)) ++counters_.rejected_count;
  }
  asio::post(socket.get_executor(), [weak_self = weak_from_this(), &socket] {
    if (const auto self = weak_self.lock()) self->receive_pending_datagrams(socket);
  });
}

bool DatagramPort::dispatch_datagram(ByteView datagram, const SocketAddress& source) {
  if (datagram.size() < 2) return false;
  const ByteView body = datagram.substr(1);
  if (datagram[0] == kIntroductionType) return dispatch_introduction(body, source);
  if (datagram[0] == kCloneMessageType) return dispatch_clone_message(body, source);
  if (!handler_) return false;
  if (datagram[0] == kPlainType && body.size() <= kMaxDatagramBytes) {
    handler_(std::nullopt, body);
    return true;
  }
  const bool is_invitation = datagram[0] == kInvitationType;
  const auto sender =
      datagram[0] == kSealedType || is_invitation ? cipher_.find_sender(body) : std::nullopt;
  if (!sender) return false;
  const TimePoint current_time = get_current_time();
  const Endpoint listed_address = cipher_.get_roster().get_host(*sender).address;
  // Formatting is much slower than parsing, and only an IPv4-mapped source needs it.
  const bool is_listed = parse_socket_address(listed_address) == source ||
                         make_peer_endpoint(source.address(), source.port()) == listed_address;
  const bool has_key = cipher_.has_shared_key(*sender) ||
                       (is_listed ? listed_source_budget_.try_take_tokens(current_time)
                                  : other_source_budget_.try_take_tokens(current_time));
  if (!has_key || !cipher_.open_datagram(*sender, body, payload_) ||
      payload_.size() > kMaxDatagramBytes) {
    return false;
  }
  if (is_invitation) {
    if (payload_ != kInvitationPayload) return false;
    send_clone_message(clone_probe_.make_probe(has_enrolled_address_, current_time), source);
    return true;
  }
  if (clone_broker_) {
    const std::uint64_t stream_id = DatagramCipher::get_stream_id(body);
    if (const auto other = clone_broker_->record_sender(*sender, stream_id, source, current_time))
      invite_clones(*sender, *other, source);
  }
  if (is_listed) {
    unlisted_sources_.erase(*sender);
  } else {
    unlisted_sources_[*sender] = {source, current_time + kUnlistedSourceRetention};
    if (roaming_budget_) roaming_budget_->record_received_bytes(*sender, datagram.size());
  }
  handler_(sender, payload_);
  return true;
}

bool DatagramPort::dispatch_introduction(ByteView body, const SocketAddress& source) {
  const std::optional<ByteView> key = cipher_.find_introduced_key(body);
  if (!key ||
      !(cipher_.has_cached_key(*key) || other_source_budget_.try_take_tokens(get_current_time())) ||
      !cipher_.open_introduction(body, payload_)) {
    return false;
  }
  if (static_cast<std::uint8_t>(payload_.front()) < kFirstUserIntroductionType)
    return roster_transfer_->handle_message(*key, source, payload_);
  if (!introduction_handler_) return false;
  introduction_handler_(PublicKey::from_bytes(*key).value(),
                        make_peer_endpoint(source.address(), source.port()), payload_);
  return true;
}

bool DatagramPort::dispatch_clone_message(ByteView body, const SocketAddress& source) {
  if (body.size() != CloneProbe::kMessageBytes) return false;
  const TimePoint current_time = get_current_time();
  if (const auto peer = cipher_.find_sender(body)) {
    const auto destination =
        clone_broker_ ? clone_broker_->route_message(*peer, source, current_time) : std::nullopt;
    if (destination) send_clone_message(body, *destination);
    return destination.has_value();
  }
  const bool had_clone = find_clone(current_time).has_value();
  const auto outcome = clone_probe_.handle_message(body, has_enrolled_address_, current_time);
  if (!outcome.reply.empty()) send_clone_message(outcome.reply, source);
  if (outcome.is_proof && !had_clone) {
    cipher_.restart_stream();
    if (on_clone_) on_clone_();
  }
  return outcome.is_authentic;
}

void DatagramPort::invite_clones(HostIndex peer, const SocketAddress& first,
                                 const SocketAddress& second) {
  output_.assign(1, kInvitationType);
  if (!cipher_.seal_payload(peer, kInvitationPayload, output_)) return;
  send_output(first);
  send_output(second);
}

void DatagramPort::send_clone_message(ByteView message, const SocketAddress& destination) {
  output_.assign(1, kCloneMessageType).append(message);
  send_output(destination);
}

}  // namespace tocsin
