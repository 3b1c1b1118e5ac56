#include "overlay/topology/roster_exchange.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalChunkTimeout = 1500ms;
constexpr Duration kRemoteChunkTimeout = 30s;
constexpr Duration kRemoteHelloTimeout = 8s;
constexpr Duration kInstallTimeout = 500ms;
constexpr Duration kRemoteDelayPerSiteHost = 1s;

}  // namespace

// Liars can thus make a site dial twice per second, which costs it 60 kbit/s.
void RosterExchange::handle_remote_version(HostIndex host, bool is_partner) {
  if (remote_release_time_ != kNever) return;
  if (remote_dial_time_ == kNever) remote_salt_ = context_.random.draw_integer();
  const std::pair rank(is_partner, mix_bits(remote_salt_ + host));
  if (remote_dial_time_ == kNever || rank > remote_rank_) {
    remote_host_ = host;
    remote_rank_ = rank;
  }
  if (remote_dial_time_ != kNever) return;
  const bool is_large = context_.host.get_roster_encoding().size() > 4 * kRosterChunkBytes;
  const auto other_count = static_cast<int>(context_.membership->get_site_size(context_.self)) - 1;
  remote_dial_time_ = get_time() + context_.random.draw_duration(kRemoteDelayPerSiteHost *
                                                                 other_count * (is_large ? 20 : 1));
  schedule_run(remote_dial_time_);
}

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
  remote_dial_time_ = remote_release_time_ = kNever;
  schedule_run();
}

void RosterExchange::run() {
  if (!await_time(download_ ? download_->deadline : next_download_time_)) return;
  download_.reset();
  auto sources = context_.peers.select_peers([&](const Peer& peer) {
    return peer.link.roster_version > context_.membership->get_version();
  });
  std::erase_if(sources,
                [&](const Peer* peer) { return !await_time(histories_[peer->index].retry_time); });
  if (sources.empty()) return manage_remote_link();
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

void RosterExchange::manage_remote_link() {
  const bool is_dial_due = await_time(remote_dial_time_);
  if (!is_dial_due && !await_time(remote_release_time_)) return;
  context_.get_peer(remote_host_).is_roster_source = is_dial_due;
  links_.schedule_run();
  remote_dial_time_ = kNever;
  remote_release_time_ = is_dial_due ? get_time() + kRemoteHelloTimeout : kNever;
  schedule_run(remote_release_time_);
}

void RosterExchange::request_chunk(const Peer& peer) {
  download_->deadline = get_time() + (peer.is_remote ? kRemoteChunkTimeout : kLocalChunkTimeout);
  schedule_run(download_->deadline);
  context_.send_message(peer, RosterRequest{download_->encoding.size()});
}

}  // namespace tocsin::overlay
