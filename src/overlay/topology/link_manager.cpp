#include "overlay/topology/link_manager.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLinkTimeout = 10s;
// For a peer whose kernel acknowledges what its agent does not answer.
constexpr Duration kSilentPeerTimeout = 1min;
constexpr Duration kShortLinkDuration = 3s;
// After a partition TCP may back off for many seconds, so a closed host replaces stalled links.
constexpr Duration kProbeStallDuration = 1800ms;
constexpr Duration kStalledDialDuration = 250ms;
constexpr Duration kPathCheckDelay = kSlowReplyDuration + 50ms;
constexpr std::size_t kPathCheckPingCount = 3;
constexpr Duration kWanSendInterval = 2ms;
constexpr Duration kClosureReportDuration = 500ms;

void reset_link(Peer& peer) {
  peer.phase = LinkPhase::Down;
  peer.has_failed = true;
  peer.is_probe_dial = false;
  peer.link = {};
}

}  // namespace

void LinkManager::handle_connected(Peer& peer) {
  if (peer.phase == LinkPhase::Dialing) {
    pacer_.handle_handshake(peer);
  } else {
    peer.attempt_time = get_time();
  }
  peer.phase = LinkPhase::Connected;
  peer.is_redial_deferred = false;
  peer.link = {.nonce = 1, .ping_time = get_time()};
  auto& budget = peer.account->message_budget;
  if (budget.try_take_tokens(get_time(), kConnectionTokenCount)) {
    send_hello(peer, peer.link.nonce);
    if (std::exchange(peer.is_probe_dial, false)) redial_failed_peers(peer);
  } else {
    reject_peer(peer);
  }
}

void LinkManager::handle_disconnected(Peer& peer) {
  // The backoff ends reconnection loops, such as that of two machines with one key. A restarted
  // peer is not delayed, because it dials this host itself.
  const bool is_short_link =
      peer.phase == LinkPhase::Connected ||
      (peer.is_ready() && get_time() - peer.attempt_time < kShortLinkDuration);
  if (is_short_link && peer.is_needed()) {
    Account& account = *peer.account;
    account.redial_time =
        get_time() + compute_backoff(100ms, account.short_link_count.add_event(get_time()), 1min);
  }
  reset_link(peer);
}

void LinkManager::handle_hello(Peer& peer, Hello hello) {
  peer.phase = LinkPhase::Ready;
  peer.link.roster_version = hello.roster_version;
  peer.link.services = std::move(hello.services);
  handle_link_state(peer, hello.link_state);
  if (hello.nonce != 0) handle_ping(peer, hello.nonce);
}

void LinkManager::handle_link_state(Peer& peer, const LinkState& state) {
  peer.link.remote_state = state;
  if (state.interest == Interest::None && !peer.is_needed()) schedule_run(50ms);
}

void LinkManager::handle_ping(Peer& peer, std::uint32_t nonce) {
  peer.link.sent_pong_time = get_time();
  context_.send_message(peer,
                        Pong{nonce,
                             {context_.logs.verified.get_head(), context_.logs.relayed.get_head()},
                             make_quorum_report(peer)});
}

void LinkManager::handle_pong(Peer& peer, std::uint32_t nonce) {
  Link& link = peer.link;
  if (nonce != link.nonce || link.ping_time == kNever || link.is_ping_deferred) return;
  link.evidence_time = std::exchange(link.ping_time, kNever);
  link.min_round_trip = std::min(link.min_round_trip, get_time() - link.evidence_time);
  peer.has_failed = false;
  pacer_.handle_pong(peer);
  update_link_state(peer);
}

void LinkManager::send_ping(Peer& peer) {
  if (!peer.is_ready() || peer.link.ping_time != kNever) return;
  transmit_ping(peer);
}

void LinkManager::ping_peers(std::size_t max_count, const PeerPredicate& is_eligible) {
  std::vector<Peer*> peers = context_.peers.select_peers([&](const Peer& peer) {
    return peer.is_ready() && peer.link.ping_time == kNever && is_eligible(peer);
  });
  std::ranges::sort(
      peers, {}, [](const Peer* peer) { return std::pair(peer->link.evidence_time, peer->index); });
  peers.resize(std::min(peers.size(), max_count));
  for (Peer* peer : peers) transmit_ping(*peer);
}

void LinkManager::transmit_ping(Peer& peer) {
  peer.link.ping_time = get_time();
  peer.link.is_ping_deferred = !await_send_slot(peer);
  if (peer.link.is_ping_deferred) return;
  context_.send_message(peer, Ping{++peer.link.nonce, make_quorum_report(peer)});
}

