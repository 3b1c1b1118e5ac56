#include "overlay/topology/roster_downloader.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalChunkTimeout = 1500ms;
constexpr Duration kRemoteChunkTimeout = 30s;
constexpr Duration kInstallTimeout = 500ms;

}  // namespace

void RosterDownloader::handle_hello(const Peer& peer) {
  if (peer.link.roster_version <= context_.membership->get_version()) return;
  if (peer.is_remote) {
    if (!download_) context_.send_message(peer, RosterRequest{0});
    return;
  }
  // A slow source in another site must not delay a roster that has reached this one.
  if (download_ && !context_.membership->is_same_site(context_.self, download_->peer) &&
      !histories_.contains(peer.index)) {
    download_.reset();
  }
  schedule_run();
}

void RosterDownloader::handle_chunk(Peer& peer, const RosterChunk& chunk) {
  // Any host of the fleet can offer a roster, so only data starts such a download.
  if (!download_ && peer.is_remote && chunk.offset == 0 &&
      peer.link.roster_version > context_.membership->get_version()) {
    download_ = Download{peer.index, std::exchange(peer.link.roster_version, 0)};
  }
  if (!download_ || download_->peer != peer.index || chunk.offset != download_->encoding.size() ||
      chunk.roster_version != download_->roster_version) {
    return;
  }
  download_->encoding += chunk.data;
  if (download_->encoding.size() < chunk.total_bytes) {
    request_chunk(peer);
    return;
  }
  context_.host.offer_roster(std::move(download_->encoding));
  download_.reset();
  next_download_time_ = get_time() + kInstallTimeout;
  schedule_run(next_download_time_);
}

void RosterDownloader::handle_membership_change() {
  download_.reset();
  histories_.clear();
  schedule_run();
}

void RosterDownloader::run() {
  if (!await_time(download_ ? download_->deadline : next_download_time_)) return;
  download_.reset();
  auto sources = context_.peers.select_peers([&](const Peer& peer) {
    return !peer.is_remote && peer.link.roster_version > context_.membership->get_version();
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
  download_ = Download{source.index, source.link.roster_version};
  request_chunk(source);
}

void RosterDownloader::request_chunk(const Peer& peer) {
  download_->deadline = get_time() + (peer.is_remote ? kRemoteChunkTimeout : kLocalChunkTimeout);
  schedule_run(download_->deadline);
  context_.send_message(peer, RosterRequest{download_->encoding.size()});
}

}  // namespace tocsin::overlay
