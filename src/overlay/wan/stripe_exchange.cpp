#include "overlay/wan/stripe_exchange.h"

#include <utility>

#include "overlay/wan/uploader.h"

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kInitialWindow = 96;  // Of all streams together: 100 ms at 10 Mbit/s.
// Several collectors of a site may subscribe at once.
constexpr std::size_t kMaxRequestedWindow = 8;
constexpr std::size_t kMaxCopyCount = 3;
constexpr std::uint32_t kMinBudgetedBytes = 500'000;
constexpr std::size_t kMaxStreamCount = 256;
constexpr std::size_t kMaxTransferCount = 4;
constexpr Duration kAcknowledgementDelay = 20ms;
constexpr Duration kSubscriptionInterval = 100ms;
// Between these, the interval is a quarter of the time that the fastest stripe takes.
constexpr Duration kMinReviewInterval = 250ms;
constexpr Duration kMaxReviewInterval = 1500ms;
constexpr Duration kMaxComparedDuration = 4s;
// A stripe can lag because of the link. A source stays if it delivers this many between reviews.
constexpr std::size_t kMinSourceChunkCount = 2;
// All sources are in the parent's site until a stripe has stalled for more reviews than this.
constexpr std::size_t kParentReviewCount = 2;
constexpr Duration kMaxStallTimeout = 2s;
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kNoticeInterval = 500ms;
constexpr std::size_t kMaxPartnerRank = 640;  // Later hosts of a cell have no partner.
constexpr std::int64_t kManifestTokenCount = 64;

// Returns collectors.size() if the host is no collector.
std::size_t find_collector_index(const std::vector<HostId>& collectors, HostId host_id) {
  return std::ranges::find(collectors, host_id) - collectors.begin();
}

// Collector N has rank 0 for stripe N.
std::size_t compute_rank(const std::vector<HostId>& collectors, HostId host_id,
                         std::size_t stripe_index) {
  const std::size_t count = collectors.size();
  return (find_collector_index(collectors, host_id) + count - stripe_index % count) % count;
}

Bytes encode_bitmap(const std::vector<bool>& flags) {
  Bytes bitmap((flags.size() + 7) / 8, '\0');
  for (std::size_t index = 0; index < flags.size(); ++index) {
    if (flags[index]) bitmap[index / 8] = static_cast<char>(bitmap[index / 8] | 1 << index % 8);
  }
  return bitmap;
}

// Flags past the end of `bitmap` are false.
std::vector<bool> decode_bitmap(ByteView bitmap, std::size_t flag_count) {
  std::vector<bool> flags(flag_count);
  for (std::size_t index = 0; index < std::min(flag_count, 8 * bitmap.size()); ++index)
    flags[index] = (bitmap[index / 8] >> index % 8 & 1) != 0;
  return flags;
}

}  // namespace

bool StripeExchange::TransferBudget::try_charge_alert(const AlertKey& alert_key,
                                                      TimePoint current_time) {
  if (charged_alert_keys_.get_value(alert_key)) return true;
  if (!tokens_.try_take_tokens(current_time)) return false;
  charged_alert_keys_[alert_key] = true;
  return true;
}

bool StripeExchange::TransferBudget::admits_new_alert(const AlertKey& alert_key,
                                                      TimePoint current_time) const {
  return !charged_alert_keys_.get_value(alert_key) && tokens_.get_available_time() <= current_time;
}

void StripeExchange::TransferBudget::refund_alert(const AlertKey& alert_key) {
  if (charged_alert_keys_.get_value(alert_key)) tokens_.return_token();
}

bool StripeExchange::Transfer::is_complete() const {
  return std::ranges::all_of(stripes, &StripeProgress::is_complete, &Stripe::progress);
}

void StripeExchange::handle_new_bug(const Bytes& encoded_alert, bool is_origin) {
  Record record = context_.logs.verified.get_entries().back().to_offer();
  for (TransferBudget* budget : {&transfer_budget_, &notice_budget_})
    budget->refund_alert(compute_alert_key(record.alert_id));
  const std::size_t min_bytes = context_.settings.max_wan_push_bytes + 1;
  if (!is_origin || encoded_alert.size() < min_bytes) return;
  Bytes alert = encoded_alert;
  try_compress_record(record, alert);
  StripeTree tree(*context_.membership, get_own_site(), record.alert_id,
                  std::min(kMaxStripeCount, count_stripe_chunks(alert.size())));
  const std::size_t stripe_count = tree.get_stripe_count();
  if (alert.size() < min_bytes || stripe_count == 0) return;

  context_.sign_record(LogKind::Verified, record);
  StripeManifest manifest{{.is_relayed = true, .record = std::move(record)},
                          static_cast<std::uint8_t>(stripe_count)};
  std::vector<StripeChunk> chunks = split_alert(alert, manifest);
  manifest.signature = context_.network.sign_statement(encode_statement(manifest));
  Transfer& transfer = add_transfer(std::move(manifest), get_own_site(), std::move(tree));
  transfer.chunks = std::move(chunks);
  for (std::size_t index = 0; index < transfer.chunks.size(); ++index)
    transfer.stripes[index % stripe_count].progress.add_chunk(index / stripe_count, 0, get_time());
  announce_transfer(transfer);
}

