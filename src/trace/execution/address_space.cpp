#include "trace/execution/address_space.h"

#include <algorithm>
#include <bit>

#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFlushedGapBytes = 512;
constexpr std::uint64_t kLastGeneration = ~std::uint64_t{0};

}  // namespace

AddressSpace AddressSpace::fork_pages() const {
  AddressSpace child(counters_);
  child.modules_ = modules_;
  for (const auto& [address, page] : pages_) {
    if (page->shadows.empty()) continue;
    (child.pages_[address] = std::make_unique<Page>(*page))->generation = 0;
    ++counters_.page_count;
  }
  return child;
}

void AddressSpace::select_task(int task_id) {
  task_id_ = task_id;
  if (has_current_shared_page_) refresh_pages();
}

void AddressSpace::refresh_pages() {
  ++generation_;
  recent_pages_.fill(nullptr);
  has_current_shared_page_ = false;
}

const std::shared_ptr<const ModuleMap>& AddressSpace::share_modules() {
  if (!modules_) modules_ = std::make_shared<ModuleMap>(task_id_);
  return modules_;
}

AddressSpace::Page* AddressSpace::fetch_page(std::uint64_t address) {
  if (const auto entry = pages_.find(address); entry != pages_.end()) {
    Page& page = *entry->second;
    return page.generation >= generation_ || read_page(page) ? &page : nullptr;
  }
  auto page = std::make_unique<Page>();
  page->address = address;
  if (!read_page(*page)) return nullptr;
  ++counters_.page_count;
  return (pages_[address] = std::move(page)).get();
}

bool AddressSpace::read_page(Page& page) {
  PageBytes previous_bytes;
  if (!page.shadows.empty()) previous_bytes = page.bytes;
  ++counters_.page_read_count;
  if (!read_task_range(task_id_, {page.address, page.bytes})) return false;
  // The stack grows without a system call.
  if (get_modules().find_mapping(page.address) == nullptr) modules_.reset();
  const MemoryMapping* mapping = get_modules().find_mapping(page.address);
  if (mapping == nullptr) return false;

  if (!page.shadows.empty() && previous_bytes != page.bytes) {
    for (std::size_t offset = 0; offset < kPageSize; ++offset) {
      if (previous_bytes[offset] != page.bytes[offset]) page.shadows[offset] = 0;
    }
  }
  page.status = {++counters_.last_page_version, mapping->is_writable, mapping->is_executable,
                 mapping->is_shared};
  page.generation = mapping->is_writable || mapping->is_shared ? generation_ : kLastGeneration;
  has_current_shared_page_ |= mapping->is_shared;
  return true;
}

bool AddressSpace::load_across_pages(std::uint64_t address, ShadowedPointer destination,
                                     std::size_t size) {
  const std::size_t head_size = kPageSize - address % kPageSize;
  return load(address + head_size, destination + head_size, size - head_size) &&
         load(address, destination, head_size);
}

std::uint64_t AddressSpace::load_word(std::uint64_t address) {
  ShadowedBuffer<8> word;
  return load(address, word.at(0), 8) ? word.at(0).load_bits(8) : 0;
}

Bytes AddressSpace::load_bytes(std::uint64_t address, std::size_t size) {
  Bytes bytes;
  visit_page_parts(address, size, [&](std::uint64_t start, std::size_t length) {
    const Page* page = find_page(start);
    if (page == nullptr) return false;
    bytes.append(reinterpret_cast<const char*>(&page->bytes[start % kPageSize]), length);
    return true;
  });
  return bytes;
}

bool AddressSpace::is_privately_writable(std::uint64_t address, std::size_t size) {
  return visit_page_parts(address, size, [this](std::uint64_t start, std::size_t) {
    const PageStatus status = get_page_status(start);
    return status.is_writable && !status.is_shared;
  });
}

void AddressSpace::store_bytes(std::uint64_t address, Bytes bytes) {
  visit_page_parts(address, bytes.size(), [&](std::uint64_t start, std::size_t length) {
    return store(
        start, {reinterpret_cast<std::uint8_t*>(&bytes[start - address]), concrete_shadows.data()},
        length);
  });
}

bool AddressSpace::store(std::uint64_t address, ShadowedPointer source, std::size_t size) {
  Page* page = find_page(address);
  if (page == nullptr || !page->status.is_writable) return false;
  const std::size_t offset = address % kPageSize;
  const std::size_t head_size = std::min(size, kPageSize - offset);
  if (head_size < size && !store(address + head_size, source + head_size, size - head_size)) {
    return false;
  }
  store_within_page(*page, offset, source, head_size);
  return true;
}

