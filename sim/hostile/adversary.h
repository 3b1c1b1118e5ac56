#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/token_bucket.h"
#include "overlay/hashing.h"
#include "overlay/node.h"
#include "overlay/protocol/messages.h"
#include "overlay/types.h"
#include "sim/hostile/behaviour.h"
#include "sim/hostile/lease_attacker.h"
#include "sim/hostile/wan_attacker.h"

namespace tocsin::hostile {

// Makes a production Node hostile from outside: it is the Node's NetworkEnvironment, receives the
// Node's events first, and drops, rewrites and adds messages. It is transparent until activate().
class Adversary : public overlay::NetworkEnvironment {
 public:
  Adversary(std::shared_ptr<const AttackInputs> inputs, std::uint64_t random_seed,
            overlay::NetworkEnvironment& network);

  void activate(Behaviour behaviour, TimePoint current_time);
  void handle_connected(overlay::Node& node, overlay::HostIndex peer, TimePoint current_time);
  void handle_disconnected(overlay::Node& node, overlay::HostIndex peer, TimePoint current_time);
  void handle_message(overlay::Node& node, overlay::HostIndex peer, ByteView encoding,
                      TimePoint current_time);
  void handle_datagram(overlay::Node& node, std::optional<overlay::HostIndex> sender,
                       ByteView payload, TimePoint current_time);
  void handle_timer(overlay::Node& node, TimePoint current_time);

  void connect_peer(overlay::HostIndex peer) override { network_.connect_peer(peer); }
  void disconnect_peer(overlay::HostIndex peer) override;
  void send_message(overlay::HostIndex peer, ByteView encoding) override;
  void send_datagram(overlay::HostIndex peer, ByteView payload, DatagramSecurity security) override;
  std::size_t get_queued_bytes(overlay::HostIndex peer) override {
    return network_.get_queued_bytes(peer);
  }
  bool is_delivery_stalled(overlay::HostIndex peer) override {
    return network_.is_delivery_stalled(peer);
  }
  Bytes sign_statement(ByteView statement) override { return network_.sign_statement(statement); }
  bool verify_statement(overlay::HostIndex signer, ByteView statement,
                        ByteView signature) override {
    return network_.verify_statement(signer, statement, signature);
  }
  std::optional<Bytes> compute_peer_mac(overlay::HostIndex peer, ByteView message) override {
    return network_.compute_peer_mac(peer, message);
  }
  void set_timer(TimePoint deadline) override;

 private:
  void observe_records(const overlay::RecordBatch& batch);
  void answer_sync_request(overlay::HostIndex peer, const overlay::SyncRequest& request);
  // Returns whether the message may have changed.
  bool rewrite_message(overlay::HostIndex peer, overlay::Message& message);
  void run_attack(overlay::Node& node);
  void reconnect_to_victim(overlay::Node& node);
  void send_unchecked_forgery();
  void publish_large_forgery(overlay::Node& node);
  [[nodiscard]] overlay::Record make_unknown_format_record();
  void send_garbled_record(overlay::HostIndex peer);
  void send_record(overlay::HostIndex peer, overlay::Record record, bool is_sync_reply = false);
  [[nodiscard]] std::optional<overlay::Record> make_attack_record();
  [[nodiscard]] overlay::Record make_forgery(const std::vector<Alert>& templates);
  [[nodiscard]] overlay::Record make_record(const Alert& alert) const;

  std::shared_ptr<const AttackInputs> inputs_;
  overlay::RandomGenerator random_;
  overlay::NetworkEnvironment& network_;
  std::optional<Behaviour> behaviour_;
  std::unique_ptr<LeaseAttacker> lease_attacker_;
  WanAttacker wan_attacker_{random_.draw_integer(), network_};
  // For each connected peer, the head of the log that it is told about.
  std::map<overlay::HostIndex, std::uint64_t> victims_;
  std::optional<overlay::Record> observed_record_;  // The newest alert that no adversary made.
  BugId first_bug_id_;
  TokenBucket<2, 1000> race_budget_;  // Attacks made at once, to overtake a new alert.
  TimePoint current_time_;
  TimePoint node_deadline_ = overlay::kNever;
  TimePoint attack_time_ = overlay::kNever;
};

}  // namespace tocsin::hostile
