#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <future>
#include <set>

#include "agent/host_context.h"
#include "agent/saved_refutations.h"
#include "agent/self_report.pb.h"
#include "verifier/package_version.h"
#include "verifier/verdict.h"

namespace tocsin {

// The alerts that the present replicas of one service have not proved. Not thread-safe.
// Invariants:
// - No verdict makes a build "patched". Only an operator's declaration does, and it covers only the
//   alerts that had a verdict then.
// - At most kMaxEntryCount alerts are kept. An unverifiable one outlasts the refuted ones.
class VerdictLedger {
 public:
  static constexpr std::size_t kMaxEntryCount = 256;

  struct Entry {
    AlertId alert_id;
    CheckResult result;
    TimePoint time;
  };

  VerdictLedger(const HostContext& context, std::string service)
      : context_(context), service_(std::move(service)) {}

  // Call it whenever the replicas have changed. Every alert is then checked again, but only later
  // if equal replicas have refuted it.
  void set_replicas(const BuildId& build_id, OpaqueReplicaSpec spec);
  // Until set_replicas, no package can be looked up.
  void release_files() { spec_ = {}; }
  // Only a check for the overlay accepts any violation, so only its refutation is saved.
  void record_verdict(const AlertId& alert_id, const CheckResult& result,
                      bool is_peer_alert = false);
  // The alerts that need no check for now. It is empty from 5 minutes after set_replicas.
  [[nodiscard]] std::set<AlertId> list_trusted_refutations() const;

  // Declares that the build has none of the bugs of these alerts, or withdraws every declaration.
  // `handler` reports whether that is durable.
  [[nodiscard]] Result<> declare_patched(bool is_patched, AsyncStore::CommitHandler handler);

  [[nodiscard]] const std::deque<Entry>& get_entries() const { return entries_; }  // Oldest first.
  [[nodiscard]] fleet_wire::AlertState get_state(const Entry& entry) const;
  // The most urgent state of any alert.
  [[nodiscard]] fleet_wire::AlertState get_state() const;
  // Describes the latest alert in that state, or returns an empty string.
  [[nodiscard]] std::string describe_state(fleet_wire::AlertState state) const;
  // code_location is that of a proven bug, or empty. Without one the result is empty until an alert
  // has a verdict here. It is also empty until the package database has been read. That takes
  // several times the CPU time of a check, so it starts with this call or 10 s after the verdict.
  [[nodiscard]] std::string get_package_version(const std::string& code_location) const;

 private:
  [[nodiscard]] BuildId get_declaration_id() const;
  void write_state_event(const Entry& entry);
  void restore_refutations();
  void schedule_package_lookup();
  void start_package_lookup() const;

  HostContext context_;
  std::string service_;
  SavedRefutations refutations_{context_, service_};
  BuildId build_id_;
  OpaqueReplicaSpec spec_;
  std::deque<Entry> entries_;
  std::set<AlertId> declared_alert_ids_;
  std::shared_ptr<asio::steady_timer> lookup_timer_;   // Null until the build has a verdict.
  std::shared_ptr<asio::steady_timer> recheck_timer_;  // Null unless refutations are trusted.
  mutable std::string package_location_;
  mutable std::shared_future<std::string> package_version_;
};

// "not_reproduced" and the like; "none" for NO_ALERT.
[[nodiscard]] std::string_view get_state_name(fleet_wire::AlertState state);

}  // namespace tocsin
