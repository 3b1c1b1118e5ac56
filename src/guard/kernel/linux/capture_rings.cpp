#include "guard/kernel/linux/capture_rings.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "network_hooks/linux/flow_key.h"

namespace tocsin {
namespace {

// A writer on another CPU commits its record within microseconds.
constexpr std::uint32_t kMaxUncommittedRecordCount = 64;
constexpr int kMaxCommitPollCount = 2000;

std::size_t count_bytes(std::uint32_t main_block_count) {
  return get_first_block_index(kRingCount, main_block_count) * sizeof(CaptureBlock);
}

bool await_commit(const CaptureRecord& record, std::uint32_t number, bool is_recent) {
  for (int count = 0; load_shared(record.commit_number) != number + 1; ++count) {
    if (!is_recent || count == kMaxCommitPollCount) return false;
    __builtin_ia32_pause();
  }
  return record.time_ns != 0;  // Zeros would pass for the record before number 0.
}

// The records of one packet have the same time, and ascending numbers.
constexpr auto kGetOrderKey = [](const CapturedRecord& record) {
  return std::tuple(record.header.time_ns, record.header.commit_number,
                    record.header.data_position);
};

}  // namespace

Result<CaptureRings> CaptureRings::map_file(const FileDescriptor& file,
                                            std::uint32_t main_block_count) {
  if (!std::has_single_bit(main_block_count))
    return make_error("main_block_count={} is not a power of two", main_block_count);
  const std::size_t byte_count = count_bytes(main_block_count);
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error("cannot map {} bytes of capture", byte_count);
  return CaptureRings({static_cast<CaptureBlock*>(address),
                       [byte_count](void* start) { munmap(start, byte_count); }},
                      main_block_count);
}

std::size_t CaptureRings::get_size() const { return count_bytes(main_block_count_); }

RingCursors CaptureRings::get_cursors() const {
  RingCursors cursors{};
  for (std::uint32_t index = 0; index < kRingCount; ++index)
    cursors[index] = static_cast<std::uint32_t>(load_shared(get_control().counters.cursors[index]));
  return cursors;
}

RingCursors CaptureRings::get_oldest_cursors(const RingCursors& end) const {
  RingCursors cursors = end;
  for (std::uint32_t index = 0; index < kRingCount; ++index)
    cursors[index] -= count_ring_blocks(index, main_block_count_) * kBlockRecordCount;
  return cursors;
}

bool CaptureRings::copy_records(const RingCursors& begin, const RingCursors& end,
                                const RecordPredicate& is_selected,
                                std::vector<CapturedRecord>& records) const {
  bool is_complete = true;
  for (std::uint32_t index = 0; index < kRingCount; ++index)
    is_complete &= copy_ring(index, begin[index], end[index], is_selected, records);
  return is_complete;
}

bool CaptureRings::copy_ring(std::uint32_t ring_index, std::uint32_t begin, std::uint32_t end,
                             const RecordPredicate& is_selected,
                             std::vector<CapturedRecord>& records) const {
  const std::span blocks(blocks_.get() + get_first_block_index(ring_index, main_block_count_),
                         count_ring_blocks(ring_index, main_block_count_));
  const std::size_t index_mask = blocks.size() - 1;
  const auto capacity = static_cast<std::uint32_t>(blocks.size() * kBlockRecordCount);
  const __u64& shared_cursor = get_control().counters.cursors[ring_index];
  bool is_complete = end - begin <= capacity;
  if (!is_complete) begin = end - capacity;
  // A ring that has not been filled has no records below number 0.
  const bool is_filled = blocks.back().records[kBlockRecordCount - 1].time_ns != 0;
  if (!is_filled && end - begin > end) begin = 0;
  for (std::uint32_t number = begin; number != end; ++number) {
    const CaptureRecord& shared_header =
        blocks[number / kBlockRecordCount & index_mask].records[number % kBlockRecordCount];
    if (!await_commit(shared_header, number, end - number <= kMaxUncommittedRecordCount)) {
      is_complete = false;
      continue;
    }
    const CaptureRecord header = shared_header;
    if (header.length > kMaxRecordBytes || !is_selected(header)) continue;
    const __u8* data = &blocks[header.data_position / kBlockDataBytes & index_mask]
                            .data[header.data_position % kBlockDataBytes];
    Bytes copy(reinterpret_cast<const char*>(data), header.length);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // x86-64 keeps the order of loads.
    const __u64 cursor = load_shared(shared_cursor);
    if (static_cast<std::uint32_t>(cursor) - number <= capacity &&
        static_cast<std::uint32_t>(cursor >> 32) - header.data_position <=
            blocks.size() * kBlockDataBytes) {
      records.push_back({header, std::move(copy)});
    } else {
      is_complete = false;
    }
  }
  return is_complete;
}

bool join_datagram(const CapturedRecord& record, Bytes& datagram) {
  if (record.header.sequence != datagram.size()) datagram.clear();
  if (record.header.sequence == datagram.size()) datagram += record.data;
  return datagram.size() == record.header.initial_sequence;
}

// Each ring is nearly in order already, which suits a merge sort.
void sort_records(std::vector<CapturedRecord>& records) {
  std::ranges::stable_sort(records, {}, kGetOrderKey);
}

void merge_records(std::span<const CapturedRecord> other, std::vector<CapturedRecord>& records) {
  std::vector<CapturedRecord> missing;
  std::ranges::set_difference(other, records, std::back_inserter(missing), {}, kGetOrderKey,
                              kGetOrderKey);
  const auto middle = records.insert(records.end(), std::move_iterator(missing.begin()),
                                     std::move_iterator(missing.end()));
  std::ranges::inplace_merge(records, middle, {}, kGetOrderKey);
}

}  // namespace tocsin
