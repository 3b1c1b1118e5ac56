#pragma once

#include "agent/enrolment/issuer_service.h"
#include "agent/enrolment/membership_renewal.h"
#include "agent/enrolment/supplement_transfer.h"

namespace tocsin {

class HostPolicy;

// Keeps this host's roster current: it gives the overlay the documents, and has the agent adopt and
// save each accepted roster that lists this host. Not thread-safe.
class HostEnrolment final : private overlay::DocumentStore {
 public:
  using RosterAdopter = std::function<Result<>(RosterPointer)>;

  HostEnrolment(const EnrolmentContext& context, HostPolicy& policy, RosterAdopter adopt_roster);
  // Submits the roster's pending write.
  ~HostEnrolment() override;

  // Requires that the Node has started.
  void start();
  // Takes a roster that root has saved, or that the operator has signed and a peer has offered.
  // Fails if it lacks this host.
  [[nodiscard]] Result<> install_roster(const RosterPointer& roster, bool is_saved);
  void announce_documents(bool is_origin);
  void handle_introduction(const PublicKey& sender, const Endpoint& source, ByteView payload);

  [[nodiscard]] IssuerService& get_issuer_service() { return issuer_; }
  // `handler` runs once the issuer's changes are on disk.
  void save_roster(BackgroundWriter::ResultHandler handler = {});
  [[nodiscard]] nlohmann::json describe_enrolment() const;
  // Empty unless the fleet has grown, and still cannot spare a witness.
  [[nodiscard]] std::string describe_witness_shortage() const;
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  overlay::DocumentId get_document_id(overlay::DocumentKind kind) override;
  overlay::SharedBytes find_document(overlay::DocumentKind kind) override;
  overlay::SharedBytes find_delta(overlay::DocumentKind kind,
                                  const overlay::DocumentId& base) override;
  bool needs_document(overlay::DocumentKind kind, const overlay::DocumentId& id) override;
  bool offer_update(overlay::DocumentKind kind, const overlay::DocumentId& id,
                    Bytes update) override;
  std::optional<ConfirmationGoal> select_confirmation_goal() override;
  void handle_confirmation() override;
  bool has_adopted_supplement(const overlay::DocumentDigest& digest) override {
    return updates_.has_accepted_supplement(digest);
  }

  bool offer_supplement(Bytes update);
  void schedule_adoption();
  Result<> adopt_accepted_roster();

  const EnrolmentContext& context_;
  HostPolicy& policy_;
  RosterAdopter adopt_roster_;
  RosterUpdates updates_;
  IssuerService issuer_;
  MembershipRenewal renewal_{context_};
  SupplementTransfer transfer_;
  RosterPointer saved_roster_;
  std::size_t counted_host_count_ = 0;
  bool is_listed_ = true;    // In the accepted roster.
  TimePoint adoption_time_;  // The earliest for the next one.
  TimePoint save_time_;      // Likewise.
  asio::steady_timer adoption_timer_;
  asio::steady_timer save_timer_;
};

}  // namespace tocsin
