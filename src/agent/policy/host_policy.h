#pragma once

#include <set>

#include "agent/enrolment/enrolment_context.h"
#include "agent/policy/unit_probe.h"
#include "config/applied_policy.h"
#include "directive/directive.h"
#include "overlay/documents/document_store.h"

namespace tocsin {

// The newest policy that this host has seen, and the one in force (docs/policy.md). Both are in
// DATA/policy and its backup. Not thread-safe.
//
// The newest one comes into force when its stage's delay has passed and the services accept it.
// Its units are adopted afterwards, one at a time, and looked for again while they do not run.
class HostPolicy {
 public:
  using CompletionHandler = std::function<void(const Result<>&)>;
  struct Services {
    std::function<const Config&()> get_file_config;
    std::function<bool()> is_being_configured;
    // Gives the services the result of impose_settings(). The guard may refuse it.
    std::function<void(CompletionHandler)> reconfigure;
    std::function<bool(const std::string& name)> has_recorded_build;
    std::function<bool(const std::string& name)> is_running;
    // Also true before its build is recorded.
    std::function<bool(const std::string& name)> has_process;
    // Makes the loader read the saved policy, after which an older one grants nothing.
    std::function<void()> notify_loader;
    std::function<void()> announce_documents;
  };
  struct Document {
    // For the policy in force, `revision` is the delay of this host's stage, in milliseconds.
    overlay::DocumentId id;
    overlay::SharedBytes encoding;
  };
  enum class Phase : std::uint8_t { None, InForce, Waiting, NotInStage, Refused, Ignored };

  HostPolicy(const EnrolmentContext& context, Services services);
  // Saves how much of a stage's delay has passed.
  ~HostPolicy();

  [[nodiscard]] Result<> load_state();
  // Required after a change of the host's site, its configuration file or a service's build.
  void schedule_review();
  // Takes untrusted bytes. Fails unless the operator has signed them and they are the newest.
  [[nodiscard]] Result<> offer_policy(const Bytes& encoding);
  // A host that has missed a version takes it from a peer that has it in force, unless the peer's
  // stage has a shorter delay. `id` is what the peer announces.
  [[nodiscard]] bool needs_applied_policy(const overlay::DocumentId& id) const;
  [[nodiscard]] Result<> offer_applied_policy(const overlay::DocumentId& id, const Bytes& encoding);
  // Fails if this host's services could not take the policy. It changes nothing.
  [[nodiscard]] Result<> check_policy(const Policy& policy) const;
  // `handler` runs once the newest policy has been reviewed and saved.
  void await_review(CompletionHandler handler);

  [[nodiscard]] Config impose_settings(Config config) const;
  [[nodiscard]] bool retires_filter(std::string_view service, const BugId& filter_id) const;
  // A filter that `directive` enables by its ID, and that the policy retires within its scope.
  [[nodiscard]] std::optional<std::string> find_retired_filter(const Directive& directive) const;

  // `kind` is Policy or AppliedPolicy.
  [[nodiscard]] const Document& get_document(overlay::DocumentKind kind) const {
    return kind == overlay::DocumentKind::Policy ? newest_ : applied_;
  }
  [[nodiscard]] nlohmann::json describe_policy() const;
  // Such a service does not count for the host's health. It stays adopted, so that it has its gate
  // and its filters when it returns.
  [[nodiscard]] bool is_uninstalled(const std::string& name) const;
  // The policy's services whose units run here, and are not adopted under those names.
  [[nodiscard]] std::vector<std::string> list_unprotected_services() const;
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  // What impose_settings() applies.
  struct Settings {
    std::optional<Policy> policy;
    PolicyState state;
  };
  // Why a unit that the policy names is not adopted.
  struct Absence {
    std::string reason;
    UnitState state = UnitState::Stopped;
  };

  [[nodiscard]] Document make_applied_document(const Bytes& encoding, const Policy& policy) const;
  void set_newest_policy(const Bytes& encoding, std::uint64_t version);
  void review_policy();
  [[nodiscard]] bool has_run_recently(const std::string& name) const;
  void apply_policy(const Policy& policy, const Bytes& encoding);
  // These three return whether they have started a change of the settings.
  bool apply_missed_policy();
  bool apply_newest_policy();
  bool update_adoptions();
  [[nodiscard]] bool is_stopped_adoption(const std::string& name) const;
  // The absent services, and the adopted ones that have stopped.
  [[nodiscard]] std::set<std::string> list_probed_names() const;
  void probe_next_unit();
  void finish_probe(const std::string& name, const std::string& unit, const UnitProbe& result);
  // Keeps the previous settings if the services refuse the new ones.
  void change_settings(Settings settings, CompletionHandler handler);
  void refuse_policy(const std::string& reason);
  void save_state();

  const EnrolmentContext& context_;
  Services services_;
  PublicKey operator_key_;
  Settings settings_;
  Document applied_;
  Document newest_;
  Result<Policy> newest_policy_;
  std::uint64_t previous_version_ = 0;  // The newest one before newest_.
  Bytes missed_encoding_;               // From a peer, until it is reviewed.
  // By version: the shortest announced delay that makes a peer's policy apply here.
  std::map<std::uint64_t, std::uint64_t> required_delays_ms_;
  TimePoint start_time_;
  std::map<std::string, TimePoint> running_times_;  // When each adopted service was last seen.
  TimePoint arrival_time_;
  TimePoint due_time_;
  Phase phase_ = Phase::None;
  std::string refusal_;
  std::string key_warning_;
  bool is_changing_ = false;  // change_settings() has not finished.
  // The loader reads the file, so a probe waits until the policy is in it.
  std::size_t pending_save_count_ = 0;
  bool is_saved_ = true;
  std::uint64_t notified_version_ = 0;
  TimePoint save_time_;
  std::vector<CompletionHandler> review_handlers_;

  std::map<std::string, Absence> absences_;                 // By service name.
  std::map<std::string, std::string> uninstalled_reasons_;  // Of adopted services.
  std::vector<std::string> unprobed_names_;
  std::shared_ptr<void> probe_;
  TimePoint probe_time_;
  TimePoint retry_time_;  // After the services have refused a change of the adoptions.
  asio::steady_timer timer_;
};

}  // namespace tocsin