std::optional<QuorumReport> LinkManager::make_quorum_report(const Peer& peer) const {
  const Duration quorum_age = get_time() - context_.shared_quorum_time;
  if (quorum_age >= kLeaseDuration || peer.link.sent_pong_time == kNever) return std::nullopt;
  return QuorumReport{std::chrono::ceil<QuorumReport::Age>(quorum_age),
                      std::chrono::floor<QuorumReport::Age>(get_time() - peer.link.sent_pong_time)};
}

bool LinkManager::await_send_slot(const Peer& peer) {
  if (!peer.is_remote) return true;
  // A backlog keeps its schedule, so a late timer does not lower the rate.
  if (!has_wan_backlog_) next_wan_send_time_ = std::max(next_wan_send_time_, get_time());
  if (!await_time(next_wan_send_time_)) {
    has_wan_backlog_ = true;
    return false;
  }
  next_wan_send_time_ += kWanSendInterval;
  return true;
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
  if (await_time(path_check_time_)) check_wan_path();
  std::optional<bool> is_wan_failing;
  for (const auto& peer : context_.peers) {
    if (peer->phase != LinkPhase::Down) {
      maintain_link(*peer);
    } else if (peer->is_needed() && peer->is_redial_deferred) {
      if (await_send_slot(*peer)) dial_peer(*peer);
    } else if (peer->is_needed() && !peer->has_failed) {
      // While the WAN is failing, new remote peers are left to probe dials.
      if (!is_wan_failing) is_wan_failing = pacer_.are_most_remote_peers_unresponsive();
      if (peer->is_queried || !peer->is_remote || !*is_wan_failing) dial_new_peer(*peer);
    }
  }
  has_wan_backlog_ &= get_due_time() <= next_wan_send_time_;
  context_.peers.remove_unused_peers();
  // An open host probes when the lease round runs this function, so it needs no timer.
  const Duration interval = pacer_.get_probe_interval();
  if (get_time() >= last_probe_dial_time_ + interval) send_probe_dial();
  if (!context_.is_lease_open) schedule_run(last_probe_dial_time_ + interval);
}

// A pong now tells the DialPacer that no new partition explains the stalled dials of a burst.
void LinkManager::check_wan_path() {
  path_check_time_ = kNever;
  if (context_.is_lease_open) return;
  ping_peers(kPathCheckPingCount,
             [](const Peer& peer) { return peer.is_remote && peer.is_open(); });
}

void LinkManager::dial_new_peer(Peer& peer) {
  if (!peer.is_queried) {
    if (peer.is_remote && pacer_.has_met_congestion() &&
        (pacer_.is_wan_congested() ||
         !await_time(last_first_dial_time_ + pacer_.get_wan_probe_interval())))
      return;
    if (!await_time(first_dial_budget_.get_available_time()) || !await_send_slot(peer)) return;
    first_dial_budget_.take_tokens(get_time());
    last_first_dial_time_ = get_time();
  }
  dial_peer(peer);
}

void LinkManager::maintain_link(Peer& peer) {
  const bool is_unused = !peer.is_needed() && peer.phase != LinkPhase::Connected &&
                         peer.link.remote_state.interest == Interest::None;
  const bool has_timed_out = is_path_stalled(peer, kLinkTimeout) ||
                             peer.get_stall_duration(get_time()) >= kSilentPeerTimeout;
  if (is_unused || has_timed_out) {
    discard_link(peer);
  } else if (peer.link.is_ping_deferred) {
    transmit_ping(peer);
  } else if (peer.phase != LinkPhase::Dialing) {
    update_link_state(peer);
  }
}

// A link that may be cut gets no update, and remote peers are told only of a new closure: after a
// heal, the WAN is needed for reopening.
void LinkManager::update_link_state(Peer& peer) {
  LinkState state = get_link_state(peer);
  if (peer.is_remote) {
    if (peer.link.ping_time != kNever) return;
    state.is_closed &= peer.link.sent_state.is_closed ||
                       get_time() - context_.lease_close_time < kClosureReportDuration;
  }
  if (state == peer.link.sent_state || !await_send_slot(peer)) return;
  peer.link.sent_state = state;
  context_.send_message(peer, state);
}

void LinkManager::handle_redial_hint(const Peer& peer) {
  if (peer.is_remote || context_.is_lease_open || pacer_.has_met_congestion() ||
      !try_send_redial_hints()) {
    return;
  }
  last_wan_probe_time_ = kDistantPast;
  send_probe_dial();
  // A false hint can use up this budget, after which the probe has to succeed first.
  if (hinted_burst_budget_.try_take_tokens(get_time())) start_dial_burst(Scope::Fleet);
}

