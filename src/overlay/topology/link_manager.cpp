#include "overlay/topology/link_manager.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// While TCP retransmits. Otherwise the peer's agent is late, and a new connection would add work.
constexpr Duration kLinkTimeout = 10s;
constexpr Duration kSilentPeerTimeout = 1min;
// A restarted peer is not delayed by the back-off, because it dials this host itself.
constexpr Duration kMinRedialDelay = 1s;
constexpr Duration kMaxRedialDelay = 16s;
// A link that ends sooner suggests a loop, such as that of two machines with one key.
constexpr Duration kShortLinkDuration = 3s;
constexpr Duration kMaxShortLinkRedialDelay = 1min;
constexpr std::size_t kRoundPingCount = 2;

LinkState get_link_state(const Peer& peer) {
  return {peer.is_roster_recipient ? std::max(peer.interest, Interest::Link) : peer.interest};
}

bool can_ping(const Peer& peer) {
  return peer.is_ready() && peer.interest != Interest::None && peer.link.ping_time == kNever;
}

}  // namespace

void LinkManager::handle_connected(Peer& peer) {
  if (peer.phase != LinkPhase::Dialing) peer.attempt_time = get_time();
  peer.phase = LinkPhase::Connected;
  peer.failure_count = 0;
  peer.link = {.nonce = 1, .ping_time = get_time()};
  if (peer.account->message_budget.try_take_tokens(get_time(), kConnectionTokenCount)) {
    send_hello(peer, peer.link.nonce);
  } else {
    reject_peer(peer);
  }
}

void LinkManager::handle_disconnected(Peer& peer) {
  if (peer.interest != Interest::None) {
    Account& account = *peer.account;
    const bool is_short_link =
        peer.phase == LinkPhase::Connected ||
        (peer.is_ready() && get_time() - peer.attempt_time < kShortLinkDuration);
    const Duration delay =
        is_short_link
            ? compute_backoff(kMinRedialDelay, account.short_link_count.add_event(get_time()),
                              kMaxShortLinkRedialDelay)
            : compute_backoff(kMinRedialDelay, peer.failure_count++, kMaxRedialDelay);
    account.redial_time = get_time() + delay / 2 + context_.random.draw_duration(delay / 2);
    schedule_run(account.redial_time);
  }
  peer.phase = LinkPhase::Down;
  peer.has_failed = true;
  peer.link = {};
}

void LinkManager::handle_hello(Peer& peer, Hello hello) {
  peer.phase = LinkPhase::Ready;
  peer.link.roster_version = hello.roster_version;
  peer.link.max_alert_version = hello.max_alert_version;
  peer.link.is_extended = hello.is_extended;
  peer.link.services = std::move(hello.services);
  handle_link_state(peer, hello.link_state);
  if (hello.nonce != 0) handle_ping(peer, hello.nonce);
}

void LinkManager::handle_link_state(Peer& peer, const LinkState& state) {
  peer.link.remote_state = state;
  if (state.interest == Interest::None && !peer.is_needed()) schedule_run(50ms);
}

void LinkManager::handle_ping(Peer& peer, std::uint32_t nonce) {
  context_.send_message(
      peer, Pong{nonce, {context_.logs.verified.get_head(), context_.logs.relayed.get_head()}});
}

void LinkManager::handle_pong(Peer& peer, std::uint32_t nonce) {
  if (nonce != peer.link.nonce || peer.link.ping_time == kNever) return;
  peer.link.answered_ping_time = std::exchange(peer.link.ping_time, kNever);
  peer.has_failed = false;
}

void LinkManager::broadcast_hello() {
  for (const auto& peer : context_.peers) {
    if (peer->phase >= LinkPhase::Connected) send_hello(*peer, 0);
  }
}

void LinkManager::reject_peer(Peer& peer) {
  context_.network.disconnect_peer(peer.index);
  handle_disconnected(peer);
}

void LinkManager::set_start_time(TimePoint start_time) {
  start_time_ = start_time;
  schedule_run();
}

void LinkManager::run() {
  if (!await_time(start_time_)) return;
  for (const auto& peer : context_.peers) {
    const Account& account = *peer->account;
    if (peer->phase != LinkPhase::Down) {
      maintain_link(*peer);
    } else if ((peer->is_roster_recipient && !peer->has_failed) ||
               (peer->interest != Interest::None &&
                await_time(std::max(account.redial_time, account.mute_end_time)))) {
      peer->phase = LinkPhase::Dialing;
      peer->attempt_time = get_time();
      ++context_.counters.dial_count;
      context_.network.connect_peer(peer->index);
    }
  }
  context_.peers.remove_unused_peers();
  if (get_time() >= round_time_) {
    round_time_ = get_time() + kRoundInterval;
    ping_next_peers();
  }
  schedule_run(round_time_);
}

void LinkManager::maintain_link(Peer& peer) {
  const bool is_unused = !peer.is_needed() && peer.phase != LinkPhase::Connected &&
                         peer.link.remote_state.interest == Interest::None;
  const Duration stall_duration = peer.get_stall_duration(get_time());
  if (is_unused || stall_duration >= kSilentPeerTimeout ||
      (stall_duration >= kLinkTimeout && context_.network.is_delivery_stalled(peer.index))) {
    return reject_peer(peer);
  }
  if (peer.phase != LinkPhase::Dialing && get_link_state(peer) != peer.link.sent_state) {
    peer.link.sent_state = get_link_state(peer);
    context_.send_message(peer, peer.link.sent_state);
  }
  // Catch-up needs every peer's heads from after the closure.
  if (can_ping(peer) && peer.link.answered_ping_time < context_.lease_close_time) send_ping(peer);
}

void LinkManager::ping_next_peers() {
  std::vector<Peer*> peers = context_.peers.select_peers(can_ping);
  std::ranges::stable_sort(peers, {},
                           [](const Peer* peer) { return peer->link.answered_ping_time; });
  peers.resize(std::min(peers.size(), kRoundPingCount));
  for (Peer* peer : peers) send_ping(*peer);
}

void LinkManager::send_ping(Peer& peer) {
  peer.link.ping_time = get_time();
  context_.send_message(peer, Ping{++peer.link.nonce});
}

void LinkManager::send_hello(Peer& peer, std::uint32_t nonce) {
  peer.link.sent_state = get_link_state(peer);
  context_.send_message(
      peer, Hello{context_.membership->get_version(), context_.list_verifiable_services(),
                  peer.link.sent_state, nonce});
}

}  // namespace tocsin::overlay
