// The part of FilterCatalog that disables and enables filters.
#include <algorithm>

#include "agent/filter_catalog.h"
#include "platform/clock.h"

namespace tocsin {

Result<> FilterCatalog::load_disablements() {
  if (has_loaded_disablements_) return {};
  TOCSIN_ASSIGN_OR_RETURN(disablements, context_.store.get_reader().list_disabled_filters());
  for (const DisabledFilter& disablement : disablements) {
    const bool is_expired =
        disablement.expiry_unix_ms && *disablement.expiry_unix_ms <= get_unix_time_ms();
    if (disablement.service == service_ && !is_expired)
      disablements_[disablement.bug_id] = disablement;
  }
  has_loaded_disablements_ = true;
  schedule_expiry();
  return {};
}

Result<> FilterCatalog::disable_filter(const BugId& bug_id, std::optional<Duration> duration,
                                       std::string reason, AsyncStore::CommitHandler handler) {
  DisabledFilter disablement{service_, bug_id, get_unix_time_ms(), std::nullopt, std::move(reason)};
  if (duration) {
    disablement.expiry_unix_ms =
        disablement.disabled_unix_ms + *duration / std::chrono::milliseconds(1);
  }
  return apply_disablement(disablement, std::move(handler));
}

Result<> FilterCatalog::apply_disablement(const DisabledFilter& disablement,
                                          AsyncStore::CommitHandler handler) {
  TOCSIN_RETURN_IF_ERROR(context_.store.submit_transaction({disablement}, std::move(handler)));
  disablements_[disablement.bug_id] = disablement;
  withdraw_guard_filters(disablement.bug_id, disablement.reason);
  update_live_filters();
  schedule_expiry();
  return {};
}

void FilterCatalog::set_suspension_rule(std::function<bool(const BugId&)> rule) {
  suspension_rule_ = std::move(rule);
  for (const auto& [bug_id, record] : records_) update_suspension(bug_id);
  for (const auto& [alert_id, demoted] : demoted_filters_) update_suspension(demoted.key.bug_id);
  update_live_filters();
}

void FilterCatalog::update_suspension(const BugId& bug_id) {
  if (suspension_rule_ && suspension_rule_(bug_id)) {
    if (suspended_bugs_.insert(bug_id).second) withdraw_guard_filters(bug_id, "fleet directive");
  } else if (suspended_bugs_.erase(bug_id) != 0) {
    restore_guard_filters(bug_id);
  }
}

Result<> FilterCatalog::enable_filter(const BugId& bug_id, AsyncStore::CommitHandler handler) {
  TOCSIN_RETURN_IF_ERROR(
      context_.store.submit_transaction({FilterEnablement{service_, bug_id}}, std::move(handler)));
  if (disablements_.erase(bug_id) != 0) restore_guard_filters(bug_id);
  update_live_filters();
  return {};
}

void FilterCatalog::schedule_expiry() {
  std::optional<std::int64_t> next_expiry_ms;
  for (auto entry = disablements_.begin(); entry != disablements_.end();) {
    const std::optional<std::int64_t> expiry_ms = entry->second.expiry_unix_ms;
    if (expiry_ms && *expiry_ms <= get_unix_time_ms()) {
      restore_guard_filters(disablements_.extract(entry++).key());
      continue;
    }
    if (expiry_ms) next_expiry_ms = std::min(*expiry_ms, next_expiry_ms.value_or(*expiry_ms));
    ++entry;
  }
  if (!next_expiry_ms) return;
  expiry_timer_.expires_at(
      asio::system_timer::time_point(std::chrono::milliseconds(*next_expiry_ms)));
  expiry_timer_.async_wait([this](std::error_code error) {
    if (error) return;
    schedule_expiry();
    update_live_filters();
  });
}

const DisabledFilter* FilterCatalog::find_disablement(const BugId& bug_id) const {
  const auto entry = disablements_.find(bug_id);
  return entry == disablements_.end() ? nullptr : &entry->second;
}

}  // namespace tocsin
