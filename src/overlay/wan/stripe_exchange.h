#pragma once

#include <list>
#include <map>
#include <set>

#include "overlay/wan/downloader.h"
#include "overlay/wan/stripe_chunks.h"
#include "overlay/wan/stripe_progress.h"
#include "overlay/wan/stripe_stream.h"
#include "overlay/wan/stripe_tree.h"

namespace tocsin::overlay::wan {

// Brings every site one copy of a large alert in little more than the time that one copy takes.
//
// The origin divides the chunks among the stripes of a StripeTree, and signs their hashes. In each
// site one collector fetches each stripe, and passes its chunks on as they arrive: to the site's
// other collectors, and to other sites. So each honest collector sees whether a stripe advances,
// can take it over (StripeProgress), can serve it, and finally routes the alert as a relayed one.
//
// This path is only an acceleration: without it, partners' offers deliver the alert. Nobody can
// check the alert that it forwards, so a site joins two transfers, and then one in five minutes,
// apart from those that prove a new bug. For each, a collector sends other sites at most three
// copies, or 1.5 MB. The origin and a site's only collector send twice that.
class StripeExchange : public Component {
 public:
  StripeExchange(Context& context, AlertRouter& router, Downloader& downloader)
      : Component(context), router_(router), downloader_(downloader) {}

  // Follows the first proof of a claim. Only the origin starts a transfer.
  void handle_new_bug(const Bytes& encoded_alert, bool is_origin);

  void handle_manifest(HostIndex sender, StripeManifest manifest);
  void handle_chunk(HostIndex sender, StripeChunk chunk);
  void handle_acknowledgement(HostIndex sender, const StripeAcknowledgement& acknowledgement);
  void handle_notice(const StripeNotice& notice);

 private:
  using SiteIndex = StripeTree::SiteIndex;

  // Two transfers, and then one in five minutes.
  class TransferBudget {
   public:
    // Returns false if the budget is empty. A repetition costs nothing.
    bool try_charge_alert(const AlertKey& alert_key, TimePoint current_time);
    [[nodiscard]] bool admits_new_alert(const AlertKey& alert_key, TimePoint current_time) const;
    void refund_alert(const AlertKey& alert_key);

   private:
    BoundedMap<AlertKey, bool, 256> charged_alert_keys_;
    TokenBucket<2, 300'000> tokens_;
  };
  // The host of another site from which this one fetches a stripe.
  struct Source {
    HostId host_id = 0;
    std::vector<bool> has_delivered;  // For each chunk.
    bool has_answered = false;
    std::size_t recent_chunk_count = 0;  // Since the last review.
  };
  struct Stripe {
    StripeProgress progress;
    std::optional<Source> source;
    std::set<HostId> silent_source_ids;  // Replaced before they answered.
    TimePoint acknowledgement_time = kNever;
  };
  // Holds host IDs, because it outlasts a change of the roster.
  struct Transfer {
    StripeManifest manifest;
    std::uint64_t key = 0;
    StripeTree tree;
    SiteIndex own_site = 0;
    TimePoint start_time;
    TimePoint expiry_time;
    TimePoint notice_time;
    TimePoint review_time;
    Duration review_interval{};
    std::vector<StripeChunk> chunks;  // Chunk N belongs to stripe N % stripes.size().
    std::vector<Stripe> stripes;
    std::map<SiteIndex, std::vector<HostId>> collectors;             // A cache.
    std::map<std::pair<HostId, std::size_t>, StripeStream> streams;  // By subscriber and stripe.
    std::size_t sent_chunk_count = 0;

    [[nodiscard]] const Record& get_record() const { return manifest.offer.record; }
    [[nodiscard]] bool is_complete() const;
  };

  void run() override;
  Transfer& add_transfer(StripeManifest manifest, SiteIndex origin_site, StripeTree tree);
  void announce_transfer(Transfer& transfer);
  // Returns false if the transfer has ended.
  [[nodiscard]] bool advance_transfer(Transfer& transfer);
  void review_stripes(Transfer& transfer);
  void select_source(Transfer& transfer, std::size_t stripe_index);
  void cancel_source(Transfer& transfer, std::size_t stripe_index);
  void record_delivery(Transfer& transfer, HostId sender_id, std::size_t chunk_index);
  void send_notices(Transfer& transfer);
  void send_chunks(Transfer& transfer);
  void acknowledge_stripe(Transfer& transfer, std::size_t stripe_index);
  void route_alert(const Transfer& transfer);
  [[nodiscard]] bool needs_alert(const Record& record);
  [[nodiscard]] Transfer* find_transfer(std::uint64_t key);
  // The hosts that take part for a site.
  [[nodiscard]] const std::vector<HostId>& get_collectors(Transfer& transfer, SiteIndex site);
  [[nodiscard]] SiteIndex get_own_site() const;
  void send_to_collectors(Transfer& transfer, const Datagram& datagram);
  void send_to_host(HostId host_id, const Datagram& datagram);

  AlertRouter& router_;
  Downloader& downloader_;
  std::list<Transfer> transfers_;
  TransferBudget transfer_budget_;
  // Anybody on the LAN can send a notice, so notices do not use the budget for transfers.
  TransferBudget notice_budget_;
};

}  // namespace tocsin::overlay::wan
