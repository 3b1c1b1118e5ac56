#include "overlay/wan/downloader.h"

#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kInitialWindowChunkCount = 36;
constexpr std::size_t kWindowIncrement = 4;
constexpr std::size_t kMaxProgressIncrement = 16;
// A download ends after this many consecutive requests without a new chunk: the first, plus twice
// its chunks.
constexpr std::size_t kMinRetryCount = 3;
constexpr std::size_t kMaxRetryCount = 24;
constexpr Duration kMinRequestTimeout = 300ms;
// A sender's chunks leave together, so after this silence the others are probably lost.
constexpr Duration kChunkGapTimeout = 40ms;
constexpr Duration kRateSampleDuration = 1s;
constexpr Duration kMinPausedDuration = 4s;
constexpr Duration kMaxPausePerChunk = 100ms;  // The estimate rests on few chunks.
constexpr Duration kMaxInitialStripeWait = 2s;
constexpr Duration kStripeNoticeLifetime = 1200ms;
constexpr Duration kStripePollInterval = 100ms;
constexpr Duration kSiteDownloadInterval = 60ms;
constexpr std::int64_t kSiteDownloadBurstCount = 512;
constexpr std::ptrdiff_t kMaxSenderDownloadCount = 2;
constexpr std::size_t kMaxDownloadCount = 64;
constexpr std::size_t kMaxStoredChunkCount = count_chunks(std::size_t{8} << 20);

}  // namespace

bool Downloader::handle_chunk(HostIndex sender, RecordChunk chunk) {
  Record& record = chunk.record;
  // The datagram authenticates the origin of a verified record.
  if (!chunk.is_relayed) record.origin_id = context_.get_host_id(sender);
  if (Partner* partner = partners_.find_partner(sender)) {
    partner->received_alert_keys.add_key(std::hash<AlertId>{}(record.alert_id));
    if (!chunk.is_relayed) partner->received_claim_keys.add_key(compute_claim_key(record.claim));
  }
  if (!chunk.is_relayed && router_.is_suspended(record)) return false;
  Bytes data = std::exchange(chunk.data, {});
  if (data.size() != record.alert_bytes) {
    Download* download =
        needs_record(sender, chunk) ? find_or_add_download(sender, chunk, !data.empty()) : nullptr;
    if (download == nullptr) return false;
    const bool is_new = !data.empty() && !download->chunks.contains(chunk.chunk_index);
    if (!data.empty()) add_chunk(*download, chunk, std::exchange(data, {}));
    schedule_run(download->next_request_time);
    if (download->chunks.size() < count_chunks(record.alert_bytes)) {
      enforce_memory_limit();
      return is_new;
    }
    for (const auto& [index, part] : download->chunks) data += part;
  }
  route_alert(sender, chunk, std::move(data));
  return false;
}

void Downloader::handle_membership_change(const Membership& previous_membership) {
  for (auto download = downloads_.begin(); download != downloads_.end();) {
    const auto sender =
        context_.membership->find_host(previous_membership.get_member(download->sender).host_id);
    download->sender = sender.value_or(0);
    download = sender ? std::next(download) : downloads_.erase(download);
  }
}

void Downloader::run() {
  std::erase_if(downloads_, [&](const Download& download) {
    return download.next_request_time <= get_time() &&
           (download.retry_count >=
                std::min(kMinRetryCount + 2 * download.chunks.size(), kMaxRetryCount) ||
            !needs_record(download.sender, download.offer));
  });
  for (Download& download : downloads_) {
    if (await_time(download.next_request_time) && !wait_for_stripes(download) &&
        !pause_if_slow(download))
      request_chunks(download);
  }
}

void Downloader::handle_stripe_notice(const StripeNotice& notice) {
  NoticeTimes& times = stripe_notice_times_[notice.alert_key];
  times = {std::min(times.first, get_time()), get_time()};
}

bool Downloader::wait_for_stripes(Download& download) {
  const NoticeTimes times =
      stripe_notice_times_.get_value(compute_alert_key(download.offer.record.alert_id));
  if (download.offer.record.alert_bytes <= context_.settings.max_wan_push_bytes ||
      get_time() >= times.last + kStripeNoticeLifetime ||
      get_time() >= std::max(times.first + kMaxInitialStripeWait, download.stripe_wait_end_time)) {
    return false;
  }
  download.next_request_time = get_time() + kStripePollInterval;
  if (download.chunks.empty()) download.start_time = download.next_request_time;
  return !await_time(download.next_request_time);
}

bool Downloader::needs_record(HostIndex sender, const RecordChunk& offer) {
  const bool is_needed =
      router_.needs_alert(offer.get_log(), offer.record, compute_record_key(offer.record));
  if (!is_needed) on_completion_(sender, offer.record);
  return is_needed;
}

Downloader::Download* Downloader::find_or_add_download(HostIndex sender, const RecordChunk& offer,
                                                       bool has_data) {
  for (Download& download : downloads_) {
    if (download.sender == sender && download.offer.record.alert_id == offer.record.alert_id &&
        download.offer.record.alert_bytes == offer.record.alert_bytes) {
      return &download;
    }
  }
  Partner* partner = partners_.find_partner(sender);
  if (std::ranges::count(downloads_, sender, &Download::sender) == kMaxSenderDownloadCount ||
      router_.has_queued_record(offer.record) ||
      (partner != nullptr && !has_data &&
       !partners_.try_charge_budget(
           partner->download_budget, kSiteDownloadInterval,
           1 + kSiteDownloadBurstCount / partners_.get_site_pair_count()))) {
    return nullptr;
  }
  return &downloads_.emplace_back(Download{sender, offer, {}, get_time(), get_time()});
}