void AddressSpace::store_within_page(Page& page, std::size_t offset, ShadowedPointer source,
                                     std::size_t size) {
  if (page.shadows.empty() && source.is_concrete(size)) {
    std::memcpy(&page.bytes[offset], source.bytes, size);
  } else {
    page.shadows.resize(kPageSize);
    ShadowedPointer{&page.bytes[offset], &page.shadows[offset]}.copy_from(source, size);
  }
  page.status.version = ++counters_.last_page_version;
  if (!std::exchange(page.is_dirty, true)) dirty_pages_.push_back(&page);
  for (const std::size_t end = offset + size; offset < end; offset = (offset | 63) + 1) {
    page.dirty_bits[offset / 64] |= get_width_mask(end - offset) << offset % 64;
  }
}

bool AddressSpace::flush_writes(bool has_other_tasks) {
  std::vector<TaskMemoryRange> ranges;
  const auto add_range = [&](Page& page, std::size_t offset, std::size_t size) {
    const std::size_t max_gap = has_other_tasks || page.status.is_shared ? 0 : kMaxFlushedGapBytes;
    const std::uint64_t previous_offset =
        ranges.empty() ? kPageSize : ranges.back().address - page.address;
    if (previous_offset < kPageSize &&
        offset <= previous_offset + ranges.back().bytes.size() + max_gap) {
      ranges.back().bytes = {ranges.back().bytes.data(), offset + size - previous_offset};
    } else {
      ranges.push_back({page.address + offset, {&page.bytes[offset], size}});
    }
  };
  for (Page* page : dirty_pages_) {
    page->is_dirty = false;
    for (std::size_t index = 0; index < page->dirty_bits.size(); ++index) {
      for (std::uint64_t& bits = page->dirty_bits[index]; bits != 0;) {
        const int start = std::countr_zero(bits);
        const int length = std::countr_one(bits >> start);
        add_range(*page, index * 64 + start, length);
        bits &= ~get_width_mask(start + length);
      }
    }
  }
  dirty_pages_.clear();
  return write_task_ranges(task_id_, ranges);
}

void AddressSpace::set_shadow(std::uint64_t address, Shadow shadow) {
  Page* page = find_page(address);
  if (page == nullptr) return;
  page->shadows.resize(kPageSize);
  page->shadows[address % kPageSize] = shadow;
  page->status.version = ++counters_.last_page_version;
}

void AddressSpace::mark_nondeterministic(std::uint64_t address, std::uint64_t size) {
  note_native_write(address, size);
  for (std::uint64_t index = 0; index < size; ++index) {
    set_shadow(address + index, kNondeterministicShadow);
  }
}

std::vector<AddressSpace::Page*> AddressSpace::list_pages(std::uint64_t address,
                                                          std::uint64_t size) const {
  std::vector<Page*> pages;
  for (auto entry = pages_.lower_bound(address - address % kPageSize);
       entry != pages_.end() && std::max(entry->first, address) - address < size; ++entry) {
    pages.push_back(entry->second.get());
  }
  return pages;
}

bool AddressSpace::may_have_shadows(std::uint64_t address, std::uint64_t size) const {
  const std::vector<Page*> pages = list_pages(address, size);
  return std::any_of(pages.begin(), pages.end(),
                     [](const Page* page) { return !page->shadows.empty(); });
}

void AddressSpace::note_native_write(std::uint64_t address, std::uint64_t size) {
  recent_pages_.fill(nullptr);
  for (Page* page : list_pages(address, size)) {
    if (!page->is_dirty) page->generation = 0;
    if (page->shadows.empty()) continue;
    const std::uint64_t begin = std::max(address, page->address);
    const std::size_t offset = begin % kPageSize;
    std::fill_n(&page->shadows[offset], std::min(size - (begin - address), kPageSize - offset), 0);
    page->status.version = ++counters_.last_page_version;
  }
}

void AddressSpace::invalidate_mappings(std::uint64_t address, std::uint64_t size,
                                       MappingChange change) {
  if (size == 0) return;
  auto modules = modules_ && change != MappingChange::Unknown
                     ? std::make_shared<ModuleMap>(*modules_)
                     : nullptr;
  if (modules && change == MappingChange::Unmapped) {
    modules->remove_range(address, address + size);
  } else if (modules) {
    modules->set_anonymous_range(address, address + size, change == MappingChange::WritableData);
  }
  modules_ = std::move(modules);
  recent_pages_.fill(nullptr);
  for (Page* page : list_pages(address, size)) page->generation = 0;
}

void AddressSpace::move_pages(std::uint64_t source, std::uint64_t destination, std::uint64_t size) {
  recent_pages_.fill(nullptr);
  for (Page* page : list_pages(source, size)) {
    auto owner = std::move(pages_.extract(page->address).mapped());
    page->address += destination - source;
    pages_[page->address] = std::move(owner);
  }
}

AddressSpace::PageStatus AddressSpace::get_page_status(std::uint64_t address) {
  const Page* page = find_page(address);
  return page == nullptr ? PageStatus{} : page->status;
}

}  // namespace tocsin
