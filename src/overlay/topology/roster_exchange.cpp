#include "overlay/topology/roster_exchange.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalChunkTimeout = 1500ms;
constexpr Duration kRemoteChunkTimeout = 5s;
constexpr Duration kInstallTimeout = 500ms;
constexpr Duration kRemoteDelayPerSiteHost = 100ms;

}  // namespace

void RosterExchange::handle_hello(const Peer& peer) {
  if (peer.link.roster_version > context_.membership->get_version()) schedule_run();
}

void RosterExchange::handle_request(const Peer& peer, const RosterRequest& request) {
  const ByteView encoding = context_.host.get_roster_encoding();
  if (request.offset >= encoding.size()) return;
  const ByteView data = encoding.substr(request.offset, kRosterChunkBytes);
  if (context_.network.get_queued_bytes(peer.index) >= kSendWatermarkBytes ||
      !peer.account->upload_budget.try_take_tokens(get_time(), count_tokens(data.size()))) {
    return;
  }
  context_.send_message(peer, RosterChunk{context_.membership->get_version(), request.offset,
                                          encoding.size(), Bytes(data)});
}

void RosterExchange::handle_chunk(const Peer& peer, const RosterChunk& chunk) {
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

void RosterExchange::handle_membership_change() {
  download_.reset();
  histories_.clear();
  remote_start_time_.reset();
  schedule_run();
}

void RosterExchange::run() {
  if (!await_time(download_ ? download_->deadline : next_download_time_)) return;
  download_.reset();
  auto sources = context_.peers.select_peers([&](const Peer& peer) {
    return peer.link.roster_version > context_.membership->get_version();
  });
  if (!sources.empty() && !remote_start_time_) {
    // On average a site starts a WAN download every 100 ms, or every 2 s for a large roster.
    const bool is_large = context_.host.get_roster_encoding().size() > kRosterChunkBytes;
    const auto site_size = static_cast<int>(context_.membership->get_site_size(context_.self));
    remote_start_time_ =
        get_time() + context_.random.draw_duration(kRemoteDelayPerSiteHost *
                                                   (is_large ? 20 * site_size : site_size));
  }
  std::erase_if(sources, [&](const Peer* peer) {
    return !await_time(std::max(histories_[peer->index].retry_time,
                                peer->is_remote ? *remote_start_time_ : kDistantPast));
  });
  if (sources.empty()) return;
  const auto get_rank = [&](const Peer* peer) {
    return std::tuple(histories_[peer->index].attempt_count, !peer->is_needed(), peer->is_remote);
  };
  const Peer& source = **std::min_element(
      sources.begin(), sources.end(),
      [&](const Peer* first, const Peer* second) { return get_rank(first) < get_rank(second); });
  AttemptHistory& history = histories_[source.index];
  history.retry_time = get_time() + compute_backoff(5s, history.attempt_count++, 10min);
  download_ = Download{source.index, source.link.roster_version};
  request_chunk(source);
}

void RosterExchange::request_chunk(const Peer& peer) {
  download_->deadline = get_time() + (peer.is_remote ? kRemoteChunkTimeout : kLocalChunkTimeout);
  schedule_run(download_->deadline);
  context_.send_message(peer, RosterRequest{download_->encoding.size()});
}

}  // namespace tocsin::overlay
