#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/time.h"
#include "network_hooks/linux/service_memory.h"
#include "platform/file_descriptor.h"

namespace tocsin {

struct CapturedRecord {
  CaptureRecord header;
  Bytes data;

  [[nodiscard]] TimePoint get_time() const { return TimePoint(Duration(header.time_ns)); }
};

// For each ring, the number of its next record.
using RingCursors = std::array<std::uint32_t, kRingCount>;
using RecordPredicate = std::function<bool(const CaptureRecord&)>;

// The kernel and the guard access these words concurrently.
template <typename Word>
[[nodiscard]] Word load_shared(const Word& word) {
  return __atomic_load_n(&word, __ATOMIC_ACQUIRE);
}
template <typename Word>
void store_shared(Word& word, std::type_identity_t<Word> value) {
  __atomic_store_n(&word, value, __ATOMIC_RELEASE);
}

[[nodiscard]] inline __u64 to_kernel_time(TimePoint time) {
  return std::max<std::int64_t>(time.time_since_epoch().count(), 0);
}

// A view of service_memory.h. Reading never delays a writer, and never returns a record that a
// writer has overwritten in part.
class CaptureRings {
 public:
  // main_block_count is as in count_ring_blocks.
  [[nodiscard]] static Result<CaptureRings> map_file(const FileDescriptor& file,
                                                     std::uint32_t main_block_count);
  CaptureRings(std::shared_ptr<CaptureBlock> blocks, std::uint32_t main_block_count)
      : blocks_(std::move(blocks)), main_block_count_(main_block_count) {}

  [[nodiscard]] ServiceControl& get_control() const {
    return *reinterpret_cast<ServiceControl*>(blocks_.get());
  }
  [[nodiscard]] RingCursors get_cursors() const;
  // The cursors from which the records up to `end` can still exist.
  [[nodiscard]] RingCursors get_oldest_cursors(const RingCursors& end) const;
  [[nodiscard]] std::size_t get_size() const;

  // Appends the selected records from `begin` up to `end`, ring by ring. Returns false if any
  // record in that range was lost.
  bool copy_records(const RingCursors& begin, const RingCursors& end,
                    const RecordPredicate& is_selected, std::vector<CapturedRecord>& records) const;

 private:
  bool copy_ring(std::uint32_t ring_index, std::uint32_t begin, std::uint32_t end,
                 const RecordPredicate& is_selected, std::vector<CapturedRecord>& records) const;

  std::shared_ptr<CaptureBlock> blocks_;
  std::uint32_t main_block_count_;
};

// Adds a record of a datagram to the earlier ones in `datagram`. Returns whether it is now whole.
[[nodiscard]] bool join_datagram(const CapturedRecord& record, Bytes& datagram);

// By time.
void sort_records(std::vector<CapturedRecord>& records);
// Adds the records of `other` that `records` lacks. Both are sorted.
void merge_records(std::span<const CapturedRecord> other, std::vector<CapturedRecord>& records);

}  // namespace tocsin
