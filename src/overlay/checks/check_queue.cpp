#include "overlay/checks/check_queue.h"

namespace tocsin::overlay {
namespace {

constexpr std::size_t kMaxOriginAlertCount = 128;
constexpr std::size_t kMaxOriginBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxAlertCount = 1024;
constexpr std::size_t kMaxBytes = std::size_t{8} << 20;

}  // namespace

bool CheckQueue::add_alert(QueuedAlert&& entry) {
  const std::size_t byte_count = entry.record.encoded_alert.size();
  UsageByOrigin& usage_by_origin = get_usage(entry.source);
  const auto found = usage_by_origin.find(entry.record.origin_id);
  const Usage usage = found == usage_by_origin.end() ? Usage{} : found->second;
  const bool is_reserved =
      usage.alert_count == 0 &&
      (entry.source == AlertSource::ChosenPeer ||
       (entries_.size() < 2 * kMaxAlertCount && byte_count <= kMaxBytes / kMaxAlertCount));
  const bool is_full = usage.alert_count >= kMaxOriginAlertCount ||
                       usage.byte_count + byte_count > kMaxOriginBytes ||
                       entries_.size() >= kMaxAlertCount || byte_count_ + byte_count > kMaxBytes;
  if (is_full && !is_reserved) return false;

  usage_by_origin[entry.record.origin_id] = {usage.alert_count + 1, usage.byte_count + byte_count};
  byte_count_ += byte_count;
  ++copy_counts_[entry.record.alert_id][entry.record.origin_id];
  if (usage.alert_count > 0 && entry.source < AlertSource::Relay) {
    for (QueuedAlert& other : entries_) {
      if (other.record.origin_id == entry.record.origin_id && other.claim_key == entry.claim_key &&
          other.record.alert_id != entry.record.alert_id) {
        other.repeats_claim = entry.repeats_claim = true;
      }
    }
  }
  entries_.push_back(std::move(entry));
  return true;
}

std::size_t CheckQueue::count_alerts(HostId origin_id, AlertSource source) const {
  const UsageByOrigin& usage = source == AlertSource::Relay ? usage_.relayed : usage_.verified;
  const auto found = usage.find(origin_id);
  return found == usage.end() ? 0 : found->second.alert_count;
}

QueuedAlert CheckQueue::remove_alert(Iterator entry) {
  QueuedAlert removed = std::move(*entry);
  entries_.erase(entry);
  const Record& record = removed.record;
  Usage& usage = get_usage(removed.source).at(record.origin_id);
  usage.byte_count -= record.encoded_alert.size();
  byte_count_ -= record.encoded_alert.size();
  if (--usage.alert_count == 0) get_usage(removed.source).erase(record.origin_id);
  auto& counts = copy_counts_.at(record.alert_id);
  if (--counts.at(record.origin_id) == 0) counts.erase(record.origin_id);
  if (counts.empty()) copy_counts_.erase(record.alert_id);
  return removed;
}

}  // namespace tocsin::overlay