void Downloader::add_chunk(Download& download, const RecordChunk& chunk, Bytes data) {
  if (download.chunks.emplace(chunk.chunk_index, std::move(data)).second) {
    download.retry_count = 0;
  }
  if (get_time() < download.resume_time) return;
  download.next_request_time = get_time() + kChunkGapTimeout;
  if (chunk.request_id == 0) return;
  download.round_trip = std::min<Duration>(
      1ms * static_cast<std::uint16_t>(make_request_id() - chunk.request_id), 2s);
  if (++download.received_count == download.requested_count) {
    download.next_request_time = get_time();
  }
}

// N downloads that share a thin link each take N times as long. Each therefore pauses once, for a
// random part of its expected time. They then run nearly in turn, and the first cancels the others.
bool Downloader::pause_if_slow(Download& download) {
  const Duration elapsed = get_time() - download.start_time;
  if (elapsed < kRateSampleDuration || download.chunks.size() < kWindowIncrement ||
      std::exchange(download.has_paused, true))
    return false;
  const std::size_t missing_count =
      count_chunks(download.offer.record.alert_bytes) - download.chunks.size();
  const Duration remaining = elapsed * missing_count / download.chunks.size();
  if (remaining < kMinPausedDuration) return false;
  download.stripe_wait_end_time = get_time() + remaining;
  download.resume_time = get_time() + context_.random.draw_duration(std::min<Duration>(
                                          remaining, kMaxPausePerChunk * missing_count));
  download.next_request_time = download.resume_time;
  return !await_time(download.resume_time);
}

void Downloader::request_chunks(Download& download) {
  const std::size_t chunk_count = count_chunks(download.offer.record.alert_bytes);
  const bool is_first = download.requested_count == 0;
  const bool has_seen_loss =
      is_first ? !download.chunks.empty() : download.received_count < download.requested_count;
  const std::size_t copy_count = has_seen_loss ? 2 : 1;
  // On a full link, shares follow the increments. The download that is furthest gets the largest.
  const std::size_t increment =
      kWindowIncrement + kMaxProgressIncrement * download.chunks.size() / chunk_count;
  std::size_t window = download.received_count * 3 / 2 + increment;
  if (download.received_count == 0) {
    window = is_first ? kInitialWindowChunkCount : download.requested_count / 2 + increment;
  }
  window = std::min(
      {window, kMaxRequestedChunkCount, copy_count * (chunk_count - download.chunks.size())});

  ChunkRequest request{download.offer.is_relayed, download.offer.record.sequence,
                       make_request_id()};
  for (auto& index = download.next_chunk_index; request.chunk_indexes.size() < window;
       index = (index + 1) % chunk_count) {
    if (!download.chunks.contains(index)) request.chunk_indexes.push_back(index);
  }
  for (std::size_t copy = 0; copy < copy_count; ++copy) {
    send_datagram(context_, download.sender, request);
  }
  ++download.retry_count;
  download.requested_count = window;
  download.received_count = 0;
  download.next_request_time =
      get_time() + std::max(kMinRequestTimeout, download.round_trip * 3 / 2);
  schedule_run(download.next_request_time);
}

void Downloader::route_alert(HostIndex sender, RecordChunk offer, Bytes encoded_alert) {
  Record& record = offer.record;
  std::erase_if(downloads_, [&](const Download& download) {
    return download.sender == sender && download.offer.record.alert_id == record.alert_id;
  });
  record.encoded_alert = std::move(encoded_alert);
  const Partner* partner = partners_.find_partner(sender);
  const Claim& claim = record.claim;
  // The summary that reports a partner's build may have been lost.
  const bool is_chosen =
      partner != nullptr && (!partner->build_tags || context_.runs_claimed_build(claim) ||
                             partner->runs_build(compute_build_key(claim.service, claim.build_id)));
  const Peer* peer = context_.peers.find_peer(sender);
  const bool is_neighbour =
      peer != nullptr && peer->interest >= Interest::Repair && context_.runs_claimed_build(claim);
  const AlertSource source =
      is_chosen || is_neighbour ? AlertSource::ChosenPeer : AlertSource::OtherPeer;
  const Result<bool> is_accepted =
      router_.has_queued_record(record)
          ? true
          : router_.route_record(sender, source, offer.get_log(), record);
  if (!is_accepted) {
    ++context_.counters.malformed_message_count;
    context_.penalise_host(context_.get_host_id(sender));
  } else if (*is_accepted) {
    on_completion_(sender, record);
  }
}

void Downloader::enforce_memory_limit() {
  std::size_t chunk_count = 0;
  for (const Download& download : downloads_) chunk_count += download.chunks.size();
  if (chunk_count <= kMaxStoredChunkCount && downloads_.size() <= kMaxDownloadCount) return;
  // Any host of the site can start a download, so those of partners go last.
  const auto other = std::ranges::find_if(downloads_, [&](const Download& download) {
    return partners_.find_partner(download.sender) == nullptr;
  });
  downloads_.erase(other == downloads_.end() ? downloads_.begin() : other);
}

std::uint16_t Downloader::make_request_id() const {
  return static_cast<std::uint16_t>(get_time().time_since_epoch() / 1ms) | 1U;
}

}  // namespace tocsin::overlay::wan
