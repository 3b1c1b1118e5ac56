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

bool can_reduce_offer(const tls::ProtocolOffer& offer) {
  return offer.protocols.size() > 1 && offer.get_preferred_protocol() == tls::kHttp1Protocol;
}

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
    const bool can_guess = choice != nullptr || offer.protocols.size() == 1 ||
                           (offer.get_preferred_protocol() == tls::kHttp1Protocol &&
                            offer_step_ != OfferStep::CompleteAgain);
    if (reason != WaitReason::None && (backend_.is_open() || !can_guess))
      return tl::unexpected(reason);
  }
  if (backend_.is_in_handshake() && !backend_.is_finished_withheld()) {
    if (backend_.is_readable()) resume_timer_.start();
    return tl::unexpected(WaitReason::Backend);
  }
  if (const tls::Stream* stream = backend_.get_tls()) {
    const bool has_answered = backend_.is_finished_withheld() || stream->is_established();
    const Bytes protocol = has_answered ? stream->get_application_protocol() : Bytes();
    const bool is_repeated = must_offer_again(offer, protocol);
    if (has_answered && !is_repeated) return record_protocol_choice(offer, protocol);
    if (!close_unused_backend()) return tl::unexpected(WaitReason::Backend);
    if (is_repeated) {
      offer_step_ =
          offer_step_ == OfferStep::Complete ? OfferStep::OnlyHttp1 : OfferStep::CompleteAgain;
      resume_timer_.start();
      return tl::unexpected(WaitReason::Backend);
    }
  }
  return choice != nullptr ? choice->protocol : offer.get_preferred_protocol();
}

// A service without HTTP/1.1 refuses that offer, or chooses no protocol. A service without ALPN
// keeps its first connection. The others' handshakes stay incomplete, so they send no greeting.
bool TcpConnection::must_offer_again(const tls::ProtocolOffer& offer, ByteView answer) const {
  if (offer_step_ == OfferStep::OnlyHttp1) return answer.empty();
  return offer_step_ == OfferStep::Complete && can_reduce_offer(offer) && !answer.empty() &&
         answer != tls::kHttp1Protocol;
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
  return offer_step_ != OfferStep::Complete || choice == nullptr ||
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
  // The previous answer spares the service further connections.
  const auto entry = group_.protocol_choices.find(*offer);
  if (offer_step_ == OfferStep::Complete && can_reduce_offer(*offer) &&
      entry != group_.protocol_choices.end() &&
      entry->second.backend_generation == service_.backend_generation) {
    offer_step_ = entry->second.protocol == tls::kHttp1Protocol ? OfferStep::OnlyHttp1
                                                                : OfferStep::CompleteAgain;
  }
  if (offer_step_ != OfferStep::OnlyHttp1) return tls::Stream::connect_with_offer(*offer);
  return tls::Stream::connect_with_offer(
      {offer->server_name, {Bytes(tls::kHttp1Protocol)}, offer->excludes_tls13, offer->ciphers});
}

}  // namespace tocsin
