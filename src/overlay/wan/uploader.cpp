#include "overlay/wan/uploader.h"

#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMeanAllowedAlertBytes = 4000;
constexpr Duration kAllowanceDuration = 3s;
// Times per byte: for all partners of a site, for all its witnesses, and for one host on the LAN.
constexpr Duration kPartnerByteInterval = 100us;
constexpr Duration kWitnessByteInterval = 50us;
constexpr Duration kLanByteInterval = 1us;
constexpr std::size_t kMaxBurstWitnessCount = 4;
constexpr Duration kReplyBurst = 1s;
constexpr Duration kUploadBurst = 30s;
constexpr Duration kUploadSlot = 500ms;
// Earlier repetitions of a request have probably crossed the reply, or are hostile. They get only
// the first kSpareReplyBurst of the budget, which other requests do not miss.
constexpr Duration kMinRepetitionInterval = 1500ms;
constexpr Duration kSpareReplyBurst = kReplyBurst / 4;
constexpr Duration kRepetitionIntervalPerWitness = 250ms;
constexpr Duration kWitnessRetention = 3min;
// At 50% loss a chunk takes two copies on average, and more behind a full queue.
constexpr std::size_t kCreditPerChunk = 10;
constexpr std::size_t kRequestedCreditPerChunk = 3;
// A host of this site that has had more replies leaves half of the LAN budget to the others.
constexpr std::uint32_t kPriorityReplyCount = 4;
constexpr std::size_t kFirstChunkCredit = 2;
constexpr std::size_t kMaxLoadCount = 64;
// The rounds of offers, and the requests that follow the last.
constexpr Duration kSingleChunkCreditDuration = 5s;

std::uint64_t compute_credit_key(HostId host_id, bool is_relayed, std::uint64_t sequence) {
  return host_id ^ mix_bits(2 * sequence + (is_relayed ? 1 : 0));
}

}  // namespace

bool try_compress_record(Record& offer, Bytes& encoded_alert) {
  std::optional<Bytes> compressed_alert = compress_alert(encoded_alert);
  if (!compressed_alert) return false;
  encoded_alert = std::move(*compressed_alert);
  offer.alert_bytes = encoded_alert.size();
  offer.sequence |= kCompressedSequenceBit;
  return true;
}

void Uploader::grant_allowance(Partner& partner) const {
  partner.allowed_bytes = kSmallAlertBytes;
  partner.allowance_expiry_time = context_.current_time + kAllowanceDuration;
}

void Uploader::grant_credit(HostIndex host, const RecordChunk& offer) {
  const std::size_t chunk_count = count_chunks(offer.record.alert_bytes);
  credits_[compute_credit_key(context_.get_host_id(host), offer.is_relayed,
                              offer.record.sequence)] = {
      .chunk_count = kFirstChunkCredit + kCreditPerChunk * (chunk_count - 1),
      .expiry_time =
          chunk_count == 1 ? context_.current_time + kSingleChunkCreditDuration : kNever};
}

void Uploader::send_offer(HostIndex host, const RecordChunk& offer) {
  const bool is_compressed = (offer.record.sequence & kCompressedSequenceBit) != 0;
  send_datagram(context_, host, is_compressed ? Datagram(CompressedChunk{offer}) : Datagram(offer));
}

std::size_t Uploader::send_chunk(HostIndex host, RecordChunk offer, ByteView encoded_alert,
                                 std::size_t chunk_index) {
  offer.chunk_index = static_cast<std::uint16_t>(chunk_index);
  offer.data = encoded_alert.substr(chunk_index * kChunkBytes, kChunkBytes);
  if (is_universal_alert(encoded_alert)) return send_datagram(context_, host, std::move(offer));
  if (get_alert_version(encoded_alert) == 3)
    return send_datagram(context_, host, Version3Chunk{std::move(offer)});
  if ((offer.record.sequence & kCompressedSequenceBit) != 0)
    return send_datagram(context_, host, CompressedChunk{std::move(offer)});
  return send_datagram(context_, host, NewerChunk{std::move(offer)});
}

void Uploader::send_reply(HostIndex requester, const Datagram& datagram) {
  if (charge_bytes(requester, 0)) {
    charge_bytes(requester, send_datagram(context_, requester, datagram));
  }
}

