#include "overlay/flood/alert_log.h"

#include <algorithm>
#include <cassert>

#include "overlay/hashing.h"

namespace tocsin::overlay {

Record AlertLog::Entry::to_offer() const {
  return {.sequence = sequence,
          .alert_id = alert_id,
          .claim = {build->service, build->build_id, bug_id},
          .is_contested = is_contested,
          .origin_id = origin_id,
          .alert_bytes = alert_bytes};
}

Record AlertLog::Entry::to_record() const {
  Record record = to_offer();
  if (payload) {
    record.signature = payload->signature;
    record.encoded_alert = payload->encoded_alert;
  }
  return record;
}

std::optional<Record> AlertLog::find_record(std::uint64_t sequence) const {
  const std::optional<std::size_t> index = find_index(sequence);
  return index ? std::optional(entries_[*index].to_record()) : std::nullopt;
}

void AlertLog::append_record(const Record& record, std::uint64_t key) {
  assert(!contains_key(key));
  key_set_.insert(key);
  keys_.push_back(key);
  const ServiceBuild build{record.claim.service, record.claim.build_id};
  const bool has_previous_build = !entries_.empty() && *entries_.back().build == build;
  entries_.push_back(
      {++head_, record.alert_id, record.claim.bug_id,
       has_previous_build ? entries_.back().build : std::make_shared<ServiceBuild>(build),
       record.origin_id, record.alert_bytes, record.is_contested});
  if (record.signature.empty() && record.encoded_alert.empty()) return;
  entries_.back().payload =
      std::make_unique<Entry::Payload>(Entry::Payload{record.signature, record.encoded_alert});
}

void AlertLog::set_signature(std::uint64_t sequence, Bytes signature) {
  std::unique_ptr<Entry::Payload>& payload = entries_[find_index(sequence).value()].payload;
  if (!payload) payload = std::make_unique<Entry::Payload>();
  payload->signature = std::move(signature);
}

void AlertLog::remove_record(std::uint64_t sequence) {
  const auto index = static_cast<std::ptrdiff_t>(find_index(sequence).value());
  key_set_.erase(keys_[index]);
  keys_.erase(keys_.begin() + index);
  entries_.erase(entries_.begin() + index);
}

void AlertLog::summarise_log(SyncRequest& request) const {
  request.bucket_digests =
      compute_digests(request.salt, std::min(kMaxBucketCount, (keys_.size() + 3) / 4));
}

RecordBatch AlertLog::list_offers(const SyncRequest& request) const {
  const auto digests = compute_digests(request.salt, request.bucket_digests.size());
  const auto is_in_equal_bucket = [&](std::uint64_t key) {
    if (digests.empty()) return false;
    const std::size_t bucket = mix_bits(key ^ request.salt) % digests.size();
    return digests[bucket] == request.bucket_digests[bucket];
  };
  RecordBatch batch{request.log, request.after_sequence, head_, head_};
  for (std::size_t index = find_index_after(request.after_sequence); index < keys_.size();
       ++index) {
    if (is_in_equal_bucket(keys_[index])) continue;
    if (batch.records.size() == kMaxBatchRecordCount) {
      batch.through_sequence = entries_[index].sequence - 1;
      break;
    }
    batch.records.push_back(entries_[index].to_offer());
  }
  return batch;
}

std::size_t AlertLog::find_index_after(std::uint64_t sequence) const {
  return std::partition_point(entries_.begin(), entries_.end(),
                              [&](const Entry& entry) { return entry.sequence <= sequence; }) -
         entries_.begin();
}

std::optional<std::size_t> AlertLog::find_index(std::uint64_t sequence) const {
  const std::size_t index = find_index_after(sequence);
  if (index == 0 || entries_[index - 1].sequence != sequence) return std::nullopt;
  return index - 1;
}

std::vector<std::uint64_t> AlertLog::compute_digests(std::uint64_t salt,
                                                     std::size_t bucket_count) const {
  std::vector<std::uint64_t> digests(bucket_count);
  if (bucket_count == 0) return digests;
  for (const std::uint64_t key : keys_) {
    const std::uint64_t hash = mix_bits(key ^ salt);
    digests[hash % bucket_count] += mix_bits(hash + salt);
  }
  return digests;
}

}  // namespace tocsin::overlay