void StripeExchange::handle_manifest(HostIndex sender, StripeManifest manifest) {
  const Membership& membership = *context_.membership;
  const Record& record = manifest.offer.record;
  const AlertKey alert_key = compute_alert_key(record.alert_id);
  const auto origin = membership.find_host(record.origin_id);
  if (!context_.settings.is_flooding_enabled || !origin ||
      membership.is_same_site(context_.self, *origin) || transfers_.size() >= kMaxTransferCount ||
      !transfer_budget_.admits_new_alert(alert_key, get_time()) ||
      !context_.get_account(context_.get_host_id(sender))
           .message_budget.try_take_tokens(get_time(), kManifestTokenCount)) {
    return;
  }
  const SiteIndex origin_site = membership.get_member(*origin).site_index;
  StripeTree tree(membership, origin_site, record.alert_id,
                  std::min(kMaxStripeCount, count_stripe_chunks(record.alert_bytes)));
  if (std::ranges::count(list_collectors(membership, get_own_site()),
                         context_.get_host_id(context_.self)) == 0 ||
      tree.get_stripe_count() != manifest.stripe_count || !needs_alert(record)) {
    return;
  }
  if (!context_.network.verify_statement(*origin, encode_statement(manifest), manifest.signature)) {
    ++context_.counters.malformed_message_count;
    return context_.penalise_host(context_.get_host_id(sender));
  }
  transfer_budget_.try_charge_alert(alert_key, get_time());
  Transfer& transfer = add_transfer(std::move(manifest), origin_site, std::move(tree));
  for (std::size_t index = 0; index < transfer.stripes.size(); ++index) {
    if (transfer.stripes[index].progress.is_fetching()) select_source(transfer, index);
  }
  announce_transfer(transfer);
}

void StripeExchange::handle_chunk(HostIndex sender, StripeChunk chunk) {
  Transfer* transfer = find_transfer(chunk.transfer_key);
  if (transfer == nullptr || !is_valid_chunk(transfer->manifest, chunk)) return;
  const std::size_t stripe_index = chunk.chunk_index % transfer->stripes.size();
  const std::size_t index = chunk.chunk_index / transfer->stripes.size();
  StripeProgress& progress = transfer->stripes[stripe_index].progress;
  const HostId sender_id = context_.get_host_id(sender);
  const bool is_shared = context_.membership->is_same_site(context_.self, sender);
  if (!is_shared) record_delivery(*transfer, sender_id, chunk.chunk_index);
  schedule_run();
  if (progress.get_chunk_flags()[index]) return;
  if (!is_shared) send_to_collectors(*transfer, chunk);
  progress.add_chunk(index,
                     is_shared ? compute_rank(get_collectors(*transfer, transfer->own_site),
                                              sender_id, stripe_index)
                               : progress.get_own_rank(),
                     get_time());
  transfer->chunks[chunk.chunk_index] = std::move(chunk);
  transfer->expiry_time = get_time() + kIdleTimeout;
  if (!progress.is_complete()) return;
  transfer->stripes[stripe_index].acknowledgement_time = get_time();
  if (transfer->is_complete()) route_alert(*transfer);
}

