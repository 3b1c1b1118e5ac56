// The members of TcpConnection that let the service choose the client's application protocol.
#include "guard/proxy/tcp_connection.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// A reload can change the service's protocols without a restart.
constexpr Duration kChoiceLifetime = std::chrono::seconds(1);
constexpr std::size_t kMaxChoiceCount = 256;

}  // namespace

// The session's own connection to the service asks, so the service sees no additional one. While
// no connection is permitted, the last answer or a guess applies.
std::optional<Bytes> TcpConnection::negotiate_protocol(const tls::ProtocolOffer& offer) {
  const TimePoint current_time = get_current_time();
  auto& choices = group_.protocol_choices;
  const auto choice = choices.find(offer);
  const bool is_current = choice != choices.end() && current_time < choice->second.expiry_time &&
                          choice->second.backend_generation == service_.backend_generation;
  if (backend_.is_in_handshake() || backend_.get_tls() != nullptr) {
    backend_.flush();
    backend_.continue_handshake(get_buffer());
  } else if (backend_.is_open() || (!is_current && choose_first_phase() == Phase::Connecting)) {
    std::ignore = establish_backend();
    phase_ = Phase::Handshake;
    connect_entry_.leave_queue();
    if (backend_.is_open() && backend_.get_tls() == nullptr) return std::nullopt;
  }
  if (backend_.is_in_handshake()) {
    if (backend_.is_readable()) resume_timer_.start();
    return std::nullopt;
  }
  if (const tls::Stream* stream = backend_.get_tls()) {
    if (stream->is_established()) {
      if (choices.size() == kMaxChoiceCount) choices.clear();
      choices[offer] = {stream->get_application_protocol(), service_.backend_generation,
                        current_time + kChoiceLifetime};
      return stream->get_application_protocol();
    }
    backend_.abort();
    if (offer.protocols.size() > 1 && offer.get_preferred_protocol() == tls::kHttp1Protocol &&
        !std::exchange(is_http1_refused_, true)) {
      resume_timer_.start();
      return std::nullopt;
    }
  }
  return choice != choices.end() ? choice->second.protocol : offer.get_preferred_protocol();
}

tls::Stream TcpConnection::start_backend_handshake() {
  const tls::ProtocolOffer* offer = client_.get_pending_offer();
  if (offer == nullptr)
    return tls::Stream::connect(client_.get_tls()->get_client_request(), &group_.tls_tickets);
  if (is_http1_refused_ || offer->get_preferred_protocol() != tls::kHttp1Protocol)
    return tls::Stream::connect_with_offer(*offer);
  return tls::Stream::connect_with_offer({offer->server_name, {Bytes(tls::kHttp1Protocol)}});
}

}  // namespace tocsin
