#include "agent/alert_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {

void AlertArchive::remember_alert(EncodedAlert alert) {
  if (remembered_alerts_.size() == kMaxRememberedAlertCount) remembered_alerts_.pop_front();
  remembered_alerts_.push_back(std::move(alert));
}

void AlertArchive::save_proof(const FilterKey& key, EncodedAlert alert,
                              std::optional<Bytes> encoded_filter,
                              const AsyncStore::CommitHandler& handler,
                              StoreTransaction other_writes) {
  const auto proof = unsaved_proofs_.emplace(unsaved_proofs_.end());
  proof->entry = {.sequence = store_.allocate_sequence(),
                  .alert_id = alert.id,
                  .key = key,
                  .first_seen_unix_ms = get_unix_time_ms()};
  if (encoded_filter) proof->filter = StoredFilter{key, alert.id, std::move(*encoded_filter)};
  proof->other_writes = std::move(other_writes);
  proof->handler = handler;
  proof->unsubmitted_alert = std::move(alert.encoding);
  if (const Result<> submission = submit_proofs(); !submission) handler(submission);
}

bool AlertArchive::has_unsaved_filter(const FilterKey& key) const {
  return std::ranges::any_of(unsaved_proofs_, [&](const UnsavedProof& proof) {
    return proof.filter && proof.filter->key == key;
  });
}

Result<> AlertArchive::submit_proofs() {
  Result<> submission;
  for (auto proof = unsaved_proofs_.begin(); proof != unsaved_proofs_.end() && submission;
       ++proof) {
    if (!proof->unsubmitted_alert) continue;
    StoreTransaction transaction{StoredAlert{proof->entry, *proof->unsubmitted_alert}};
    if (proof->filter) transaction.emplace_back(*proof->filter);
    transaction.insert(transaction.end(), proof->other_writes.begin(), proof->other_writes.end());
    submission = store_.submit_transaction(
        std::move(transaction), [this, proof, handler = proof->handler](const Result<>& commit) {
          if (commit) unsaved_proofs_.erase(proof);
          handler(commit);
        });
    if (submission) proof->unsubmitted_alert.reset();
  }
  if (submission || std::exchange(is_waiting_for_store_, true)) return submission;
  // An empty transaction always fits, and completes when the store has saved all that precedes it.
  std::ignore = store_.submit_transaction({}, [this](const Result<>& commit) {
    if (!commit) return;
    is_waiting_for_store_ = false;
    std::ignore = submit_proofs();
  });
  return submission;
}

std::optional<Bytes> AlertArchive::find_encoded_alert(const AlertId& alert_id) {
  for (const EncodedAlert& alert : remembered_alerts_) {
    if (alert.id == alert_id) return alert.encoding;
  }
  for (const UnsavedProof& proof : unsaved_proofs_) {
    if (proof.entry.alert_id == alert_id && proof.unsubmitted_alert) return proof.unsubmitted_alert;
  }
  auto record = store_.find_alert(alert_id);
  if (!record) spdlog::error("cannot read alert={}: {}", alert_id.to_hex(), record.error().message);
  if (!record || !*record) return std::nullopt;
  return std::move((*record)->encoded_alert);
}

Result<Alert> AlertArchive::load_alert(const AlertId& alert_id) {
  const std::optional<Bytes> encoded_alert = find_encoded_alert(alert_id);
  if (!encoded_alert) return make_error("alert={} is not readable", alert_id.to_hex());
  return decode_alert(*encoded_alert);
}

std::optional<Bytes> AlertArchive::find_encoded_filter(const FilterKey& key) {
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot parse std::views::reverse.
  for (auto proof = unsaved_proofs_.rbegin(); proof != unsaved_proofs_.rend(); ++proof) {
    if (proof->filter && proof->filter->key == key) return proof->filter->encoded_filter;
  }
  auto record = store_.get_reader().find_filter(key);
  if (!record)
    spdlog::error("cannot read filter={}: {}", key.bug_id.to_hex(), record.error().message);
  if (!record || !*record) return std::nullopt;
  return std::move((*record)->encoded_filter);
}

Result<std::vector<AlertLogEntry>> AlertArchive::list_entries() {
  std::vector<AlertLogEntry> entries;
  TOCSIN_RETURN_IF_ERROR(store_.get_reader().visit_alert_log(
      [&](AlertLogEntry entry) { entries.push_back(std::move(entry)); }));
  // A commit is visible to the reader before its handler runs.
  const std::uint64_t last_saved_sequence = entries.empty() ? 0 : entries.back().sequence;
  for (const UnsavedProof& proof : unsaved_proofs_) {
    if (proof.entry.sequence > last_saved_sequence) entries.push_back(proof.entry);
  }
  return entries;
}

Result<> AlertArchive::visit_filters(
    std::string_view service,
    const std::function<void(const StoredFilter&, bool is_saved)>& visitor) {
  TOCSIN_RETURN_IF_ERROR(store_.get_reader().visit_filters(
      service, [&](const StoredFilter& filter) { visitor(filter, true); }));
  for (const UnsavedProof& proof : unsaved_proofs_) {
    if (proof.filter && proof.filter->key.service == service) visitor(*proof.filter, false);
  }
  return {};
}

}  // namespace tocsin