void StripeExchange::handle_acknowledgement(HostIndex sender,
                                            const StripeAcknowledgement& acknowledgement) {
  Transfer* transfer = find_transfer(acknowledgement.transfer_key);
  if (transfer == nullptr || acknowledgement.stripe_index >= transfer->stripes.size()) return;
  const Member& member = context_.membership->get_member(sender);
  const std::pair<HostId, std::size_t> stream_key(member.host_id, acknowledgement.stripe_index);
  if (acknowledgement.held_bitmap.empty()) {
    if (const auto stream = transfer->streams.find(stream_key); stream != transfer->streams.end())
      stream->second.suspend_sending();
    return;
  }
  const std::vector<HostId>& collectors = get_collectors(*transfer, member.site_index);
  if (std::ranges::count(collectors, member.host_id) == 0 ||
      !transfer->tree.is_source(acknowledgement.stripe_index, member.site_index,
                                transfer->own_site) ||
      (transfer->streams.size() >= kMaxStreamCount && !transfer->streams.contains(stream_key))) {
    return;
  }
  const std::size_t chunk_count =
      transfer->stripes[acknowledgement.stripe_index].progress.get_chunk_flags().size();
  const std::size_t window = kInitialWindow / transfer->stripes.size();
  transfer->streams
      .try_emplace(stream_key, chunk_count,
                   StripeStream::Settings{.initial_window = std::min(window, kMaxRequestedWindow),
                                          .nominal_window = window})
      .first->second.handle_acknowledgement(
          decode_bitmap(acknowledgement.held_bitmap, chunk_count),
          decode_bitmap(acknowledgement.delivered_bitmap, chunk_count), acknowledgement.share,
          get_time());
  schedule_run();
}

void StripeExchange::handle_notice(const StripeNotice& notice) {
  // Beyond the budget no honest collector takes part, so there is nothing to wait for.
  if (notice_budget_.try_charge_alert(notice.alert_key, get_time()))
    downloader_.handle_stripe_notice(notice);
}

void StripeExchange::run() {
  for (auto transfer = transfers_.begin(); transfer != transfers_.end();)
    transfer = advance_transfer(*transfer) ? std::next(transfer) : transfers_.erase(transfer);
}

StripeExchange::Transfer& StripeExchange::add_transfer(StripeManifest manifest,
                                                       SiteIndex origin_site, StripeTree tree) {
  const std::uint64_t key = compute_transfer_key(manifest);
  Transfer& transfer =
      transfers_.emplace_back(Transfer{.manifest = std::move(manifest),
                                       .key = key,
                                       .tree = std::move(tree),
                                       .own_site = get_own_site(),
                                       .start_time = get_time(),
                                       .expiry_time = get_time() + kIdleTimeout,
                                       .notice_time = get_time(),
                                       .review_time = get_time() + kMinReviewInterval,
                                       .review_interval = kMinReviewInterval});
  transfer.collectors[origin_site] = {transfer.get_record().origin_id};
  transfer.chunks.resize(count_stripe_chunks(transfer.get_record().alert_bytes));
  const std::size_t stripe_count = transfer.tree.get_stripe_count();
  const std::vector<HostId>& collectors = get_collectors(transfer, transfer.own_site);
  for (std::size_t index = 0; index < stripe_count; ++index) {
    transfer.stripes.push_back({StripeProgress(
        (transfer.chunks.size() - index + stripe_count - 1) / stripe_count, collectors.size(),
        compute_rank(collectors, context_.get_host_id(context_.self), index), get_time())});
  }
  return transfer;
}

// A child's collector of rank 0 gets chunks without asking, which saves a round trip.
void StripeExchange::announce_transfer(Transfer& transfer) {
  const std::vector<HostId>& own_collectors = get_collectors(transfer, transfer.own_site);
  const std::size_t own_index =
      find_collector_index(own_collectors, context_.get_host_id(context_.self));
  const std::size_t window = kInitialWindow / transfer.stripes.size();
  std::set<HostId> recipient_ids;
  std::set<HostId> subscriber_ids;
  for (std::size_t index = 0; index < transfer.stripes.size(); ++index) {
    const StripeProgress& progress = transfer.stripes[index].progress;
    for (const SiteIndex site : transfer.tree.get_children(index, transfer.own_site)) {
      const std::vector<HostId>& collectors = get_collectors(transfer, site);
      if (collectors.empty()) continue;
      for (std::size_t recipient = own_index % collectors.size(); recipient < collectors.size();
           recipient += own_collectors.size())
        recipient_ids.insert(collectors[recipient]);
      if (progress.get_own_rank() > 0) continue;
      const HostId subscriber_id = collectors[index % collectors.size()];
      subscriber_ids.insert(subscriber_id);
      transfer.streams.try_emplace(
          {subscriber_id, index}, progress.get_chunk_flags().size(),
          StripeStream::Settings{.initial_window = window, .nominal_window = window});
    }
  }
  // Subscribers get a second copy, ahead of the others.
  for (const auto* host_ids : {&subscriber_ids, &recipient_ids}) {
    for (const HostId host_id : *host_ids) send_to_host(host_id, transfer.manifest);
  }
  send_to_collectors(transfer, transfer.manifest);
  schedule_run();
}

