#pragma once

#include "overlay/wan/reconciler.h"

namespace tocsin::overlay::wan {

// Compares this host's alerts with those of others, to repair what a flood missed. The
// hosts of a site together send their partners 8 summaries per second. Each also sends one to a
// random host of its own site every 5 s, in case all its neighbours are hostile, and one each
// second to every neighbour without a working link.
class SummaryExchange : public Component {
 public:
  SummaryExchange(Context& context, PartnerTable& partners, ClaimIndex& index, Uploader& uploader,
                  Reconciler& reconciler)
      : Component(context),
        partners_(partners),
        index_(index),
        uploader_(uploader),
        reconciler_(reconciler) {}

  // Sends every partner a summary, at 40 per second for the site: the builds or roster changed.
  void announce_state();
  // For a host that had no partner.
  void resume_partner_contacts() {
    if (next_partner_time_ == kNever && !partners_.get_partners().empty()) announce_state();
  }
  // This host has proved a claim. Once the flood should be over, it sends 40 hosts of the site a
  // hint.
  void announce_claim(const Claim& claim);
  // If the claim is unknown, sends 40 hosts of the site a summary within 1.6 s.
  void handle_hint(const ClaimHint& hint);
  void handle_summary(HostIndex sender, Summary summary);

 private:
  void run() override;
  void contact_next_partner();
  void contact_site_host();
  void contact_unlinked_neighbours();
  void send_hints();
  // Does nothing in a site whose hosts are all neighbours.
  void send_to_site_host(const Datagram& datagram, DatagramSecurity security);
  void send_reply(HostIndex requester, Partner* partner);
  void send_summary(Partner& partner, const Summary& summary);
  [[nodiscard]] Summary make_summary();
  // The time until this host's next summary if the site sends one per `site_interval`.
  [[nodiscard]] Duration scale_interval(Duration site_interval);

  PartnerTable& partners_;
  ClaimIndex& index_;
  Uploader& uploader_;
  Reconciler& reconciler_;
  std::size_t partner_cursor_ = 0;
  // The summaries that are still to be sent at the higher rate.
  std::size_t urgent_partner_count_ = 0;
  std::size_t urgent_site_count_ = 0;
  TimePoint next_partner_time_ = kNever;
  TimePoint next_site_time_ = kNever;
  TimePoint next_unlinked_time_ = kNever;
  ClaimHint hint_;
  TimePoint hint_time_ = kNever;
};

}  // namespace tocsin::overlay::wan
