#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "filter/prefix_index.h"
#include "filter/request_template.h"

namespace tocsin {

inline constexpr std::size_t kMaxTemplateCount = 2048;
inline constexpr std::size_t kMaxModelBytes = std::size_t{8} << 20;

// The retained bytes of a session: all of them, or a head and a tail.
struct RetainedBytes {
  ByteView head;
  ByteView tail;
  std::uint64_t tail_offset = 0;

  // Returns an empty view if the range is not retained.
  [[nodiscard]] ByteView find_range(std::uint64_t offset, std::size_t length) const;
};

// The bytes from the start of a request to the end of a frame.
struct RequestInput {
  ByteView bytes;
  RetainedBytes session;
  bool is_split = false;  // They span several frames.
  // They have passed screening, and only the end of the request is needed. Then a request that no
  // template of a vulnerable write parses is accepted after any history.
  bool is_screened = false;
};

enum class RequestMatch : std::uint8_t {
  Unknown,
  SafeSoFar,  // All the bytes are safe, but the request may continue.
  Safe,       // One whole request is safe, and the history now includes it.
};

// The requests that traces have shown to be safe on one build of a service. Not thread-safe.
// Invariant: at most kMaxTemplateCount templates in about kMaxModelBytes; the least used go first.
class SafeRequestModel {
 public:
  // `sinks` must not gain an element between two calls, unless clear() is called.
  void add_path(const SafePath& path, std::span<const Sink> sinks);
  void clear();

  [[nodiscard]] RequestMatch match_request(const RequestInput& input,
                                           SessionHistory& history) const;

  // A SessionHistory is valid only for the generation that built it. Never 0.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  [[nodiscard]] std::size_t get_template_count() const { return entries_.size(); }
  [[nodiscard]] std::size_t count_allocated_bytes() const;

 private:
  struct Entry {
    RequestTemplate request_template;
    std::uint64_t shape_hash = 0;
    RequestKind kind = 0;
    std::vector<RequestKind> dependency_kinds;
    std::shared_ptr<HistoryCondition> history_condition;
    // The traced (kind, separator_hash) of the oldest dependency of each kind. They show that the
    // request does not use still older requests of that kind.
    std::set<std::pair<RequestKind, std::uint64_t>> separators;
    std::size_t max_length = 0;  // Bounds sums of fields for which no sink is known.
    // Whether any example had the flag of the same name in PathRequest.
    bool is_complete = false;
    bool is_pipelined = false;
    bool is_split = false;
    bool is_unsplit = false;
    std::size_t allocated_bytes = 0;
    // Matching tries higher priorities first: 2 for a write to a sink, 1 if it reaches the target,
    // otherwise 0.
    std::uint64_t priority = 0;
    mutable std::uint64_t use_count = 0;
  };

  enum class EntryMatch : std::uint8_t { Mismatch, OutOfBounds, SafeSoFar, Safe };

  [[nodiscard]] RequestKind get_kind(std::uint64_t kind_hash);
  Entry& find_entry(const RequestExample& example, std::uint64_t shape_hash,
                    const std::vector<RequestKind>& dependency_kinds);
  Entry& add_example(const RequestExample& example, std::uint64_t shape_hash,
                     const SessionHistory& history);
  FieldTotals add_request(const RequestExample& example, SessionHistory& history);
  void add_requests(const SafePath& path, std::span<const Sink> sinks);

  void evict_entries();

  [[nodiscard]] bool parse_dependencies(const Entry& entry, const RetainedBytes& session,
                                        const SessionHistory& history) const;
  [[nodiscard]] EntryMatch match_entry(const Entry& entry, const RequestInput& input,
                                       SessionHistory& history) const;

  std::uint64_t generation_ = 1;
  std::vector<std::unique_ptr<Entry>> entries_;
  PrefixIndex prefix_index_;  // Over entries_.
  std::unordered_map<std::uint64_t, RequestKind> kinds_;
  std::unordered_map<std::uint64_t, std::shared_ptr<HistoryCondition>> history_conditions_;
  RequestKindSet used_kinds_{1U << kSessionStartKind};
  RequestKindSet dependency_kinds_;
  std::vector<std::uint64_t> slot_writer_ids_;
  // One template has matched both split and unsplit requests, so the service reassembles them.
  bool is_stream_oriented_ = false;
  // The start of a safe request is safe only if the service discards it when the client closes.
  bool has_discarded_at_close_ = false;
  bool has_acted_at_close_ = false;
  // Reused between calls, so that matching does not allocate.
  mutable ParsedRequest parsed_;
  mutable std::vector<std::uint64_t> candidates_;
};

}  // namespace tocsin
