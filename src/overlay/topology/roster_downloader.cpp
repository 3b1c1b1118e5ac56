#include "overlay/topology/roster_downloader.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalChunkTimeout = 1500ms;
constexpr Duration kRemoteChunkTimeout = 30s;
constexpr Duration kInstallTimeout = 500ms;
constexpr Duration kMaxLocalDownloadInterval = 12s;
constexpr std::size_t kMaxDownloadedBytes = 2 * kMaxRosterTransferBytes;

}  // namespace

void RosterDownloader::handle_hello(const Peer& peer) {
  if (peer.link.roster_version <= context_.membership->get_version()) return;
  if (!peer.is_remote) return schedule_run();
  downloads_.erase(peer.index);
  context_.send_message(peer, RosterRequest{0});
}

void RosterDownloader::handle_chunk(Peer& peer, const RosterChunk& chunk) {
  // Any host of the fleet can offer a roster, so only data starts such a download.
  if (peer.is_remote && chunk.offset == 0 &&
      peer.link.roster_version > context_.membership->get_version()) {
    downloads_[peer.index] = {std::exchange(peer.link.roster_version, 0), get_time()};
  }
  const auto entry = downloads_.find(peer.index);
  if (entry == downloads_.end()) return;
  Download& download = entry->second;
  if (chunk.offset != download.encoding.size() || chunk.roster_version != download.roster_version)
    return;
  download.encoding += chunk.data;
  if (download.encoding.size() < chunk.total_bytes) {
    request_chunk(peer);
    return enforce_memory_limit();
  }
  context_.host.offer_roster(std::move(download.encoding));
  downloads_.erase(entry);
  if (peer.is_remote) return;
  next_download_time_ = get_time() + kInstallTimeout;
  schedule_run(next_download_time_);
}

void RosterDownloader::handle_membership_change(const Membership& previous) {
  const Membership& membership = *context_.membership;
  const bool is_same_version = previous.get_version() == membership.get_version();
  const auto update_indexes = [&](auto& entries) {
    for (auto& [index, value] : std::exchange(entries, {})) {
      const auto host = membership.find_host(previous.get_member(index).host_id);
      if (host && is_same_version) entries[*host] = std::move(value);
    }
  };
  update_indexes(downloads_);
  update_indexes(histories_);
  if (!is_same_version) next_download_time_ = kDistantPast;
  schedule_run();
}

void RosterDownloader::run() {
  std::erase_if(downloads_, [&](const auto& entry) { return await_time(entry.second.deadline); });
  if (await_time(next_download_time_)) start_local_download();
}

void RosterDownloader::start_local_download() {
  auto sources = context_.peers.select_peers([&](const Peer& peer) {
    return !peer.is_remote && peer.link.roster_version > context_.membership->get_version() &&
           !downloads_.contains(peer.index);
  });
  std::erase_if(sources,
                [&](const Peer* peer) { return !await_time(histories_[peer->index].retry_time); });
  if (sources.empty()) return;
  const auto get_rank = [&](const Peer* peer) {
    return std::tuple(histories_[peer->index].attempt_count, !peer->is_needed());
  };
  const Peer& source = **std::min_element(
      sources.begin(), sources.end(),
      [&](const Peer* first, const Peer* second) { return get_rank(first) < get_rank(second); });
  AttemptHistory& history = histories_[source.index];
  history.retry_time = get_time() + compute_backoff(5s, history.attempt_count++, 10min);
  // On a slow network each further download slows the others down.
  const auto is_local = [this](const auto& entry) {
    return context_.membership->is_same_site(context_.self, entry.first);
  };
  next_download_time_ =
      get_time() + compute_backoff(kLocalChunkTimeout, std::ranges::count_if(downloads_, is_local),
                                   kMaxLocalDownloadInterval);
  schedule_run(next_download_time_);
  downloads_[source.index] = {source.link.roster_version, get_time()};
  request_chunk(source);
}

void RosterDownloader::request_chunk(const Peer& peer) {
  Download& download = downloads_.at(peer.index);
  download.deadline = get_time() + (peer.is_remote ? kRemoteChunkTimeout : kLocalChunkTimeout);
  schedule_run(download.deadline);
  context_.send_message(peer, RosterRequest{download.encoding.size()});
}

// The download that has held the most memory for the longest time goes first.
void RosterDownloader::enforce_memory_limit() {
  std::size_t byte_count = 0;
  for (const auto& [peer, download] : downloads_) byte_count += download.encoding.size();
  const auto compute_cost = [this](const auto& entry) {
    return to_milliseconds(get_time() - entry.second.start_time + 1ms) *
           static_cast<double>(entry.second.encoding.size());
  };
  while (byte_count > kMaxDownloadedBytes) {
    const auto entry = std::ranges::max_element(downloads_, {}, compute_cost);
    byte_count -= entry->second.encoding.size();
    downloads_.erase(entry);
  }
}

}  // namespace tocsin::overlay
