#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/digest.h"
#include "common/replay_script.h"
#include "filter/filter.h"

namespace tocsin {

// Chosen by the caller; unique within one service.
using FilterId = BugId;

enum class FilterAction : std::uint8_t { Pass, Screen, Block };

struct FilterVerdict {
  FilterAction action = FilterAction::Pass;
  FilterId filter_id;  // Set for Block only.
};

[[nodiscard]] std::string_view to_string(FilterAction action);

struct FrameBoundary {
  std::uint32_t end_offset = 0;  // Into SessionView::bytes.
  // The service cannot read this frame together with the previous one: it has replied in between,
  // or the frames are datagrams.
  bool is_separate = false;
};

// The frames of one session that the guard retains.
struct SessionView {
  ByteView bytes;
  std::span<const FrameBoundary> frames;
  // All frames of the session, those that are no longer retained included.
  std::uint64_t total_frame_count = 0;
};

// The input filters of one service. Not thread-safe. No I/O.
class FilterSet {
 public:
  FilterSet();
  FilterSet(FilterSet&&) noexcept;
  FilterSet& operator=(FilterSet&&) noexcept;
  ~FilterSet();

  // Replaces the filter with the same filter_id, if there is one.
  void add_filter(const FilterId& filter_id, Filter filter);
  void remove_filter(const FilterId& filter_id);
  void remove_all_filters();

  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] bool depends_on_end_of_input() const;  // Any of the filters.
  [[nodiscard]] bool has_critical_call() const;

  // Block if the session matches an input filter, Pass if the set is empty, and otherwise Screen.
  [[nodiscard]] FilterVerdict classify_last_frame(const SessionView& session) const;
  // Returns the strictest verdict on any message of the session.
  [[nodiscard]] FilterVerdict classify_session(const Session& session) const;
  // Classifies each connection by itself, as the guard does, and returns the strictest verdict.
  [[nodiscard]] FilterVerdict classify_connections(const Session& messages,
                                                   const ScriptLayout& layout) const;

 private:
  struct Contents;
  std::unique_ptr<Contents> contents_;
};

}  // namespace tocsin
