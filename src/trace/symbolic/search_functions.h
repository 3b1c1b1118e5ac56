#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "trace/execution/trace_state.h"

// glibc searches for substrings through hash tables and skips, whose path conditions fit almost no
// other input. The tracer therefore replaces these functions with a naive search, which has the
// same result and one condition per compared byte.
// Searching a fixed alphabet for an input byte, as decoders do with strchr or memchr, becomes a
// table lookup, so that the position found stays input-derived.

namespace tocsin {

// Finds the search functions that a process imports. It caches each file's relocations by path.
class SearchImports {
 public:
  [[nodiscard]] std::vector<SearchEntryPoint> list_entry_points(const Task& task);

 private:
  // The addresses are the offsets of global offset table entries from the module's start.
  std::map<std::string, std::vector<SearchEntryPoint>> slots_by_path_;
};

// Performs a search function, except for its return instruction. Returns false if the real function
// must run, because the arguments fit neither case, or the search would fault or exceed its bound.
[[nodiscard]] bool emulate_search_function(TraceState& state, AddressSpace& memory,
                                           ShadowedPointer registers, SearchFunction function);

}  // namespace tocsin
