#include "overlay/topology/cohort_directory.h"

namespace tocsin::overlay {

using namespace std::chrono_literals;

std::vector<HostIndex> CohortDirectory::refresh_referrals(std::uint64_t build_key) {
  const auto search = searches_.find(build_key);
  if (search == searches_.end()) return {};
  std::erase_if(search->second.referrals, [&](HostIndex index) {
    const Peer* peer = context_.peers.find_peer(index);
    return peer != nullptr && (peer->has_failed || context_.is_muted(*peer) ||
                               (peer->is_ready() && !peer->runs_build(build_key)));
  });
  return search->second.referrals;
}

void CohortDirectory::request_referrals(std::uint64_t build_key, std::size_t count) {
  const TimePoint current_time = context_.current_time;
  // The first search waits for the links that are still being dialled.
  Search& search =
      searches_.try_emplace(build_key, Search{.next_attempt_time = current_time + 500ms})
          .first->second;
  if (current_time < search.next_attempt_time) return;
  search.next_attempt_time =
      current_time + compute_backoff(500ms, search.attempt_count.add_event(current_time), 5min);

  auto peers = context_.peers.select_peers(
      [](const Peer& peer) { return peer.is_ready() && peer.interest != Interest::None; });
  search.asked_peers.clear();
  while (!peers.empty() && search.asked_peers.size() < 4 * count) {
    std::swap(peers[context_.random.draw_index(peers.size())], peers.back());
    search.asked_peers.push_back(peers.back()->index);
    context_.send_message(*peers.back(), CohortRequest{build_key});
    peers.pop_back();
  }
}

void CohortDirectory::handle_request(const Peer& peer, const CohortRequest& request) {
  const auto matches = context_.peers.select_peers([&](const Peer& other) {
    return other.index != peer.index && other.interest != Interest::None &&
           other.runs_build(request.build_key);
  });
  if (matches.empty()) return;
  const Peer& match = *matches[context_.random.draw_index(matches.size())];
  context_.send_message(peer, CohortReply{request.build_key, context_.get_host_id(match.index)});
}

void CohortDirectory::handle_reply(const Peer& peer, const CohortReply& reply) {
  const auto search = searches_.find(reply.build_key);
  if (search == searches_.end() || std::erase(search->second.asked_peers, peer.index) == 0) return;
  const auto host = context_.membership->find_host(reply.host_id);
  auto& referrals = search->second.referrals;
  if (host && *host != context_.self && context_.membership->is_same_site(context_.self, *host) &&
      std::count(referrals.begin(), referrals.end(), *host) == 0) {
    referrals.push_back(*host);
  }
}

}  // namespace tocsin::overlay
