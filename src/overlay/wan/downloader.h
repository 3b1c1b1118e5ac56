#pragma once

#include <functional>
#include <list>
#include <map>

#include "overlay/flood/alert_router.h"
#include "overlay/wan/datagrams.h"
#include "overlay/wan/partner_table.h"

namespace tocsin::overlay::wan {

// Assembles alerts from chunks, requests those that are missing, and routes the result.
//
// Each request asks for half again as many chunks as the previous one brought, plus four. Unlike
// TCP's, that window stays at 16 under 50% random loss, and it still follows a full link's rate. A
// download ends when the alert is no longer needed, which is usually because the LAN brought it. A
// sender has at most two, and all together hold at most 8 MiB.
//
// While a host of the site says that it is receiving an alert in stripes, downloads would only take
// bandwidth from that. It may be lying, so they wait for at most 1.5 s, and a slow one for at most
// as long as it would take.
class Downloader : public Component {
 public:
  // Called when a sender's record has been routed, or is not needed.
  using CompletionHandler = std::function<void(HostIndex sender, const Record&)>;

  Downloader(Context& context, PartnerTable& partners, AlertRouter& router,
             CompletionHandler on_completion)
      : Component(context),
        partners_(partners),
        router_(router),
        on_completion_(std::move(on_completion)) {}

  // Returns whether the chunk advanced a download that remains incomplete.
  bool handle_chunk(HostIndex sender, RecordChunk chunk);
  void handle_stripe_notice(const StripeNotice& notice);
  void handle_membership_change(const Membership& previous_membership);

 private:
  struct Download {
    HostIndex sender = 0;
    RecordChunk offer;
    std::map<std::uint16_t, Bytes> chunks;
    TimePoint next_request_time;
    TimePoint start_time;
    bool has_paused = false;
    TimePoint resume_time = kDistantPast;
    TimePoint stripe_wait_end_time = kDistantPast;
    std::uint16_t next_chunk_index = 0;
    Duration round_trip{};
    std::size_t retry_count = 0;
    // Of the newest request:
    std::size_t requested_count = 0;
    std::size_t received_count = 0;
  };

  struct NoticeTimes {
    TimePoint first = kNever;
    TimePoint last = kDistantPast;
  };

  void run() override;
  [[nodiscard]] bool wait_for_stripes(Download& download);
  [[nodiscard]] bool needs_record(HostIndex sender, const RecordChunk& offer);
  [[nodiscard]] Download* find_or_add_download(HostIndex sender, const RecordChunk& offer,
                                               bool has_data);
  void add_chunk(Download& download, const RecordChunk& chunk, Bytes data);
  [[nodiscard]] bool pause_if_slow(Download& download);
  void request_chunks(Download& download);
  void route_alert(HostIndex sender, RecordChunk offer, Bytes encoded_alert);
  void enforce_memory_limit();
  // The time in milliseconds, which a reply echoes.
  [[nodiscard]] std::uint16_t make_request_id() const;

  PartnerTable& partners_;
  AlertRouter& router_;
  CompletionHandler on_completion_;
  std::list<Download> downloads_;
  BoundedMap<AlertKey, NoticeTimes, 64> stripe_notice_times_;
};

}  // namespace tocsin::overlay::wan