bool StripeExchange::advance_transfer(Transfer& transfer) {
  if (await_time(transfer.expiry_time)) return false;
  send_chunks(transfer);
  if (!transfer.is_complete() && await_time(transfer.review_time)) review_stripes(transfer);
  for (std::size_t index = 0; index < transfer.stripes.size(); ++index) {
    const Stripe& stripe = transfer.stripes[index];
    if (stripe.source && await_time(stripe.acknowledgement_time))
      acknowledge_stripe(transfer, index);
  }
  if (transfer.is_complete() || !await_time(transfer.notice_time)) return true;
  if (!needs_alert(transfer.get_record())) return false;
  send_notices(transfer);
  return true;
}

// The stripes have different collectors and sources, so the fastest shows what the link can carry.
void StripeExchange::review_stripes(Transfer& transfer) {
  Duration duration = Duration::max();
  for (const Stripe& stripe : transfer.stripes)
    duration = std::min(duration, stripe.progress.estimate_duration(get_time()));
  duration = std::max(duration, 4 * kMinReviewInterval);
  // Stripes advance unevenly on a slow link, and further fetchers would overload it.
  const bool is_slow_link = duration > kMaxComparedDuration && duration != Duration::max();
  const double min_share =
      is_slow_link ? 0 : to_milliseconds(transfer.review_interval) / to_milliseconds(duration) / 2;
  for (std::size_t index = 0; index < transfer.stripes.size(); ++index) {
    Stripe& stripe = transfer.stripes[index];
    if (stripe.progress.is_complete()) continue;
    const bool is_advancing = stripe.progress.review_progress(min_share, get_time());
    const bool has_working_source =
        stripe.source &&
        std::exchange(stripe.source->recent_chunk_count, 0) >= kMinSourceChunkCount;
    if (!stripe.progress.is_fetching()) {
      cancel_source(transfer, index);
    } else if (!stripe.source || (!is_advancing && !has_working_source)) {
      select_source(transfer, index);
    }
  }
  const Duration max_interval = (get_time() - transfer.start_time) * (is_slow_link ? 6 : 1) / 3;
  transfer.review_interval =
      std::clamp(std::min(duration / 4, max_interval), kMinReviewInterval, kMaxReviewInterval);
  transfer.review_time = get_time() + transfer.review_interval;
  schedule_run(transfer.review_time);
}

// The fetchers of one site ask different hosts, and each asks another after each failure.
void StripeExchange::select_source(Transfer& transfer, std::size_t stripe_index) {
  Stripe& stripe = transfer.stripes[stripe_index];
  const StripeProgress& progress = stripe.progress;
  const std::size_t attempt_index = progress.get_own_rank() + progress.get_failure_count();
  const std::size_t site_count =
      std::max(progress.get_stall_count(), kParentReviewCount) + 1 - kParentReviewCount;
  const std::vector<HostId>& collectors = get_collectors(
      transfer,
      transfer.tree.find_source(stripe_index, transfer.own_site, attempt_index % site_count));
  if (collectors.empty()) return;
  const HostId host_id = collectors[(stripe_index + attempt_index) % collectors.size()];
  if (stripe.source && stripe.source->host_id == host_id) return;
  if (stripe.source && !stripe.source->has_answered)
    stripe.silent_source_ids.insert(stripe.source->host_id);
  cancel_source(transfer, stripe_index);
  stripe.source = {host_id, std::vector<bool>(progress.get_chunk_flags().size())};
  stripe.acknowledgement_time = get_time();
}

void StripeExchange::cancel_source(Transfer& transfer, std::size_t stripe_index) {
  if (const auto source = std::exchange(transfer.stripes[stripe_index].source, std::nullopt)) {
    send_to_host(source->host_id,
                 StripeAcknowledgement{transfer.key, static_cast<std::uint8_t>(stripe_index)});
  }
}

void StripeExchange::record_delivery(Transfer& transfer, HostId sender_id,
                                     std::size_t chunk_index) {
  const std::size_t stripe_index = chunk_index % transfer.stripes.size();
  Stripe& stripe = transfer.stripes[stripe_index];
  if (!stripe.source) return;
  // A round trip can take longer than a review interval.
  if (stripe.source->host_id != sender_id && !stripe.source->has_answered &&
      stripe.silent_source_ids.erase(sender_id) > 0) {
    Source source{sender_id, stripe.source->has_delivered};
    cancel_source(transfer, stripe_index);
    stripe.source = std::move(source);
  }
  Source& source = *stripe.source;
  if (source.host_id != sender_id) return;
  source.has_delivered[chunk_index / transfer.stripes.size()] = true;
  source.has_answered = true;
  ++source.recent_chunk_count;
  stripe.acknowledgement_time =
      std::min(stripe.acknowledgement_time, get_time() + kAcknowledgementDelay);
}

