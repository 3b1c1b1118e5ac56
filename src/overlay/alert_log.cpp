#include "overlay/alert_log.h"

#include <algorithm>
#include <cassert>

#include "overlay/hashing.h"

namespace tocsin::overlay {

Record* AlertLog::find_record(std::uint64_t sequence) {
  const std::size_t index = find_index_after(sequence);
  return index > 0 && records_[index - 1].sequence == sequence ? &records_[index - 1] : nullptr;
}

Record& AlertLog::append_record(Record record, std::uint64_t key) {
  assert(!contains_key(key));
  key_set_.insert(key);
  keys_.push_back(key);
  record.sequence = ++head_;
  return records_.emplace_back(std::move(record));
}

void AlertLog::remove_record(std::uint64_t sequence) {
  assert(find_record(sequence) != nullptr);
  const auto index = static_cast<std::ptrdiff_t>(find_index_after(sequence)) - 1;
  key_set_.erase(keys_[index]);
  keys_.erase(keys_.begin() + index);
  records_.erase(records_.begin() + index);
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
    const Record& record = records_[index];
    if (batch.records.size() == kMaxBatchRecordCount) {
      batch.through_sequence = record.sequence - 1;
      break;
    }
    batch.records.push_back({record.sequence,
                             record.alert_id,
                             record.claim,
                             record.is_contested,
                             record.origin_id,
                             {},
                             {},
                             record.alert_bytes});
  }
  return batch;
}

std::size_t AlertLog::find_index_after(std::uint64_t sequence) const {
  return std::partition_point(records_.begin(), records_.end(),
                              [&](const Record& record) { return record.sequence <= sequence; }) -
         records_.begin();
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