void Uploader::handle_chunk_request(HostIndex requester, const ChunkRequest& request) {
  const std::uint64_t key =
      compute_credit_key(context_.get_host_id(requester), request.is_relayed, request.sequence);
  if (credits_.get_value(key).chunk_count == 0 || request.chunk_indexes.empty()) return;
  Credit& credit = credits_[key];
  const std::pair identity(request.request_id, request.chunk_indexes.front());
  if (context_.current_time >= credit.expiry_time ||
      std::exchange(credit.last_request, identity) == identity)
    return;
  const std::size_t chunk_count = std::min(request.chunk_indexes.size(), credit.chunk_count);
  credit.chunk_count -= chunk_count;
  auto record = context_.load_record(to_log_kind(request.is_relayed),
                                     request.sequence & ~kCompressedSequenceBit);
  if (!record) return;
  Bytes encoded_alert = std::exchange(record->encoded_alert, {});
  if (record->sequence != request.sequence) try_compress_record(*record, encoded_alert);
  const RecordChunk offer{request.is_relayed, *record, request.request_id};
  for (const std::size_t index : std::span(request.chunk_indexes).first(chunk_count)) {
    if (index >= count_chunks(encoded_alert.size())) continue;
    const std::size_t byte_count = send_chunk(requester, offer, encoded_alert, index);
    if (credit.is_requested) charge_upload(requester, offer.get_log(), byte_count);
  }
}

void Uploader::handle_claim_request(HostIndex requester, const ClaimRequest& request) {
  handle_request(requester, request);
}

void Uploader::handle_node_request(HostIndex requester, const NodeRequest& request) {
  for (const IndexHash hash : request.hashes) handle_request(requester, hash);
}

void Uploader::handle_request(HostIndex requester, IndexRequest request) {
  serve_queued_requests();
  if (charge_bytes(requester, 0)) {
    answer_request(requester, request);
  } else if (has_budget_for(requester) &&
             !context_.membership->is_same_site(context_.self, requester)) {
    queueing_time_ = context_.current_time;
    queue_.add_request(requester, request,
                       reply_counts_.get_value(requester).get_count(context_.current_time));
  }
}

void Uploader::serve_queued_requests() {
  while (fleet_budget_.try_add_cost(context_.current_time, {}, kReplyBurst)) {
    const auto next = queue_.pop_request();
    if (!next) return;
    // A request for an unknown node gets no reply, but has used its site's turn.
    reply_counts_[next->first].add_event(context_.current_time);
    answer_request(next->first, next->second);
  }
}

void Uploader::answer_request(HostIndex requester, const IndexRequest& request) {
  if (const auto* claim_request = std::get_if<ClaimRequest>(&request)) {
    answer_claim_request(requester, *claim_request);
  } else if (const auto node = index_.find_node(std::get<IndexHash>(request))) {
    send_reply(requester, *node);
  }
}

void Uploader::answer_claim_request(HostIndex requester, const ClaimRequest& request) {
  const std::uint64_t repetition_key =
      mix_bits(mix_bits(context_.get_host_id(requester)) + request.claim_key);
  if (repetitions_.get_value(repetition_key).next_time > context_.current_time &&
      !fleet_budget_.has_capacity(context_.current_time, kSpareReplyBurst)) {
    // The alert may have been lost, and a closed host stops waiting for a silent witness.
    return send_reply(requester, ClaimDeferral{});
  }
  const bool is_relayed = index_.find_records(LogKind::Verified, request.claim_key).empty();
  const LogKind log = to_log_kind(is_relayed);
  // Forgeries can share the claim of a true relayed alert.
  const auto candidates = index_.find_records(log, request.claim_key);
  std::optional<Record> record;
  if (!candidates.empty()) {
    const std::size_t index = context_.random.draw_index(candidates.size());
    record = context_.load_record(log, candidates[index].sequence);
  }
  // Only some variants of a verified claim are stored, usually the first among them.
  for (std::size_t index = 0; !record && index < std::min(candidates.size(), kMaxLoadCount);
       ++index)
    record = context_.load_record(log, candidates[index].sequence);
  if (!record) return send_reply(requester, ClaimAbsence{request.claim_key});
  Bytes encoded_alert = std::exchange(record->encoded_alert, {});
  Datagram deferral = ClaimDeferral{};
  if (static_cast<std::uint8_t>(request.max_alert_bytes) == kExtensionMark) {
    deferral = DescribedDeferral{request.claim_key, record->alert_id,
                                 encoded_alert.substr(0, kAlertHeaderBytes)};
    try_compress_record(*record, encoded_alert);
  } else if (may_be_unknown_to_peers(encoded_alert)) {
    // Release 0.5.0 would ignore the chunks, and stay closed until it is upgraded.
    return send_reply(requester, ClaimAbsence{request.claim_key});
  }
  if (encoded_alert.size() > request.max_alert_bytes ||
      (encoded_alert.size() > kChunkBytes && !admit_upload(requester, log, encoded_alert.size()))) {
    charge_bytes(requester, kChunkBytes);  // Mostly for loading it.
    send_datagram(context_, requester, deferral);
    return;
  }
  if (encoded_alert.size() <= kChunkBytes && candidates.size() == 1 &&
      !context_.membership->is_same_site(context_.self, requester)) {
    // The more witnesses this site has, the less a requester depends on this one.
    const Duration max_interval = std::max<Duration>(
        kMinRepetitionInterval, kRepetitionIntervalPerWitness * estimate_site_witness_count());
    Repetition& repetition = repetitions_[repetition_key];
    repetition.next_time =
        context_.current_time +
        compute_backoff(kMinRepetitionInterval, repetition.sent_count++, max_interval);
  }
  context_.sign_record(log, *record);
  const RecordChunk offer{is_relayed, *record};
  if (encoded_alert.size() > kChunkBytes) {
    credits_[compute_credit_key(context_.get_host_id(requester), is_relayed, record->sequence)] = {
        kRequestedCreditPerChunk * count_chunks(encoded_alert.size()), true};
  }
  // The second term pays for the credit, and leaves index nodes a larger share of the budget.
  charge_bytes(requester, send_chunk(requester, offer, encoded_alert, 0) +
                              std::min(encoded_alert.size(), kSmallAlertBytes));
}

