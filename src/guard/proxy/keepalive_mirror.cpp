#include "guard/proxy/keepalive_mirror.h"

#include <algorithm>

#include "platform/keepalive.h"

namespace tocsin {
namespace {

using std::chrono::seconds;

constexpr seconds kMinInterval(1);
constexpr seconds kMaxInterval(60);
constexpr int kProbeRatio = 4;
// A probe that is younger than this may still be answered.
constexpr Duration kReplyDelay = std::chrono::milliseconds(500);

}  // namespace

KeepaliveMirror::KeepaliveMirror(ServiceContext& service, const StreamSocket& client,
                                 const StreamSocket& backend, std::function<void()> on_timeout)
    : service_(service),
      client_(client),
      backend_(backend),
      on_timeout_(std::move(on_timeout)),
      timer_(service.resources.loop, [this] { check_connection(); }) {}

void KeepaliveMirror::start_mirroring(const SocketAddress& backend_address) {
  if (!service_.diagnostics_socket.is_valid()) return;
  backend_address_ = backend_address;
  state_ = State::AwaitingKeepalive;
  interval_ = kMinInterval;
  timer_.start(interval_);
}

void KeepaliveMirror::check_connection() {
  if (!client_.is_open() || !backend_.is_open()) return;
  const int diagnostics = service_.diagnostics_socket.get();
  const SocketAddress own_address = get_local_address(backend_.get_descriptor());
  if (state_ == State::ClientSilent &&
      !has_tcp_connection(diagnostics, backend_address_.data(), own_address.data()))
    return on_timeout_();
  if (state_ != State::AwaitingKeepalive) {
    set_client_silent(is_peer_unresponsive(client_.get_descriptor(), interval_ + kReplyDelay));
  } else if (const auto delay =
                 query_keepalive_delay(diagnostics, backend_address_.data(), own_address.data())) {
    state_ = State::ClientAnswers;
    interval_ =
        std::clamp(std::chrono::floor<seconds>(*delay / kProbeRatio), kMinInterval, kMaxInterval);
    set_keepalive_interval(client_.get_descriptor(), interval_);
  } else {
    interval_ = std::min(2 * interval_, kMaxInterval);
  }
  timer_.start(state_ == State::ClientSilent ? kMinInterval : interval_);
}

void KeepaliveMirror::set_client_silent(bool is_silent) {
  if (state_ != (is_silent ? State::ClientAnswers : State::ClientSilent)) return;
  state_ = is_silent ? State::ClientSilent : State::ClientAnswers;
  discard_incoming_segments(backend_.get_descriptor(), is_silent);
}

}  // namespace tocsin
