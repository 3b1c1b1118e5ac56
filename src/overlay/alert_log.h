#pragma once

#include <cstdint>
#include <unordered_set>
#include <vector>

#include "overlay/messages.h"

namespace tocsin::overlay {

// Records in sequence order, with set reconciliation. It lives in memory: sequences restart with
// the process, and peers' cursors restart with each link.
//
// Each record has a key, and two hosts that hold the same key have nothing to exchange for it.
// Keys are hashed into buckets with a salt that the requester draws, so a third host cannot
// construct records whose digests cancel.
class AlertLog {
 public:
  [[nodiscard]] std::uint64_t get_head() const { return head_; }
  [[nodiscard]] const std::vector<Record>& get_records() const { return records_; }
  [[nodiscard]] bool contains_key(std::uint64_t key) const { return key_set_.contains(key); }
  // The pointer is valid until the log is modified.
  [[nodiscard]] Record* find_record(std::uint64_t sequence);

  // Assigns the next sequence. Requires !contains_key(key).
  Record& append_record(Record record, std::uint64_t key);
  // Requires that the record exists.
  void remove_record(std::uint64_t sequence);

  // Fills in the digests of this log, with about four records per bucket.
  void summarise_log(SyncRequest& request) const;
  // Returns at most kMaxBatchRecordCount offers.
  [[nodiscard]] RecordBatch list_offers(const SyncRequest& request) const;

 private:
  // The index of the first record whose sequence is greater than `sequence`.
  [[nodiscard]] std::size_t find_index_after(std::uint64_t sequence) const;
  [[nodiscard]] std::vector<std::uint64_t> compute_digests(std::uint64_t salt,
                                                           std::size_t bucket_count) const;

  std::uint64_t head_ = 0;
  std::vector<Record> records_;
  std::vector<std::uint64_t> keys_;  // Parallel to records_.
  std::unordered_set<std::uint64_t> key_set_;
};

}  // namespace tocsin::overlay
