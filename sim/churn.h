#pragma once

#include <deque>

#include "overlay/documents/document_store.h"
#include "sim/simulated_fleet.h"

namespace tocsin::sim {

struct ChurnSettings {
  std::size_t joins_per_minute = 500;
  bool replaces_hosts = true;  // As many counted hosts lose power, and are then removed.
  Duration revision_interval = std::chrono::seconds(10);
  Duration duration = std::chrono::minutes(1);
};

// A fleet whose issuer, host 0, keeps admitting hosts. The production DocumentExchange spreads each
// revision, with a model of the documents that has their real sizes. The first hosts have all
// joined earlier, so the supplement lists them too.
class Churn {
 public:
  // `hosts` are the first ones. Each new host joins the site of a random one.
  Churn(const WorldSettings& world, const std::vector<HostSpec>& hosts,
        const ChurnSettings& settings);

  [[nodiscard]] SimulatedFleet& get_fleet() { return fleet_; }
  // Starts the first hosts.
  void start_agents();
  // Publishes one revision. Its new hosts start in the next call of run_interval().
  void publish_revision();
  // The host then claims a far newer revision, and supplies junk for it.
  void make_liar(HostIndex host) { stores_[host].is_lying = true; }
  // The host then fetches no revision.
  void freeze_revision(HostIndex host) { stores_[host].is_frozen = true; }
  // Runs for one revision interval, and calls on_step every 100 ms.
  void run_interval(const std::function<void()>& on_step = {});

  [[nodiscard]] bool has_newest_revision(const SimulatedHost& host) const;
  // The longest time that a revision took to reach an honest host that ran meanwhile.
  [[nodiscard]] Duration get_max_spread_time() const;
  [[nodiscard]] std::size_t get_whole_download_count() const;

 private:
  struct Revision {
    SignedRosters::const_iterator roster;
    overlay::SharedBytes document;
    overlay::SharedBytes delta;  // From the previous one.
    TimePoint time;
  };

  class Store final : public overlay::DocumentStore {
   public:
    Store(const Churn& churn, SimulatedHost& host) : churn_(churn), host_(host) {}

    overlay::DocumentId get_document_id(overlay::DocumentKind kind) override;
    overlay::SharedBytes find_document(overlay::DocumentKind kind) override;
    overlay::SharedBytes find_delta(overlay::DocumentKind kind,
                                    const overlay::DocumentId& base) override;
    bool needs_document(overlay::DocumentKind kind, const overlay::DocumentId& id) override {
      return !is_frozen && get_document_id(kind) < id;
    }
    bool offer_update(overlay::DocumentKind kind, const overlay::DocumentId& id,
                      Bytes update) override;
    std::optional<ConfirmationGoal> select_confirmation_goal() override { return std::nullopt; }
    void handle_confirmation() override {}
    bool has_adopted_supplement(const overlay::DocumentDigest& /*digest*/) override {
      return false;
    }

    std::size_t revision = 0;        // An index into revisions_.
    std::size_t first_revision = 0;  // It has the deltas from this one on.
    bool is_lying = false;
    bool is_frozen = false;
    Duration max_spread_time{};
    std::size_t whole_download_count = 0;

   private:
    const Churn& churn_;
    SimulatedHost& host_;
  };

  void add_revision(std::size_t delta_bytes);
  void start_hosts(HostIndex end_host);

  ChurnSettings settings_;
  overlay::RandomGenerator random_;
  HostIndex initial_host_count_;
  std::deque<Store> stores_;  // They outlive the Nodes.
  SimulatedFleet fleet_;
  std::vector<HostIndex> listed_hosts_;
  std::vector<Revision> revisions_;
  overlay::SharedBytes junk_ = std::make_shared<const Bytes>(100'000, 'J');
  HostIndex started_host_count_ = 0;
  HostIndex admitted_host_count_;
};

}  // namespace tocsin::sim
