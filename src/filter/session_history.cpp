#include "filter/session_history.h"

#include <algorithm>

#include "filter/hash.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxRestorationCount = 256;

RequestKindSet make_kind_set(std::span<const RequestKind> kinds) {
  RequestKindSet set;
  for (const RequestKind kind : kinds) set.set(kind);
  return set;
}

}  // namespace

void SessionHistory::add_request(RequestKind kind, std::size_t length, FieldTotals totals,
                                 bool is_recorded) {
  std::size_t index = 0;
  std::uint64_t separator_hash = kNoSeparator;
  for (; index < kind_count_ && kinds_[index] != kind; ++index) {
    separator_hash += hash_values(0, kinds_[index]);
  }
  if (index == kind_count_) {
    separator_hash = kFirstOfKind;
    if (kind_count_ < kinds_.size()) ++kind_count_;
    index = kind_count_ - 1;
  }
  std::copy_backward(kinds_.begin(), kinds_.begin() + index, kinds_.begin() + index + 1);
  kinds_[0] = kind;
  if (is_recorded) {
    std::copy_backward(recorded_.begin(), recorded_.end() - 1, recorded_.end());
    recorded_[0] = {end_offset, separator_hash, static_cast<std::uint32_t>(length), kind, totals};
    if (recorded_count_ < recorded_.size()) ++recorded_count_;
  }
  end_offset += length;
}

bool HistoryCondition::allows_kind(std::span<const RequestKind> kinds, std::size_t index) const {
  if (predecessors_[kinds[index]]) return true;
  const RequestKindSet missing_kinds = ~make_kind_set(kinds.first(index));
  return std::any_of(restorations_.begin(), restorations_.end(), [&](const Restoration& known) {
    return known.kind == kinds[index] && (known.later_kinds & missing_kinds).none();
  });
}

void HistoryCondition::add_history(const SessionHistory& history) {
  const std::span<const RequestKind> kinds = history.get_kinds();
  for (std::size_t index = 0; index < kinds.size(); ++index) {
    if (allows_kind(kinds, index)) continue;
    const RequestKindSet later_kinds = make_kind_set(kinds.first(index));
    std::erase_if(restorations_, [&](const Restoration& known) {
      return known.kind == kinds[index] && (later_kinds & ~known.later_kinds).none();
    });
    if (index == 0) {
      predecessors_.set(kinds[index]);
      continue;
    }
    if (restorations_.size() == kMaxRestorationCount) restorations_.erase(restorations_.begin());
    restorations_.push_back({kinds[index], later_kinds});
  }
}

void HistoryCondition::retain_kinds(const RequestKindSet& kinds) {
  predecessors_ &= kinds;
  std::erase_if(restorations_, [&](const Restoration& known) {
    return !kinds[known.kind] || (known.later_kinds & ~kinds).any();
  });
}

bool HistoryCondition::allows_history(const SessionHistory& history) const {
  const std::span<const RequestKind> kinds = history.get_kinds();
  for (std::size_t index = 0; index < kinds.size(); ++index) {
    if (!allows_kind(kinds, index)) return false;
  }
  return kinds.back() == kSessionStartKind;
}

std::size_t HistoryCondition::count_allocated_bytes() const {
  return sizeof(HistoryCondition) + restorations_.capacity() * sizeof(Restoration);
}

}  // namespace tocsin
