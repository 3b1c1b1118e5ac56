#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "filter/safe_path.h"

namespace tocsin {

// A dense number for a PathRequest::kind_hash.
using RequestKind = std::uint16_t;
inline constexpr RequestKind kSessionStartKind = 0;
inline constexpr std::size_t kMaxRequestKindCount = 1024;
using RequestKindSet = std::bitset<kMaxRequestKindCount>;

inline constexpr std::size_t kMaxHistoryKindCount = 64;
inline constexpr std::size_t kMaxSinkCount = 8;
// For each vulnerable buffer, how many bytes of it the session has filled.
using SinkExtents = std::array<std::uint32_t, kMaxSinkCount>;

// The total size of a request's data fields.
struct FieldTotals {
  std::uint32_t token_count = 0;
  std::uint16_t field_count = 0;
};

// An earlier request whose bytes a later one may use.
struct RecordedRequest {
  std::uint64_t offset = 0;  // From the start of the session.
  // Identifies the set of kinds between the previous request of the same kind and this one.
  std::uint64_t separator_hash = 0;
  std::uint32_t length = 0;
  RequestKind kind = 0;
  FieldTotals totals;
};
// Values of separator_hash: there is no such request; it directly precedes this one.
inline constexpr std::uint64_t kFirstOfKind = 1;
inline constexpr std::uint64_t kNoSeparator = 0;

// The abstraction of one session's state, after a whole number of requests. Trivially copyable.
class SessionHistory {
 public:
  // `is_recorded` keeps the request's location for get_recorded_requests.
  void add_request(RequestKind kind, std::size_t length, FieldTotals totals, bool is_recorded);

  // Each kind that occurred, once, by its last occurrence, newest first. Ends with
  // kSessionStartKind unless the session has more than kMaxHistoryKindCount kinds.
  [[nodiscard]] std::span<const RequestKind> get_kinds() const {
    return {kinds_.data(), kind_count_};
  }
  // The newest kMaxDependencyCount, newest first.
  [[nodiscard]] std::span<const RecordedRequest> get_recorded_requests() const {
    return {recorded_.data(), recorded_count_};
  }

  std::uint64_t end_offset = 0;  // Where the next request starts.
  // The last request's last number that was not applied. It may be the length of the next request.
  std::uint64_t last_number = 0;
  SinkExtents sink_extents{};
  // Of the requests with the keyword of a stateful exploit's setup, if there are any, and of the
  // kinds of all requests after the first.
  std::optional<std::uint64_t> setup_hash;
  bool allows_pipelining = true;  // The last request is known to end even if more bytes follow.

 private:
  std::uint8_t kind_count_ = 1;
  std::uint8_t recorded_count_ = 0;
  std::array<RequestKind, kMaxHistoryKindCount> kinds_{kSessionStartKind};
  std::array<RecordedRequest, kMaxDependencyCount> recorded_{};
};

// The histories after which one kind of request is known to take its traced path.
//
// It assumes that the session's state is a set of variables, that each kind of request sets some of
// them to constants, and that the path requires certain values. Then a history is allowed if each
// of its kinds is followed by all the kinds that followed it in one traced history, because those
// restored whatever it changed. Toggles and counters do not meet the assumption; see
// SessionHistory::setup_hash for those that an alert uses.
class HistoryCondition {
 public:
  void add_history(const SessionHistory& history);
  // Forgets all evidence that involves another kind.
  void retain_kinds(const RequestKindSet& kinds);
  [[nodiscard]] bool allows_history(const SessionHistory& history) const;
  [[nodiscard]] std::size_t count_allocated_bytes() const;

 private:
  struct Restoration {
    RequestKind kind = 0;
    RequestKindSet later_kinds;
  };

  [[nodiscard]] bool allows_kind(std::span<const RequestKind> kinds, std::size_t index) const;

  RequestKindSet predecessors_;  // The kinds that directly preceded the request in some trace.
  std::vector<Restoration> restorations_;
};

}  // namespace tocsin
