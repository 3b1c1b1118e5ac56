#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "filter/request_template.h"

namespace tocsin {

// Bounds the write of a request that joins the fields of earlier requests, its sources, in a
// vulnerable buffer. The bound holds for any number and order of sources: it assumes that each of
// their fields is copied whole and followed by the longest traced separator.
class CopySum {
 public:
  // Whether the request writes to one sink, and only copies text from its dependencies.
  [[nodiscard]] static bool is_applicable(const RequestExample& example);

  // Requires is_applicable. `kind` is that of the request itself.
  void add_example(const RequestExample& example, RequestKind kind);
  void retain_kinds(const RequestKindSet& kinds);

  // Returns an upper bound on the extent of the write, unless it exceeds the traced extents.
  [[nodiscard]] std::optional<std::uint32_t> bound_extent(const SessionHistory& history,
                                                          RequestKind kind,
                                                          FieldTotals totals) const;
  [[nodiscard]] std::size_t get_slot() const { return slot_; }
  [[nodiscard]] bool has_source_kind(RequestKind kind) const {
    return max_field_counts_.contains(kind);
  }
  [[nodiscard]] std::size_t count_allocated_bytes() const;

 private:
  std::map<RequestKind, std::uint16_t> max_field_counts_;  // By the kind of a source.
  std::size_t slot_ = 0;                                   // As in SinkUse.
  std::uint64_t max_extent_ = 0;
  std::uint64_t max_begin_address_ = 0;
  std::uint64_t max_end_address_ = 0;
  std::uint64_t max_gap_bytes_ = 0;
  // Padding makes the separator longer after a shorter field.
  std::uint64_t min_followed_bytes_ = UINT64_MAX;
  // Whether a trace showed that the sources before an earlier request of the same kind are dropped,
  // or that they are copied again.
  bool has_dropped_sources_ = false;
  bool has_kept_sources_ = false;
};

}  // namespace tocsin
