#include "agent/saved_refutations.h"

#include <asio/io_context.hpp>

namespace tocsin {
namespace {

// Forgers cause refutations, so many share one commit.
constexpr Duration kWriteDelay = std::chrono::seconds(5);

}  // namespace

SavedRefutations::SavedRefutations(const HostContext& context, const std::string& service)
    : store_(context.store),
      index_id_{compute_sha256("saved refutations\n" + service).bytes},
      write_timer_(std::make_shared<asio::steady_timer>(context.io_context)) {}

void SavedRefutations::set_replicas(const std::optional<Bytes>& fingerprint) {
  BuildId group_id;
  if (fingerprint) group_id = {compute_sha256(Bytes(index_id_.as_bytes()) + *fingerprint).bytes};
  if (std::exchange(group_id_, group_id) == group_id) return;
  submit_writes();
  alert_ids_.clear();
  if (!fingerprint) return;
  const std::vector<AlertId> alert_ids = list_marks(group_id_);
  alert_ids_ = {alert_ids.begin(), alert_ids.end()};
}

void SavedRefutations::add_alert(const AlertId& alert_id) {
  if (group_id_ == BuildId() || alert_ids_.contains(alert_id)) return;
  if (alert_ids_.empty()) replace_saved_groups();
  if (alert_ids_.size() >= kMaxAlertCount) {
    const auto next = alert_ids_.lower_bound(alert_id);
    remove_alert(AlertId(next == alert_ids_.end() ? *alert_ids_.begin() : *next));
  }
  alert_ids_.insert(alert_id);
  schedule_write(NonReproductionMark{alert_id, group_id_});
}

void SavedRefutations::remove_alert(const AlertId& alert_id) {
  if (alert_ids_.erase(alert_id) > 0) schedule_write(MarkRemoval{alert_id, group_id_});
}

std::vector<AlertId> SavedRefutations::list_marks(const BuildId& group_id) const {
  return store_.get_reader().list_non_reproducing_alerts(group_id).value_or(std::vector<AlertId>());
}

void SavedRefutations::replace_saved_groups() {
  for (const AlertId& group_mark : list_marks(index_id_)) {
    const BuildId group_id{group_mark.bytes};
    for (const AlertId& alert_id : list_marks(group_id))
      schedule_write(MarkRemoval{alert_id, group_id});
    schedule_write(MarkRemoval{group_mark, index_id_});
  }
  schedule_write(NonReproductionMark{{group_id_.bytes}, index_id_});
}

void SavedRefutations::schedule_write(StoreWrite write) {
  pending_writes_.push_back(std::move(write));
  if (pending_writes_.size() > 1) return;
  write_timer_->expires_after(kWriteDelay);
  write_timer_->async_wait([this, timer = std::weak_ptr(write_timer_)](std::error_code error) {
    if (!error && !timer.expired()) submit_writes();
  });
}

void SavedRefutations::submit_writes() {
  if (pending_writes_.empty()) return;
  std::ignore = store_.submit_transaction(std::exchange(pending_writes_, {}),
                                          [](const Result<>& /*commit*/) {});
}

}  // namespace tocsin
