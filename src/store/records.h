#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/bytes.h"
#include "common/digest.h"

// What the store holds, and the operations that change it. Encoded alerts and encoded
// filters are opaque here: the reader validates them when it decodes them.
namespace tocsin {

// Identifies one bug in one build of one service. There is at most one filter per key.
struct FilterKey {
  std::string service;
  BuildId build_id;
  BugId bug_id;

  friend bool operator==(const FilterKey&, const FilterKey&) = default;
};

// One entry of the alert log. An alert that is verified on several builds has several entries.
struct AlertLogEntry {
  std::uint64_t sequence = 0;  // From allocate_sequence(). Increasing from 1; gaps are possible.
  AlertId alert_id;
  FilterKey key;
  std::int64_t first_seen_unix_ms = 0;
};

// Write: appends to the log, unless the log has an entry with the same alert_id and key.
struct StoredAlert {
  AlertLogEntry entry;
  Bytes encoded_alert;
};

// Write: inserts the filter, or replaces the one with the same key. Filters of other builds stay,
// so that a rollback restores them.
struct StoredFilter {
  FilterKey key;
  AlertId alert_id;  // The alert that the filter was derived from.
  Bytes encoded_filter;
};

// Write: records that an alert did not reproduce on a build, so that its filter is not demoted.
struct NonReproductionMark {
  AlertId alert_id;
  BuildId build_id;
};

// Write: deletes a NonReproductionMark, if there is one.
struct MarkRemoval {
  AlertId alert_id;
  BuildId build_id;
};

// Write: disables the filters of one bug on every build, including filters derived later.
// Replaces an earlier record for the same service and bug. The reader applies the expiry.
struct DisabledFilter {
  std::string service;
  BugId bug_id;
  std::int64_t disabled_unix_ms = 0;
  std::optional<std::int64_t> expiry_unix_ms;  // std::nullopt: until it is enabled.
  std::string reason;
};

// Write: deletes a DisabledFilter record, if there is one.
struct FilterEnablement {
  std::string service;
  BugId bug_id;
};

using StoreWrite = std::variant<StoredAlert, StoredFilter, NonReproductionMark, MarkRemoval,
                                DisabledFilter, FilterEnablement>;

// Applied atomically and in order, for example {StoredAlert{...}, StoredFilter{...}}.
// Every write is idempotent, so a transaction whose outcome is unknown can be repeated.
using StoreTransaction = std::vector<StoreWrite>;

}  // namespace tocsin
