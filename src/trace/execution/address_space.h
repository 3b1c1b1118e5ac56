#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "sandbox/linux/binary/module_map.h"
#include "sandbox/pages.h"
#include "trace/symbolic/value.h"

namespace tocsin {

// Totals over all address spaces of one trace.
struct MemoryCounters {
  std::size_t page_count = 0;
  std::uint64_t page_read_count = 0;
  std::uint64_t last_page_version = 0;
};

// What a range has become. Unknown makes the tracer read the mappings from /proc again.
enum class MappingChange : std::uint8_t { Unknown, Unmapped, WritableData, UnwritableData };

// A write-back cache of one tracee's memory, with a shadow for each byte.
// Invariants:
// - With other tasks, flush_writes transfers exactly the bytes that were stored, so it cannot undo
// what the kernel
//   wrote to the same page for another thread.
// - A stale page is read again on first use. A byte that has changed becomes concrete. Writes must
//   be flushed before any call that makes pages stale.
// - A failed access has no effect.
class AddressSpace {
 public:
  explicit AddressSpace(MemoryCounters& counters) : counters_(counters) {}

  // Returns the address space of a forked child. Requires that writes are flushed.
  [[nodiscard]] AddressSpace fork_pages() const;

  // Call after the tracee has run. Later transfers go through task_id, and shared pages are stale.
  void select_task(int task_id);
  // Makes every writable page stale.
  void refresh_pages();
  // Without other tasks, it also transfers short gaps between stores, which saves page lookups.
  [[nodiscard]] bool flush_writes(bool has_other_tasks);

  // These fail where the tracee's own access would fault or would grow its stack.
  [[gnu::always_inline]] bool load(std::uint64_t address, ShadowedPointer destination,
                                   std::size_t size) {
    Page* page = find_page(address);
    const std::size_t offset = address % kPageSize;
    if (page == nullptr) return false;
    if (offset + size > kPageSize) return load_across_pages(address, destination, size);
    destination.copy_from({&page->bytes[offset], page->shadows.empty() ? concrete_shadows.data()
                                                                       : &page->shadows[offset]},
                          size);
    return true;
  }
  // Requires size <= kPageSize.
  bool store(std::uint64_t address, ShadowedPointer source, std::size_t size);
  // Returns 0 if the word is not readable.
  std::uint64_t load_word(std::uint64_t address);

  // Returns the values of the readable prefix of the range.
  [[nodiscard]] Bytes load_bytes(std::uint64_t address, std::size_t size);
  [[nodiscard]] bool is_privately_writable(std::uint64_t address, std::size_t size);
  // Stores concrete bytes. The range must be writable.
  void store_bytes(std::uint64_t address, Bytes bytes);

  // Changes only the shadow, for a byte that the kernel or a native instruction has written.
  void set_shadow(std::uint64_t address, Shadow shadow);
  // Makes the range concrete, and stale unless the tracer has stored it on the tracee's behalf.
  void note_native_write(std::uint64_t address, std::uint64_t size);
  void mark_nondeterministic(std::uint64_t address, std::uint64_t size);
  // False if the range is certainly concrete. Reads nothing from the tracee.
  [[nodiscard]] bool may_have_shadows(std::uint64_t address, std::uint64_t size) const;

  // Call after the mappings of a range have changed.
  void invalidate_mappings(std::uint64_t address, std::uint64_t size, MappingChange change);
  void move_pages(std::uint64_t source, std::uint64_t destination, std::uint64_t size);

  struct PageStatus {
    std::uint64_t version = 0;  // Changes with the content or shadows; 0 if it is not readable.
    bool is_writable = false;
    bool is_executable = false;
    bool is_shared = false;
  };
  PageStatus get_page_status(std::uint64_t address);
  const ModuleMap& get_modules() { return *share_modules(); }
  const std::shared_ptr<const ModuleMap>& share_modules();

 private:
  struct Page {
    PageStatus status;
    std::uint64_t address = 0;
    std::uint64_t generation = 0;  // It is current while generation >= generation_.
    std::vector<Shadow> shadows;   // Empty while every byte is concrete.
    bool is_dirty = false;
    std::array<std::uint64_t, kPageSize / 64> dirty_bits{};
    PageBytes bytes{};
  };

  [[gnu::always_inline]] Page* find_page(std::uint64_t address) {
    address -= address % kPageSize;
    Page*& page = recent_pages_[address / kPageSize % recent_pages_.size()];
    if (page == nullptr || page->address != address) page = fetch_page(address);
    return page;
  }
  Page* fetch_page(std::uint64_t address);
  bool read_page(Page& page);
  bool load_across_pages(std::uint64_t address, ShadowedPointer destination, std::size_t size);
  void store_within_page(Page& page, std::size_t offset, ShadowedPointer source, std::size_t size);
  // Returns the cached pages that overlap the range.
  [[nodiscard]] std::vector<Page*> list_pages(std::uint64_t address, std::uint64_t size) const;

  static inline std::array<Shadow, kPageSize> concrete_shadows{};  // Never written.

  MemoryCounters& counters_;
  int task_id_ = 0;
  std::uint64_t generation_ = 1;
  std::shared_ptr<const ModuleMap> modules_;  // Null after the mappings have changed.
  std::map<std::uint64_t, std::unique_ptr<Page>> pages_;
  std::array<Page*, 64> recent_pages_{};  // Direct-mapped; holds current pages only.
  std::vector<Page*> dirty_pages_;
  bool has_current_shared_page_ = false;
};

}  // namespace tocsin
