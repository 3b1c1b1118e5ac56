#pragma once

#include "agent/enrolment/enrolment_context.h"
#include "enrolment/issuer.h"

namespace tocsin {

// Runs the Issuer while the roster authorises this host, and keeps its registry in DATA/issuer.
// Not thread-safe.
class IssuerService {
 public:
  using RevisionHandler = std::function<void(Issuer::Revision)>;

  // on_revision receives each roster after it is on disk, and must lead to set_roster().
  // Nothing is signed while `updates` has a revision that is not accepted yet, as after a restore:
  // a second revision with its number would replace it, or be replaced.
  IssuerService(const EnrolmentContext& context, const RosterUpdates& updates,
                RevisionHandler on_revision);
  // Saves the registry.
  ~IssuerService();

  void set_roster(const RosterPointer& roster);
  void handle_message(const PublicKey& sender, const Endpoint& source,
                      const enrolment::Message& message);

  // Fails unless this host is the issuer. The issuer's clocks are up to date.
  [[nodiscard]] Result<Issuer*> get_issuer();
  // Required after a change through get_issuer(). `handler` runs after the first attempt.
  void save_state(BackgroundWriter::ResultHandler handler = {});
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  [[nodiscard]] Result<IssuerRegistry> load_registry() const;
  [[nodiscard]] Issuer::Handlers make_handlers();
  [[nodiscard]] bool has_waiting_revision() const {
    return updates_.get_newest_roster() != updates_.get_accepted_roster();
  }
  void run_issuer();
  void save_revision();
  void schedule_run();
  // A crash must not make an expired token valid again.
  void save_token_expiries();

  const EnrolmentContext& context_;
  const RosterUpdates& updates_;
  RevisionHandler on_revision_;
  RosterPointer roster_;
  std::optional<Issuer> issuer_;  // Stays after a revocation, since its file may not be saved yet.
  bool is_authorised_ = false;
  std::optional<Issuer::Revision> unsaved_revision_;
  std::string error_;
  TimePoint save_time_;  // Of the next periodic one.
  std::uint64_t saved_roster_version_ = 0;
  std::uint64_t saved_run_time_ms_ = 0;
  TimePoint run_time_ = overlay::kNever;
  asio::steady_timer timer_;
};

}  // namespace tocsin
