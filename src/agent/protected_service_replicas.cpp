// The part of ProtectedService that keeps the pool's replicas like the live service.
#include <algorithm>
#include <asio/io_context.hpp>

#include "agent/protected_service.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

constexpr Duration kMaxPoolReplacementDelay = std::chrono::seconds(3);
constexpr Duration kLibraryRequestTimeout = std::chrono::seconds(5);
constexpr Duration kRepairPollInterval = std::chrono::milliseconds(100);
// A library can load another one.
constexpr int kMaxLibraryRequestCount = 8;
// The supervisor keeps a library in the running build even after it has left this list.
constexpr std::size_t kMaxRequestedLibraryCount = 256;

bool has_path(const std::vector<std::string>& paths, const std::string& path) {
  return std::ranges::find(paths, path) != paths.end();
}

}  // namespace

void ProtectedService::start_timer(Timer& timer, Duration delay,
                                   void (ProtectedService::*method)()) {
  timer = std::make_shared<asio::steady_timer>(context_.io_context, delay);
  timer->async_wait([this, method, token = std::weak_ptr(timer)](std::error_code /*error*/) {
    if (!token.expired()) (this->*method)();
  });
}

void ProtectedService::follow_replica_spec() {
  const OpaqueReplicaSpec& spec = last_start_->replica_spec;
  if (!std::exchange(is_seed_data_outdated_, false) && pool_spec_.is_equivalent(spec)) {
    pool_spec_ = spec;
    return;
  }
  if (!replacement_timer_) {
    start_timer(replacement_timer_, kMaxPoolReplacementDelay,
                &ProtectedService::replace_outdated_pool);
  }
  // A crash can restart the service with other files. Its analysis needs the old ones.
  if (unexplained_crashes_.empty() || pool_spec_.settings != spec.settings ||
      !has_working_replicas())
    replace_outdated_pool();
}

void ProtectedService::replace_outdated_pool() {
  if (!replacement_timer_) return;
  abandon_checks();
  start_pool();
  resume_waiting_checks();
}

void ProtectedService::watch_for_repair() {
  if (!pool_) return;
  const bool has_failure = !pool_->get_status().error.empty();
  catalog_.set_replica_failure(has_failure);
  if (has_failure)
    return start_timer(repair_timer_, kRepairPollInterval, &ProtectedService::watch_for_repair);
  if (std::exchange(repair_timer_, nullptr)) reverifier_.start_passes();
}

void ProtectedService::record_test(std::string result, const std::string& error) {
  test_result_ = std::move(result);
  context_.events.write_event("service_tested", {{"service", config_.name},
                                                 {"build_id", last_start_->build_id.to_hex()},
                                                 {"result", test_result_},
                                                 {"error", error}});
}

void ProtectedService::review_start_dependencies() {
  constexpr std::size_t kMaxSampleCount = 16;
  context_.guard.get_recent_sessions(config_.name, [this, token = std::weak_ptr(review_timer_)](
                                                       std::vector<ObservedSession> sessions) {
    if (token.expired()) return;
    // The last message of any other may have crashed the live service.
    std::erase_if(sessions, std::not_fn(&ObservedSession::is_answered));
    for (const BugId& bug_id : unreviewed_bugs_) {
      const auto record = catalog_.get_records().find(bug_id);
      if (record == catalog_.get_records().end()) continue;
      const Result<Alert> alert = context_.archive.load_alert(record->second.alert_id);
      if (!alert) continue;
      pool_->review_start(to_script(*alert), record->second.bug,
                          select_test_samples(sessions, kMaxSampleCount),
                          [this, bug_id = bug_id](const std::optional<ReplicaGap>& gap) {
                            if (unreviewed_bugs_.erase(bug_id) > 0 && gap)
                              catalog_.contain_bug(bug_id, describe_gap(*gap));
                          });
    }
  });
}

void ProtectedService::send_replica_settings() {
  ReplicaSettings settings = config_.supervisor.replica;
  settings.requested_libraries = requested_libraries_;
  live_.observer->update_replica_settings(settings);
}

bool ProtectedService::request_libraries(const std::vector<std::string>& absent_paths) {
  std::vector<std::string> paths = select_libraries(absent_paths);
  std::erase_if(paths, std::bind_front(has_path, pool_spec_.settings.requested_libraries));
  const std::size_t previous_count = requested_libraries_.size();
  std::ranges::remove_copy_if(paths, std::back_inserter(requested_libraries_),
                              std::bind_front(has_path, requested_libraries_));
  if (requested_libraries_.size() == previous_count) return !paths.empty();
  while (requested_libraries_.size() > kMaxRequestedLibraryCount)
    requested_libraries_.erase(requested_libraries_.begin());
  send_replica_settings();
  return true;
}

void ProtectedService::wait_for_libraries(std::list<PendingCheck>::iterator check) {
  if (waiting_checks_.empty())
    start_timer(library_timer_, kLibraryRequestTimeout, &ProtectedService::fail_waiting_checks);
  waiting_checks_.splice(waiting_checks_.end(), pending_checks_, check);
  if (++check->library_request_count > kMaxLibraryRequestCount) fail_waiting_checks();
}

void ProtectedService::resume_waiting_checks() {
  if (pool_spec_.settings.requested_libraries != requested_libraries_) return;
  library_timer_.reset();
  for (PendingCheck& check : std::exchange(waiting_checks_, {})) start_check(std::move(check));
}

void ProtectedService::fail_waiting_checks() {
  library_timer_.reset();
  for (PendingCheck& check : std::exchange(waiting_checks_, {})) {
    post_inconclusive_result(std::move(check.handler),
                             "the replica lacks a library that the service can load");
  }
}

}  // namespace tocsin
