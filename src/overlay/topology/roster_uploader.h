#pragma once

#include <vector>

#include "overlay/topology/link_manager.h"

namespace tocsin::overlay {

// Sends the roster to peers with an older one. Any peer of the site may request it. A host of
// another site may only after this one has dialled it, so no peer can raise the WAN traffic or
// displace another. Each site dials random hosts of random sites:
// - about 24 times in quick succession after it has adopted a roster;
// - afterwards at a rate that offers 32 kB/s, with each transfer limited to 16 kB/s.
class RosterUploader : public Component {
 public:
  RosterUploader(Context& context, LinkManager& links) : Component(context), links_(links) {}

  void start();
  void handle_request(const Peer& peer, const RosterRequest& request);
  // Transfers continue if only the revision has changed.
  void handle_membership_change(const Membership& previous);

 private:
  struct Upload {
    HostIndex recipient = 0;
    bool is_paced = false;
    TimePoint deadline;
    TimePoint datagram_offer_time = kNever;  // Unless a request arrives over the link first.
    TimePoint send_time = kDistantPast;
    std::size_t offset = 0;
    bool is_requested = false;
  };

  void run() override;
  void schedule_offer();
  void offer_roster();
  void continue_upload(Upload& upload);
  void send_chunk(const Peer& peer, std::size_t offset);
  [[nodiscard]] Duration get_site_offer_interval(bool is_urgent) const;

  LinkManager& links_;
  std::vector<Upload> uploads_;
  TimePoint offer_time_ = kNever;
  TimePoint urgency_end_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
