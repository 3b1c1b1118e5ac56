#pragma once

#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "alert/alert.h"
#include "store/async_store.h"

namespace tocsin {

// An alert's canonical encoding with its ID, so that each is computed once.
struct EncodedAlert {
  explicit EncodedAlert(const Alert& alert)
      : encoding(encode_alert(alert)), id(compute_alert_id(encoding)) {}

  Bytes encoding;
  AlertId id;
};

// The alerts that this host has proved and their filters, whether or not the store has saved them
// yet. A read error is logged and the record counts as absent. Not thread-safe.
class AlertArchive {
 public:
  // Bounds the alerts that are held by remember_alert only. The oldest is dropped first.
  static constexpr std::size_t kMaxRememberedAlertCount = 64;

  explicit AlertArchive(AsyncStore& store) : store_(store) {}

  // Makes a proved alert readable at once, for peers that fetch it while its filter is derived.
  void remember_alert(EncodedAlert alert);

  // Commits the alert, and the filter if there is one, in one transaction with other_writes.
  // `handler` is called as by AsyncStore::submit_transaction. If the store has no room for the
  // transaction, it is also called at once with the error, and the transaction waits here. Proofs
  // are few: one for each bug and build, and for each improvement of a filter.
  void save_proof(const FilterKey& key, EncodedAlert alert, std::optional<Bytes> encoded_filter,
                  const AsyncStore::CommitHandler& handler, StoreTransaction other_writes = {});
  // True while the latest version of the filter is not durable.
  [[nodiscard]] bool has_unsaved_filter(const FilterKey& key) const;

  [[nodiscard]] std::optional<Bytes> find_encoded_alert(const AlertId& alert_id);
  [[nodiscard]] Result<Alert> load_alert(const AlertId& alert_id);
  [[nodiscard]] std::optional<Bytes> find_encoded_filter(const FilterKey& key);

  // Oldest first. An alert has one entry for each build on which it was proved.
  [[nodiscard]] Result<std::vector<AlertLogEntry>> list_entries();
  // Visits the filters of every build. A filter may be visited again, in a later version.
  [[nodiscard]] Result<> visit_filters(
      std::string_view service,
      const std::function<void(const StoredFilter&, bool is_saved)>& visitor);

 private:
  struct UnsavedProof {
    AlertLogEntry entry;
    std::optional<StoredFilter> filter;
    StoreTransaction other_writes;
    AsyncStore::CommitHandler handler;
    std::optional<Bytes> unsubmitted_alert;  // Until the store has accepted the transaction.
  };

  [[nodiscard]] Result<> submit_proofs();

  AsyncStore& store_;
  std::deque<EncodedAlert> remembered_alerts_;
  std::list<UnsavedProof> unsaved_proofs_;  // Oldest first, which is the order of submission.
  bool is_waiting_for_store_ = false;
};

}  // namespace tocsin
