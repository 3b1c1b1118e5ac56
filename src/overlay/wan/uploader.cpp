#include "overlay/wan/uploader.h"

#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

// Times per byte: for all partners of a site, for all its witnesses, and for one host on the LAN.
constexpr Duration kPartnerByteInterval = 125us;
constexpr Duration kWitnessByteInterval = 31us;
constexpr Duration kLanByteInterval = 1us;
constexpr Duration kWitnessRetention = 3min;
// At 50% loss a chunk takes two copies on average.
constexpr std::size_t kCreditPerChunk = 4;
constexpr std::size_t kExtraCreditChunkCount = 4;

std::uint64_t compute_credit_key(HostId host_id, bool is_relayed, std::uint64_t sequence) {
  return host_id ^ mix_bits(2 * sequence + (is_relayed ? 1 : 0));
}

}  // namespace

void Uploader::grant_credit(HostIndex host, const RecordChunk& offer) {
  credits_[compute_credit_key(context_.get_host_id(host), offer.is_relayed, offer.record.sequence)]
      .chunk_count =
      kCreditPerChunk * count_chunks(offer.record.alert_bytes) + kExtraCreditChunkCount;
}

std::size_t Uploader::send_chunk(HostIndex host, RecordChunk offer, ByteView encoded_alert,
                                 std::size_t chunk_index) {
  offer.chunk_index = static_cast<std::uint16_t>(chunk_index);
  offer.data = encoded_alert.substr(chunk_index * kChunkBytes, kChunkBytes);
  return send_datagram(context_, host, std::move(offer));
}

void Uploader::send_reply(HostIndex requester, const Datagram& datagram) {
  if (charge_bytes(requester, 0)) {
    charge_bytes(requester, send_datagram(context_, requester, datagram));
  }
}

void Uploader::handle_chunk_request(HostIndex requester, const ChunkRequest& request) {
  const std::uint64_t key =
      compute_credit_key(context_.get_host_id(requester), request.is_relayed, request.sequence);
  if (credits_.get_value(key).chunk_count == 0) return;
  Credit& credit = credits_[key];
  if (std::exchange(credit.last_request_id, request.request_id) == request.request_id) return;
  // A request costs at least one chunk, because it loads the alert.
  const std::size_t chunk_count = std::min(request.chunk_indexes.size(), credit.chunk_count);
  credit.chunk_count -= std::max<std::size_t>(chunk_count, 1);
  auto record = context_.load_record(to_log_kind(request.is_relayed), request.sequence);
  if (!record) return;
  const Bytes encoded_alert = std::exchange(record->encoded_alert, {});
  const RecordChunk offer{request.is_relayed, *record, request.request_id};
  for (const std::size_t index : std::span(request.chunk_indexes).first(chunk_count)) {
    if (index < count_chunks(encoded_alert.size())) {
      send_chunk(requester, offer, encoded_alert, index);
    }
  }
}

void Uploader::handle_claim_request(HostIndex requester, const ClaimRequest& request) {
  if (!may_request(requester)) return;
  const bool is_relayed = index_.find_records(LogKind::Verified, request.claim_key).empty();
  const LogKind log = to_log_kind(is_relayed);
  // Forgeries can share the claim of a true relayed alert.
  const auto candidates = index_.find_records(log, request.claim_key);
  auto record = candidates.empty()
                    ? std::nullopt
                    : context_.load_record(
                          log, candidates[context_.random.draw_index(candidates.size())].sequence);
  if (!record) return send_reply(requester, ClaimAbsence{request.claim_key});
  const Bytes encoded_alert = std::exchange(record->encoded_alert, {});
  if (encoded_alert.size() > request.max_alert_bytes ||
      (encoded_alert.size() > kSmallAlertBytes &&
       !admit_large_upload(requester, encoded_alert.size()))) {
    charge_bytes(requester, kChunkBytes);  // For loading it.
    return;
  }
  context_.sign_record(log, *record);
  const RecordChunk offer{is_relayed, *record};
  if (encoded_alert.size() > kChunkBytes) grant_credit(requester, offer);
  charge_bytes(requester, std::max(send_chunk(requester, offer, encoded_alert, 0),
                                   std::min(encoded_alert.size(), kSmallAlertBytes)));
}

void Uploader::handle_node_request(HostIndex requester, const NodeRequest& request) {
  if (!may_request(requester)) return;
  for (const std::uint64_t hash : request.hashes) {
    if (const auto node = index_.find_node(hash)) send_reply(requester, *node);
  }
}

Uploader::Budget Uploader::select_budget(HostIndex requester) {
  const Membership& membership = *context_.membership;
  if (membership.is_same_site(context_.self, requester)) {
    return {site_budget_, kLanByteInterval, 1s};
  }
  if (Partner* partner = partners_.find_partner(requester)) {
    const Duration interval = kPartnerByteInterval * partners_.get_site_pair_count();
    const Budget budget{partner->reply_budget, interval, interval * kSmallAlertBytes};
    if (!is_witness() || budget.limiter.try_add_cost(context_.current_time, {}, budget.capacity)) {
      return budget;
    }
  }
  const std::size_t site_size = membership.get_site_size(context_.self);
  const std::size_t witness_count =
      std::min(site_size, 1 + kMaxWitnessCount * site_size / membership.get_host_count());
  return {fleet_budget_, kWitnessByteInterval * witness_count, 1s};
}

bool Uploader::charge_bytes(HostIndex requester, std::size_t byte_count) {
  const Budget budget = select_budget(requester);
  return budget.limiter.try_add_cost(context_.current_time, budget.byte_interval * byte_count,
                                     budget.capacity);
}

bool Uploader::is_witness() const {
  return context_.current_time < witness_time_ + kWitnessRetention;
}

bool Uploader::may_request(HostIndex requester) {
  return (is_witness() || partners_.find_partner(requester) != nullptr ||
          context_.membership->is_same_site(context_.self, requester)) &&
         charge_bytes(requester, 0);
}

bool Uploader::admit_large_upload(HostIndex requester, std::size_t alert_bytes) {
  const Budget budget = select_budget(requester);
  // Hundreds of partners cannot each have a burst of this size, so for them only its mean is paid.
  if (context_.random.draw_index(alert_bytes) < kSmallAlertBytes &&
      partners_.find_partner(requester) != nullptr) {
    return true;
  }
  return (is_witness() || context_.membership->is_same_site(context_.self, requester)) &&
         large_upload_budget_.try_add_cost(
             context_.current_time, std::min<Duration>(budget.byte_interval * alert_bytes, 1min),
             {});
}

}  // namespace tocsin::overlay::wan
