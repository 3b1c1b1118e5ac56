#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "store/records.h"

namespace tocsin {

class Database;

// Synchronous queries on their own connection. They see committed transactions only, and never wait
// for a commit or an fsync. Rows are streamed: memory use does not depend on the size of the store.
// Use from one thread. A visitor may call other queries, but not the one that is visiting.
class StoreReader {
 public:
  explicit StoreReader(std::unique_ptr<Database> database);
  ~StoreReader();
  StoreReader(const StoreReader&) = delete;
  StoreReader& operator=(const StoreReader&) = delete;

  // Visits the entries in order, without reading alert bodies.
  [[nodiscard]] Result<> visit_alert_log(const std::function<void(AlertLogEntry)>& visitor);
  // The newest log entry for `alert_id`.
  [[nodiscard]] Result<std::optional<StoredAlert>> find_alert(const AlertId& alert_id);

  // Visits the filters of every build of `service`.
  [[nodiscard]] Result<> visit_filters(std::string_view service,
                                       const std::function<void(StoredFilter)>& visitor);
  [[nodiscard]] Result<std::optional<StoredFilter>> find_filter(const FilterKey& key);

  [[nodiscard]] Result<std::vector<AlertId>> list_non_reproducing_alerts(const BuildId& build_id);
  // Includes expired records.
  [[nodiscard]] Result<std::vector<DisabledFilter>> list_disabled_filters();

 private:
  std::unique_ptr<Database> database_;
};

}  // namespace tocsin
