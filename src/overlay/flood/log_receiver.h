#pragma once

#include "overlay/flood/alert_router.h"

namespace tocsin::overlay {

// True if every record that the peer has reported was received or found unnecessary.
[[nodiscard]] inline bool is_fully_received(const SyncState& sync) {
  return sync.cursor >= sync.head && sync.offers.empty();
}

// Follows the logs of each peer in the site. One mechanism serves flooding, catch-up and repair:
// whenever a peer's head is past the cursor, the host asks for offers and fetches the alerts that
// it needs.
//
// A record that finds its queue full moves the cursor back, so backpressure loses nothing. An offer
// that was just requested from another peer waits for 150 ms and is then requested from every peer
// that made it, so a peer that never delivers costs that delay once. Relayed offers, which may
// be numerous, are requested from one more peer after each delay. Offers are limited to 128 per
// peer and log.
class LogReceiver : public Component {
 public:
  LogReceiver(Context& context, AlertRouter& router, const CheckScheduler& checks)
      : Component(context), router_(router), checks_(checks) {}

  void handle_heads(Peer& peer, const PerLog<std::uint64_t>& heads);
  [[nodiscard]] Result<> handle_record_batch(Peer& peer, RecordBatch batch);
  // Reads every peer's logs again from the start.
  void reset_cursors();
  void handle_check_end();

 private:
  void run() override;
  // Returns false if the record must be requested again later.
  [[nodiscard]] Result<bool> receive_record(Peer& peer, LogKind log, Record record);
  void send_requests(Peer& peer, LogKind log);
  void fetch_offers(Peer& peer, LogKind log);

  AlertRouter& router_;
  const CheckScheduler& checks_;
  BoundedMap<std::uint64_t, std::optional<TimePoint>, 1024> request_times_;  // By record key.
  bool has_postponed_offer_ = false;  // Until a running check ends.
};

}  // namespace tocsin::overlay
