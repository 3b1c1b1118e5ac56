#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "enrolment/issuer_registry.h"
#include "enrolment/roster_updates.h"
#include "enrolment/token.h"

namespace tocsin {

// Admits, moves and expires hosts. No I/O; not thread-safe.
//
// Requests change only the registry. make_revision() then signs the difference between the registry
// and the roster, as far as the grant's rate allows. The caller saves the registry and that roster,
// and only then spreads it and calls set_roster(), so a crash never causes two rosters with one
// revision. A host is told that it is admitted once set_roster() has shown it.
class Issuer {
 public:
  struct Handlers {
    std::function<void(const PublicKey&, const Endpoint&, const enrolment::Message&)> send_message;
    // Lets that host fetch the documents from this one.
    std::function<void(const PublicKey&)> offer_documents;
    // `action` is "admitted", "moved", "absent", "returned", "expired" or "removed".
    std::function<void(std::string_view action, const IssuerRegistry::Registration&)> on_change;
  };
  struct Revision {
    RosterPointer roster;
    Bytes delta;
  };

  // `roster` authorises `key`, here and in set_roster().
  Issuer(PrivateKey key, IssuerRegistry registry, const RosterPointer& roster, Handlers handlers,
         TimePoint current_time);

  void set_roster(const RosterPointer& roster);
  // Must precede the other calls whenever time has passed. Without a lease no host expires.
  void advance_time(TimePoint current_time, bool has_lease);

  // These are in issuer_requests.cpp. `source` is where the message came from.
  void handle_request(const PublicKey& key, const Endpoint& source,
                      const enrolment::Request& request);
  void handle_probe_reply(const PublicKey& key, const enrolment::ProbeReply& reply);

  // The shortest time between two revisions: 10 s at 50,000 hosts.
  [[nodiscard]] Duration get_revision_interval() const;
  // When make_revision() should be called next.
  [[nodiscard]] TimePoint get_next_time() const;
  // Returns nothing if no change is due.
  [[nodiscard]] Result<std::optional<Revision>> make_revision();

  [[nodiscard]] Result<JoinToken> create_token(const std::string& site, std::uint32_t max_use_count,
                                               Duration lifetime);
  // Both return the names of the hosts that will leave the roster.
  [[nodiscard]] Result<std::vector<std::string>> revoke_token(const std::string& token_id,
                                                              bool removes_hosts);
  [[nodiscard]] Result<std::vector<std::string>> remove_hosts(
      const std::vector<std::string>& names);

  [[nodiscard]] const IssuerRegistry& get_registry() const { return registry_; }
  [[nodiscard]] const IssuerGrant& get_grant() const { return roster_->get_supplement()->grant; }
  [[nodiscard]] std::size_t get_pending_change_count() const { return pending_keys_.size(); }
  // Probations stand still while there is one, because it would not know the new witnesses.
  [[nodiscard]] const std::vector<std::string>& get_unknown_hosts() const { return unknown_names_; }
  [[nodiscard]] bool is_probation_stalled() const;
  // Whether a revision has arrived that this process has not signed.
  [[nodiscard]] bool has_foreign_revision() const { return has_foreign_revision_; }
  // Why the token admits no further host, or an empty string.
  [[nodiscard]] std::string find_token_fault(const IssuerRegistry::TokenRecord& token) const;

 private:
  using Registration = IssuerRegistry::Registration;
  using HostState = IssuerRegistry::HostState;
  using Contact = IssuerRegistry::Contact;
  // Empty if the request may proceed. Otherwise a Deferral or a Refusal.
  using Objection = std::optional<enrolment::Message>;
  enum class Liveness : std::uint8_t { Unknown, Running, Silent };
  struct PendingProbe {
    std::uint64_t nonce = 0;
    TimePoint start_time;
    TimePoint send_time;
    int send_count = 0;
    bool is_answered = false;
  };

  void follow_foreign_roster(const Roster& roster);
  void index_registry();
  void expire_hosts();
  void set_host_state(Registration& entry, HostState state);
  [[nodiscard]] bool is_removal_complete(const Registration& entry) const;
  void activate_host(const RosterHost& host);
  [[nodiscard]] bool is_in_roster(const RosterHost& host) const;
  // Adds the entry's change, and returns its size in a delta.
  std::size_t add_change(const Registration& entry, RosterChange& change) const;
  // The pending entries that the budget and one delta allow. Adds their cost to `change`.
  [[nodiscard]] std::vector<Registration*> select_changes(RosterChange& change);
  void apply_change(Registration& entry, SupplementContent& content) const;
  [[nodiscard]] Duration get_delay(const RosterChange& change) const;

  [[nodiscard]] enrolment::Cookie compute_cookie(const PublicKey& key, const Endpoint& source,
                                                 TimePoint time) const;
  [[nodiscard]] Objection join_host(const PublicKey& key, const Endpoint& source,
                                    const enrolment::Request& request);
  [[nodiscard]] Objection renew_host(const PublicKey& key, const Endpoint& source,
                                     const enrolment::Request& request);
  [[nodiscard]] Objection move_host(Registration& entry, const Endpoint& address);
  [[nodiscard]] Objection admit_host(const RosterHost& host, const Endpoint& source,
                                     bool may_replace);
  [[nodiscard]] Objection check_rate(RosterChange change) const;
  [[nodiscard]] Objection check_renewal_rate() const;
  [[nodiscard]] Objection check_site_has_relay(const std::string& site) const;
  [[nodiscard]] bool are_renewals_overdue() const;
  [[nodiscard]] Liveness probe_host(const RosterHost& host);
  [[nodiscard]] enrolment::Message make_admission(const Registration& entry,
                                                  const enrolment::Request& request);

  PrivateKey key_;
  IssuerRegistry registry_;
  Handlers handlers_;
  RosterPointer roster_;
  TimePoint current_time_;
  TimePoint start_time_ = current_time_;
  Bytes cookie_secret_;
  std::size_t counted_host_count_ = 0;
  bool has_host_on_probation_ = false;
  bool has_foreign_revision_ = false;
  // Revoking a token causes a revision, by which the issuer recognises an earlier backup.
  bool has_unsigned_revocation_ = false;

  std::set<PublicKey> pending_keys_;  // Those whose registration differs from the roster.
  // Of active hosts.
  std::unordered_map<std::string, PublicKey> keys_by_name_;
  std::unordered_map<std::string, PublicKey> keys_by_address_;
  std::vector<std::string> unknown_names_;
  std::map<PublicKey, PendingProbe> probes_;
  std::map<PublicKey, TimePoint> move_times_;
  TimePoint revision_time_;  // The earliest for the next one.
  TimePoint expiry_check_time_;
  TimePoint upload_time_;
};

}  // namespace tocsin