void StripeExchange::send_notices(Transfer& transfer) {
  transfer.notice_time = get_time() + kNoticeInterval;
  schedule_run(transfer.notice_time);
  // The expiry time follows the newest chunk.
  if (transfer.expiry_time + kMaxStallTimeout < get_time() + kIdleTimeout) return;
  const Membership& membership = *context_.membership;
  const StripeNotice notice{compute_alert_key(transfer.get_record().alert_id)};
  for (const HostIndex host : membership.get_counted_site_hosts(get_own_site())) {
    if (host != context_.self && membership.get_layout().get_rank(host) < kMaxPartnerRank)
      send_datagram(context_, host, notice, DatagramSecurity::Plain);
  }
  downloader_.handle_stripe_notice(notice);
}

// In turns, so that the stripes advance equally when they share a link.
void StripeExchange::send_chunks(Transfer& transfer) {
  const std::size_t max_count =
      (get_collectors(transfer, transfer.own_site).size() == 1 ? 2 : 1) * kMaxCopyCount *
      count_stripe_chunks(std::max(transfer.get_record().alert_bytes, kMinBudgetedBytes));
  for (auto& [key, stream] : transfer.streams) stream.expire_chunks(get_time());
  for (bool has_sent = true; std::exchange(has_sent, false);) {
    for (auto& [key, stream] : transfer.streams) {
      if (transfer.sent_chunk_count == max_count) return;
      const auto& [subscriber_id, stripe_index] = key;
      const auto index = stream.take_next_chunk(
          transfer.stripes[stripe_index].progress.get_chunk_flags(), get_time());
      if (!index) continue;
      send_to_host(subscriber_id, transfer.chunks[*index * transfer.stripes.size() + stripe_index]);
      ++transfer.sent_chunk_count;
      transfer.expiry_time = get_time() + kIdleTimeout;
      has_sent = true;
    }
  }
  for (auto& [key, stream] : transfer.streams) schedule_run(stream.expire_chunks(get_time()));
}

// Requires a source.
void StripeExchange::acknowledge_stripe(Transfer& transfer, std::size_t stripe_index) {
  Stripe& stripe = transfer.stripes[stripe_index];
  send_to_host(stripe.source->host_id,
               StripeAcknowledgement{transfer.key, static_cast<std::uint8_t>(stripe_index),
                                     encode_bitmap(stripe.progress.get_chunk_flags()),
                                     encode_bitmap(stripe.source->has_delivered),
                                     stripe.progress.compute_share()});
  stripe.acknowledgement_time =
      stripe.progress.is_complete() ? kNever : get_time() + kSubscriptionInterval;
  schedule_run(stripe.acknowledgement_time);
}

void StripeExchange::route_alert(const Transfer& transfer) {
  Record record = transfer.get_record();
  for (const StripeChunk& chunk : transfer.chunks) record.encoded_alert += chunk.data;
  const auto origin = context_.membership->find_host(record.origin_id);
  if (origin &&
      !router_.route_record(*origin, AlertSource::Relay, LogKind::Relayed, std::move(record))) {
    ++context_.counters.malformed_message_count;
    context_.penalise_host(context_.get_host_id(*origin));
  }
}

bool StripeExchange::needs_alert(const Record& record) {
  return router_.needs_alert(LogKind::Relayed, record, compute_record_key(record));
}

StripeExchange::Transfer* StripeExchange::find_transfer(std::uint64_t key) {
  const auto found = std::ranges::find(transfers_, key, &Transfer::key);
  return found == transfers_.end() ? nullptr : &*found;
}

const std::vector<HostId>& StripeExchange::get_collectors(Transfer& transfer, SiteIndex site) {
  const auto [entry, is_new] = transfer.collectors.try_emplace(site);
  if (is_new) entry->second = list_collectors(*context_.membership, site);
  return entry->second;
}

StripeExchange::SiteIndex StripeExchange::get_own_site() const {
  return context_.membership->get_member(context_.self).site_index;
}

void StripeExchange::send_to_collectors(Transfer& transfer, const Datagram& datagram) {
  for (const HostId host_id : get_collectors(transfer, transfer.own_site))
    send_to_host(host_id, datagram);
}

void StripeExchange::send_to_host(HostId host_id, const Datagram& datagram) {
  const auto host = context_.membership->find_host(host_id);
  if (host && host != context_.self) send_datagram(context_, *host, datagram);
}

}  // namespace tocsin::overlay::wan
