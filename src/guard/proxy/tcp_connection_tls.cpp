// The members of TcpConnection that let the service choose the client's application protocol.
#include "guard/proxy/tcp_connection.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// A reload can change the service's protocols without a restart.
constexpr Duration kChoiceLifetime = std::chrono::seconds(1);
constexpr std::size_t kMaxChoiceCount = 256;
// For a service that ignores the end of its input.
constexpr Duration kUnusedCloseTimeout = std::chrono::seconds(1);

}  // namespace

void TcpConnection::continue_negotiation(const tls::ProtocolOffer& offer) {
  tl::expected<Bytes, WaitReason> protocol = negotiate_protocol(offer);
  set_wait_reason(protocol ? WaitReason::None : protocol.error());
  // hold_timeout limits the wait for the service.
  if (!protocol) return idle_timer_.cancel();
  connect_entry_.leave_queue();
  client_.select_protocol(std::move(*protocol));
  if (backend_.is_open()) idle_action_ = IdleAction::CloseUnusedBackend;
  idle_timer_.start(backend_.is_open() ? kUnusedBackendTimeout : kHandshakeTimeout);
  resume_timer_.start();
}

// The session's own connection to the service asks. While no connection is permitted, the last
// answer applies, or else a guess that is unlikely to be wrong.
tl::expected<Bytes, TcpConnection::WaitReason> TcpConnection::negotiate_protocol(
    const tls::ProtocolOffer& offer) {
  const auto entry = group_.protocol_choices.find(offer);
  const ProtocolChoice* choice = entry == group_.protocol_choices.end() ? nullptr : &entry->second;
  if (backend_.is_in_handshake() || backend_.get_tls() != nullptr) {
    backend_.flush();
    backend_.continue_handshake(get_buffer());
  } else if (backend_.is_open() || must_ask_service(choice)) {
    const WaitReason reason = establish_backend();
    phase_ = Phase::Handshake;
    const bool can_guess =
        choice != nullptr || offer.protocols.size() == 1 ||
        (offer.get_preferred_protocol() == tls::kHttp1Protocol && !is_http1_refused_);
    if (reason != WaitReason::None && (backend_.is_open() || !can_guess))
      return tl::unexpected(reason);
  }
  // The client is not at fault if the reduced offer fails, so that handshake is completed.
  if (is_offer_reduced_ && backend_.is_finished_withheld() &&
      backend_.get_tls()->get_application_protocol().empty())
    backend_.release_finished();
  if (backend_.is_finished_withheld())
    return record_protocol_choice(offer, backend_.get_tls()->get_application_protocol());
  if (backend_.is_in_handshake()) {
    if (backend_.is_readable()) resume_timer_.start();
    return tl::unexpected(WaitReason::Backend);
  }
  if (const tls::Stream* stream = backend_.get_tls()) {
    // A service without HTTP/1.1 refuses the handshake, or completes it without a protocol.
    const bool must_offer_rest = is_offer_reduced_ && stream->get_application_protocol().empty();
    if (stream->is_established() && !must_offer_rest)
      return record_protocol_choice(offer, stream->get_application_protocol());
    if (!close_unused_backend()) return tl::unexpected(WaitReason::Backend);
    if (is_offer_reduced_) {
      is_http1_refused_ = true;
      resume_timer_.start();
      return tl::unexpected(WaitReason::Backend);
    }
  }
  return choice != nullptr ? choice->protocol : offer.get_preferred_protocol();
}

// After a complete handshake, a reset would raise SIGPIPE in a service that sends a greeting or
// close_notify. So its output is read to the end.
bool TcpConnection::close_unused_backend() {
  if (!backend_.is_finished_withheld() &&
      (backend_.is_in_handshake() || backend_.get_tls() == nullptr ||
       !backend_.get_tls()->is_established())) {
    backend_.abort();
    return true;
  }
  const TimePoint current_time = get_current_time();
  if (!backend_.has_output_ended()) close_deadline_ = current_time + kUnusedCloseTimeout;
  backend_.flush();
  backend_.end_output();
  if (backend_.is_finished_withheld()) {
    backend_.discard_ciphertext(get_buffer());
  } else {
    std::ignore = backend_.receive(get_buffer());
  }
  if (!backend_.has_input_ended() && current_time < close_deadline_) {
    resume_timer_.start(backend_.is_readable() ? Duration() : close_deadline_ - current_time);
    return false;
  }
  backend_.close();
  return true;
}

// During an attack an old answer spares the service the connections of blocked sessions.
bool TcpConnection::must_ask_service(const ProtocolChoice* choice) const {
  return is_http1_refused_ || choice == nullptr ||
         choice->backend_generation != service_.backend_generation ||
         (get_current_time() >= choice->expiry_time && choose_first_phase() == Phase::Connecting);
}

Bytes TcpConnection::record_protocol_choice(const tls::ProtocolOffer& offer, Bytes protocol) {
  if (group_.protocol_choices.size() == kMaxChoiceCount) group_.protocol_choices.clear();
  group_.protocol_choices[offer] = {protocol, service_.backend_generation,
                                    get_current_time() + kChoiceLifetime};
  return protocol;
}

tls::Stream TcpConnection::start_backend_handshake() {
  const tls::ProtocolOffer* offer = client_.get_pending_offer();
  if (offer == nullptr)
    return tls::Stream::connect(client_.get_tls()->get_client_request(), &group_.tls_tickets);
  // A service that chooses no protocol at all would otherwise get two connections each time.
  const auto entry = group_.protocol_choices.find(*offer);
  is_http1_refused_ |= entry != group_.protocol_choices.end() &&
                       entry->second.backend_generation == service_.backend_generation &&
                       entry->second.protocol.empty();
  is_offer_reduced_ = !is_http1_refused_ && offer->protocols.size() > 1 &&
                      offer->get_preferred_protocol() == tls::kHttp1Protocol;
  if (!is_offer_reduced_) return tls::Stream::connect_with_offer(*offer);
  return tls::Stream::connect_with_offer(
      {offer->server_name, {Bytes(tls::kHttp1Protocol)}, offer->excludes_tls13, offer->ciphers});
}

}  // namespace tocsin
