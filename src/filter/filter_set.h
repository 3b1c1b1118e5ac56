#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/digest.h"
#include "filter/filter.h"
#include "filter/session_history.h"

namespace tocsin {

class SafeRequestModel;

// Chosen by the caller; unique within one service.
using FilterId = BugId;

enum class FilterAction : std::uint8_t { Pass, Screen, Block };

struct FilterVerdict {
  FilterAction action = FilterAction::Pass;
  FilterId filter_id;  // Set for Block only.
};

[[nodiscard]] std::string_view to_string(FilterAction action);

struct FilterSetStatistics {
  std::uint64_t safe_path_count = 0;  // Since the learned knowledge was last discarded.
  std::size_t template_count = 0;     // The shapes of request that are known to be safe.
  std::size_t model_bytes = 0;        // Their approximate memory use.
};

// The filters of one service, and the knowledge of which input is safe for its running build.
// Not thread-safe. No I/O.
class FilterSet {
 public:
  FilterSet();
  FilterSet(FilterSet&&) noexcept;
  FilterSet& operator=(FilterSet&&) noexcept;
  ~FilterSet();

  // Replaces the filter with the same filter_id, if there is one.
  void add_filter(const FilterId& filter_id, Filter filter);
  void remove_filter(const FilterId& filter_id);
  void remove_all_filters();  // And all safe paths.

  // Learns from the output of derive_safe_path. Accepts untrusted bytes; on an error the set is
  // unchanged. Call it before the screened session's next frame is judged.
  [[nodiscard]] Result<> add_safe_path(ByteView encoded_safe_path);
  // Call it when the running build changes.
  void clear_safe_paths();

  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] FilterSetStatistics get_statistics() const;

  // Judges a whole session, each message following a reply, and returns the strictest verdict.
  [[nodiscard]] FilterVerdict judge_session(const Session& session) const;

 private:
  friend class SessionMatcher;
  struct Contents;
  std::unique_ptr<Contents> contents_;
};

struct FrameBoundary {
  std::uint32_t end_offset = 0;  // Into SessionView::bytes.
  // The service cannot read this frame together with the previous one: it has replied in between,
  // or the frames are datagrams.
  bool is_separate = false;
};

// The frames of one session that the guard retains. The last one is the frame to judge.
struct SessionView {
  ByteView bytes;
  std::span<const FrameBoundary> frames;
  // All frames of the session, those that are no longer retained included.
  std::uint64_t total_frame_count = 0;
  // If total_frame_count > frames.size(): the index of the first frame after the missing ones.
  std::size_t gap_frame_index = 0;
};

// The matching state of one session. Trivially copyable.
// It normally reads only the last frame and does not allocate. It reads the retained frames again
// when it has not seen the previous frame, when that frame was screened, and when the set has
// discarded or revised its knowledge; so the caller may skip frames while the set is empty, and
// never has to reset it. A Block verdict leaves it unchanged, as if the frame had not arrived.
class SessionMatcher {
 public:
  [[nodiscard]] FilterVerdict judge_frame(const FilterSet& filters, const SessionView& session);

  // Selects the frames that have the same SessionHistory as the whole session, approximately: the
  // last request of each kind, the recorded and the unmatched requests, and the last few frames.
  [[nodiscard]] static std::vector<bool> select_summary_frames(const FilterSet& filters,
                                                               const SessionView& session);

 private:
  std::size_t find_next_frame(const SafeRequestModel& model, const SessionView& session);
  bool match_requests(const SafeRequestModel& model, const SessionView& session,
                      std::size_t frame_index);
  bool match_new_frames(const SafeRequestModel& model, const SessionView& session);
  void count_frame(const SessionView& session, std::size_t frame_index);
  // Adds one frame to the state, and returns whether the session is known safe up to its end.
  bool match_frame(const SafeRequestModel& model, const SessionView& session,
                   std::size_t frame_index);

  // The part of the session that is known to be safe.
  std::uint64_t frame_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t generation_ = 0;  // Of the model that history_ refers to.
  SessionHistory history_;
};

}  // namespace tocsin
