#pragma once

#include "overlay/wan/downloader.h"
#include "overlay/wan/spreader.h"
#include "overlay/wan/summary_exchange.h"

namespace tocsin::overlay::wan {

// Carries alerts between sites, in datagrams and within budgets that follow from the roster.
class WanOverlay {
 public:
  WanOverlay(Context& context, AlertRouter& router, CheckScheduler& checks);

  void handle_datagram(std::optional<HostIndex> sender, ByteView payload);
  // Follows each addition to a log. `is_origin` means that the alert did not come from a peer.
  void spread_newest_record(LogKind log, const Bytes& encoded_alert, bool is_origin = false);
  // Also required at the start.
  void handle_service_change();
  void handle_membership_change(const Membership& previous_membership);

  // For a witness's statement. For the next minutes, any host may fetch what it covers.
  [[nodiscard]] AlertDigest attest_alerts();
  [[nodiscard]] bool has_backlog() const { return uploader_.has_backlog(); }
  // Also covers this host's builds, because a host of another build need not hold an alert.
  [[nodiscard]] IndexHash hash_verified_claims();
  // Fetches the alerts for `services` that a witness's digest covers, while the calls continue.
  [[nodiscard]] PendingServices catch_up_with(HostIndex witness, const AlertDigest& digest,
                                              ServiceMask services);

 private:
  // Whether `sender` may send this host a chunk now.
  [[nodiscard]] bool admit_chunk(HostIndex sender, std::size_t alert_bytes);

  Context& context_;
  PartnerTable partners_{context_};
  ClaimIndex index_{context_};
  Uploader uploader_{context_, partners_, index_};

 public:
  // The Node runs these.
  Spreader spreader{context_, partners_, uploader_};
  Reconciler reconciler;
  Downloader downloader;
  SummaryExchange summaries;
};

}  // namespace tocsin::overlay::wan
