#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "overlay/protocol/messages.h"

namespace tocsin::overlay {

// Records in sequence order, with set reconciliation. It lives in memory: sequences restart with
// the process, and peers' cursors restart with each link.
//
// Each record has a key, and two hosts that hold the same key have nothing to exchange for it.
// Keys are hashed into buckets with a salt that the requester draws, so a third host cannot
// construct records whose digests cancel.
class AlertLog {
 public:
  // A Record in half its size: a verified log holds every stored alert, and most of its records
  // have the same build and no payload.
  struct Entry {
    struct Payload {
      Bytes signature;
      Bytes encoded_alert;
    };

    [[nodiscard]] Record to_offer() const;
    [[nodiscard]] Record to_record() const;

    std::uint64_t sequence = 0;
    AlertId alert_id;
    BugId bug_id;
    std::shared_ptr<const ServiceBuild> build;
    HostId origin_id = 0;
    std::uint32_t alert_bytes = 0;
    bool is_contested = false;
    std::unique_ptr<Payload> payload;  // Null if both of its parts are empty.
  };

  [[nodiscard]] std::uint64_t get_head() const { return head_; }
  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] bool contains_key(std::uint64_t key) const { return key_set_.contains(key); }
  [[nodiscard]] std::optional<Record> find_record(std::uint64_t sequence) const;

  // Assigns the next sequence. Requires !contains_key(key).
  void append_record(const Record& record, std::uint64_t key);
  // Both require that the record exists.
  void set_signature(std::uint64_t sequence, Bytes signature);
  void remove_record(std::uint64_t sequence);

  // Fills in the digests of this log, with about four records per bucket.
  void summarise_log(SyncRequest& request) const;
  // Returns at most kMaxBatchRecordCount offers.
  [[nodiscard]] RecordBatch list_offers(const SyncRequest& request) const;

 private:
  // The index of the first record whose sequence is greater than `sequence`.
  [[nodiscard]] std::size_t find_index_after(std::uint64_t sequence) const;
  [[nodiscard]] std::optional<std::size_t> find_index(std::uint64_t sequence) const;
  [[nodiscard]] std::vector<std::uint64_t> compute_digests(std::uint64_t salt,
                                                           std::size_t bucket_count) const;

  std::uint64_t head_ = 0;
  std::vector<Entry> entries_;
  std::vector<std::uint64_t> keys_;  // Parallel to entries_.
  std::unordered_set<std::uint64_t> key_set_;
};

}  // namespace tocsin::overlay