Partner* Uploader::find_allowed_partner(HostIndex requester) {
  Partner* partner = partners_.find_partner(requester);
  const bool is_allowed = partner != nullptr && partner->allowed_bytes > 0 &&
                          context_.current_time < partner->allowance_expiry_time;
  return is_allowed ? partner : nullptr;
}

Duration Uploader::get_byte_interval(HostIndex requester) const {
  if (context_.membership->is_same_site(context_.self, requester)) return kLanByteInterval;
  return kWitnessByteInterval * estimate_site_witness_count();
}

std::size_t Uploader::estimate_site_witness_count() const {
  const std::size_t site_size = context_.membership->get_site_size(context_.self);
  return std::min(site_size,
                  1 + kMaxWitnessCount * site_size / context_.membership->get_host_count());
}

bool Uploader::charge_bytes(HostIndex requester, std::size_t byte_count) {
  if (Partner* partner = find_allowed_partner(requester)) {
    partner->allowed_bytes -= static_cast<std::int64_t>(byte_count);
    return true;
  }
  const bool is_remote = !context_.membership->is_same_site(context_.self, requester);
  RateLimiter& budget = is_remote ? fleet_budget_ : site_budget_;
  const TimePoint time = context_.current_time;
  const bool has_priority =
      is_remote || reply_counts_.get_value(requester).get_count(time) < kPriorityReplyCount;
  const bool is_admitted = has_budget_for(requester) &&
                           budget.try_add_cost(time, get_byte_interval(requester) * byte_count,
                                               has_priority ? kReplyBurst : kReplyBurst / 2);
  if (is_admitted && byte_count > 0) reply_counts_[requester].add_event(time);
  if (is_admitted && is_remote) queue_.charge_site(requester, byte_count);
  return is_admitted;
}

bool Uploader::has_budget_for(HostIndex requester) const {
  // In a small fleet, a witness that was cut off may hold the only copy of an alert.
  return context_.current_time < witness_time_ + kWitnessRetention ||
         (partners_.is_small_fleet() &&
          context_.membership->get_member(context_.self).is_counted) ||
         context_.membership->is_same_site(context_.self, requester);
}

bool Uploader::admit_upload(HostIndex requester, LogKind log, std::size_t alert_bytes) {
  if (context_.membership->is_same_site(context_.self, requester)) return true;
  const TimePoint time = context_.current_time;
  // All partners can use their first credit at once, so only its mean size is affordable.
  Partner* partner = find_allowed_partner(requester);
  if (partner != nullptr && partner->upload_budget.try_add_cost(time, {}, 1s) &&
      context_.random.draw_index(alert_bytes) < kMeanAllowedAlertBytes)
    return true;
  if (partner != nullptr) partner->allowed_bytes = 0;

  // The same holds for many witnesses. Each draws a size limit once per slot, whatever the demand.
  if (time >= slot_end_time_) {
    slot_end_time_ = time + kUploadSlot;
    slot_alert_bytes_ = static_cast<double>(kUploadSlot / 2 / get_byte_interval(requester)) /
                        (1 - context_.random.draw_fraction());
  }
  const bool allows_burst = estimate_site_witness_count() <= kMaxBurstWitnessCount;
  // An advance keeps requesters from collecting many credits before they use one.
  return has_budget_for(requester) &&
         (allows_burst || alert_bytes <= kSmallAlertBytes ||
          static_cast<double>(alert_bytes) <= slot_alert_bytes_) &&
         upload_budgets_[log].try_add_cost(time, get_byte_interval(requester) * alert_bytes / 2,
                                           allows_burst ? kUploadBurst : 1s);
}

void Uploader::charge_upload(HostIndex requester, LogKind log, std::size_t byte_count) {
  RateLimiter& budget = context_.membership->is_same_site(context_.self, requester)
                            ? site_budget_
                            : upload_budgets_[log];
  budget.add_cost(context_.current_time, get_byte_interval(requester) * byte_count);
  if (Partner* partner = partners_.find_partner(requester)) {
    partner->upload_budget.add_cost(
        context_.current_time, kPartnerByteInterval * partners_.get_site_pair_count() * byte_count);
  }
}

}  // namespace tocsin::overlay::wan