bool LinkManager::try_send_redial_hints() {
  if (!hint_budget_.try_take_tokens(get_time())) return false;
  for (const auto& peer : context_.peers) {
    if (!peer->is_remote && peer->is_flooding() && !peer->is_open())
      context_.send_message(*peer, RedialHint{});
  }
  return true;
}

void LinkManager::send_probe_dial() {
  last_probe_dial_time_ = get_time();
  const bool prefers_remote = last_wan_probe_time_ == kDistantPast;
  const auto get_rank = [&](const Peer& peer) {
    return std::tuple(prefers_remote && !peer.is_remote, peer.attempt_time == kDistantPast,
                      peer.phase == LinkPhase::Dialing, peer.attempt_time);
  };
  const bool allows_remote = pacer_.allows_wan_probe(last_wan_probe_time_);
  Peer* selected = nullptr;
  for (const auto& peer : context_.peers) {
    if ((allows_remote || !peer->is_remote) &&
        (selected == nullptr || get_rank(*peer) < get_rank(*selected)) &&
        can_redial(*peer, kProbeStallDuration)) {
      selected = peer.get();
    }
  }
  if (selected == nullptr) return;
  if (selected->is_remote) last_wan_probe_time_ = get_time();
  const bool was_tried = selected->attempt_time != kDistantPast;
  dial_peer(*selected);
  // A new peer may always have been reachable. One that accepts connections and then stalls or
  // closes them proves nothing either.
  selected->is_probe_dial =
      was_tried && selected->account->short_link_count.get_count(get_time()) == 0;
}

void LinkManager::redial_failed_peers(const Peer& probed_peer) {
  if (context_.is_lease_open) return;
  const bool is_allowed = probed_peer.is_remote ? pacer_.try_start_wan_burst(probed_peer)
                                                : site_burst_budget_.try_take_tokens(get_time());
  if (!is_allowed) return;
  if (probed_peer.is_remote) {
    try_send_redial_hints();
  } else {
    // The WAN may have returned together with the site.
    last_probe_dial_time_ = last_wan_probe_time_ = kDistantPast;
  }
  start_dial_burst(probed_peer.is_remote ? Scope::Fleet : Scope::Site);
}

void LinkManager::start_dial_burst(Scope scope) {
  pacer_.handle_dial_burst(scope == Scope::Fleet);
  if (scope == Scope::Fleet) path_check_time_ = get_time() + kPathCheckDelay;
  for (const auto& peer : context_.peers) {
    const bool is_dialing = peer->phase == LinkPhase::Dialing;
    if ((scope == Scope::Fleet || !peer->is_remote) &&
        can_redial(*peer, is_dialing ? kStalledDialDuration : kSlowReplyDuration)) {
      discard_link(*peer);
      peer->is_redial_deferred = true;
    }
  }
  schedule_run();
}

bool LinkManager::can_redial(Peer& peer, Duration min_stall_duration) {
  if (peer.interest == Interest::None) return false;
  if (peer.phase == LinkPhase::Down) {
    return peer.account->redial_time <= get_time() && !context_.is_muted(peer);
  }
  // On a congested WAN short stalls are normal, and TCP ends them more cheaply than a handshake.
  if (peer.is_remote && pacer_.has_met_congestion()) min_stall_duration = kLinkTimeout / 2;
  return !context_.is_lease_open && is_path_stalled(peer, min_stall_duration);
}

bool LinkManager::is_path_stalled(const Peer& peer, Duration min_stall_duration) {
  return peer.get_stall_duration(get_time()) >= min_stall_duration &&
         !(peer.is_remote && pacer_.is_wan_congested()) &&
         context_.network.is_delivery_stalled(peer.index);
}

void LinkManager::discard_link(Peer& peer) {
  if (peer.phase == LinkPhase::Connected) reject_peer(peer);
  if (peer.phase == LinkPhase::Down) return;
  context_.network.disconnect_peer(peer.index);
  reset_link(peer);
}

void LinkManager::dial_peer(Peer& peer) {
  discard_link(peer);
  peer.is_redial_deferred = false;
  peer.phase = LinkPhase::Dialing;
  peer.attempt_time = get_time();
  ++context_.counters.dial_count;
  context_.network.connect_peer(peer.index);
}

void LinkManager::send_hello(Peer& peer, std::uint32_t nonce) {
  peer.link.sent_state = get_link_state(peer);
  Hello hello{context_.membership->get_version(), {}, peer.link.sent_state, nonce};
  for (const LocalService& service : context_.services) hello.services.push_back(service.keys);
  context_.send_message(peer, std::move(hello));
}

LinkState LinkManager::get_link_state(const Peer& peer) const {
  return {peer.is_queried ? std::max(peer.interest, Interest::Link) : peer.interest,
          !context_.is_lease_open};
}

}  // namespace tocsin::overlay
