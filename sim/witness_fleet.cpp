#include "sim/witness_fleet.h"

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;

constexpr HostIndex kCollectorCount = 3;
constexpr HostIndex kWitnessCount = 127;
constexpr std::size_t kEntryBytes = 4 + 64;
constexpr std::size_t kCertificateBytes = 56 * kEntryBytes;
constexpr Duration kRoundInterval = 1500ms;
constexpr Duration kGatherDuration = 250ms;  // Allows one LAN retransmission.

Bytes hash_pair(ByteView first, ByteView second) {
  return Bytes(
      compute_sha256(Bytes(std::min(first, second)).append(std::max(first, second))).as_bytes());
}

}  // namespace

WitnessHost::WitnessHost(World& world, HostIndex index)
    : world_(world),
      index_(index),
      network_(world, index),
      random_(overlay::mix_bits(world.get_settings().seed) + index) {
  const auto site_size = static_cast<HostIndex>(world.get_membership()->get_site_size(index));
  const auto site_count =
      static_cast<HostIndex>(world.get_membership()->get_host_count() / site_size);
  is_collector_ = index % site_size < kCollectorCount;
  for (HostIndex rank = 0; rank < kCollectorCount; ++rank)
    dialled_peers_[index - index % site_size + rank];
  for (HostIndex rank = 0; is_collector_ && rank < kWitnessCount; ++rank) {
    dialled_peers_[rank % site_count * site_size + kCollectorCount + rank / site_count];
  }
  dialled_peers_.erase(index);
}

void WitnessHost::start_agent(Duration delay) {
  network_.set_time(world_.get_time());
  // A site's collectors take turns.
  network_.set_timer(world_.get_time() +
                     (is_collector_ ? kRoundInterval / kCollectorCount * (index_ % kCollectorCount)
                                    : random_.draw_duration(delay)));
}

void WitnessHost::handle_event(const Event& event) {
  network_.set_time(event.time);
  const auto notification = network_.handle_event(event);
  if (!is_honest_) return;
  if (notification.is_connected &&
      world_.get_membership()->is_same_site(index_, notification.peer)) {
    clients_.insert(notification.peer);
  }
  if (notification.is_timer_due) handle_timer();
  if (!notification.has_message) return;
  if (dialled_peers_.contains(notification.peer)) dialled_peers_[notification.peer] = event.time;
  handle_message(notification.peer, event.payload[0], ByteView(event.payload).substr(1));
}

void WitnessHost::handle_timer() {
  for (auto& [peer, time] : dialled_peers_) {
    if (network_.get_time() - time < 2 * kRoundInterval) continue;
    time = network_.get_time();
    network_.disconnect_peer(peer);
    network_.connect_peer(peer);
  }
  is_gathering_ = !is_gathering_;
  network_.set_timer(network_.get_time() +
                     (is_gathering_ ? kGatherDuration : kRoundInterval - kGatherDuration));
  if (!is_collector_) return;
  if (!is_gathering_) return request_signatures();
  leaf_hosts_.clear();
  tree_ = {{}};
  handle_message(index_, 'Q', {});
  for (const HostIndex client : clients_) network_.send_message(client, "Q");
}

void WitnessHost::handle_message(HostIndex peer, char type, ByteView body) {
  if (type == 'Q') {
    const Bytes nonce = hash_pair(std::to_string(random_.draw_integer()), {});
    nonces_[peer] = {nonce, network_.get_time()};
    peer == index_ ? handle_message(peer, 'N', nonce) : network_.send_message(peer, "N" + nonce);
  } else if (type == 'N' && is_gathering_) {
    leaf_hosts_.push_back(peer);
    tree_[0].emplace_back(body);
  } else if (type == 'R') {
    network_.send_message(peer, "S" + network_.sign_statement(body));
  } else if (type == 'S' && !is_gathering_) {
    handle_signature(peer, body);
  } else if (type == 'C') {
    handle_certificate(peer, body);
  }
}

void WitnessHost::request_signatures() {
  while (tree_.back().size() > 1) {
    std::vector<Bytes>& level = tree_.back();
    level.resize(level.size() + level.size() % 2, Bytes(kDigestBytes, '\0'));
    std::vector<Bytes> parents;
    for (std::size_t index = 0; index < level.size(); index += 2)
      parents.push_back(hash_pair(level[index], level[index + 1]));
    tree_.push_back(std::move(parents));
  }
  signatures_.clear();
  const std::size_t site_size = world_.get_membership()->get_site_size(index_);
  for (const auto& [peer, time] : dialled_peers_) {
    if (peer % site_size >= kCollectorCount) network_.send_message(peer, "R" + tree_.back()[0]);
  }
}

void WitnessHost::handle_signature(HostIndex witness, ByteView signature) {
  if (signatures_.size() == kCertificateBytes ||
      !network_.verify_statement(witness, tree_.back()[0], signature))
    return;
  append_big_endian(signatures_, witness);
  signatures_.append(signature);
  if (signatures_.size() < kCertificateBytes) return;
  for (std::size_t leaf = 0; leaf < leaf_hosts_.size(); ++leaf) {
    Bytes certificate = signatures_;
    for (std::size_t level = 0; level + 1 < tree_.size(); ++level)
      certificate += tree_[level][(leaf >> level) ^ 1];
    const HostIndex host = leaf_hosts_[leaf];
    host == index_ ? handle_certificate(host, certificate)
                   : network_.send_message(host, "C" + certificate);
  }
}

void WitnessHost::handle_certificate(HostIndex collector, ByteView body) {
  auto [root, nonce_time] = nonces_[collector];
  // Verification is the main cost, so a certificate that adds little is skipped.
  if (nonce_time + overlay::kLeaseDuration < lease_deadline_ + kRoundInterval - 100ms) return;
  for (ByteView path = body.substr(kCertificateBytes); !path.empty();
       path.remove_prefix(kDigestBytes)) {
    root = hash_pair(root, path.substr(0, kDigestBytes));
  }
  for (std::size_t offset = 0; offset < kCertificateBytes; offset += kEntryBytes) {
    const ByteView entry = body.substr(offset, kEntryBytes);
    if (!network_.verify_statement(load_big_endian<HostIndex>(entry), root, entry.substr(4)))
      return;
  }
  lease_deadline_ = nonce_time + overlay::kLeaseDuration;
}

WitnessFleet::WitnessFleet(const WorldSettings& settings, const std::vector<HostSpec>& hosts)
    : fleet_(settings, hosts) {
  while (hosts_.size() < hosts.size()) hosts_.emplace_back(get_world(), hosts_.size());
}

void WitnessFleet::start_agents(Duration interval) {
  for (WitnessHost& host : hosts_) host.start_agent(interval);
}

void WitnessFleet::run_for(Duration duration) {
  get_world().run_until(fleet_.get_time() + duration,
                        [this](const Event& event) { hosts_[event.host].handle_event(event); });
}

}  // namespace tocsin::sim
