#pragma once

#include <map>

#include "sandbox/linux/binary/allocator_layout.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

// Recognises an allocator by its data, so it needs no symbols, and also finds one that is linked
// into the program. The kind is Other for glibc's, and before the first allocation.
[[nodiscard]] AllocatorLayout discover_allocator(int task_id, const ModuleMap& modules);

// Reads the memory of a stopped or blocked task, each page once. An unreadable word is 0.
class CachedMemory {
 public:
  explicit CachedMemory(int task_id) : task_id_(task_id) {}
  [[nodiscard]] std::uint64_t operator()(std::uint64_t address) const;

 private:
  int task_id_;
  mutable std::map<std::uint64_t, Bytes> pages_;
};

}  // namespace tocsin
