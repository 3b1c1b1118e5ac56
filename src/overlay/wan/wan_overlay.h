#pragma once

#include "overlay/wan/alert_broadcaster.h"
#include "overlay/wan/downloader.h"
#include "overlay/wan/stripe_exchange.h"
#include "overlay/wan/summary_exchange.h"

namespace tocsin::overlay::wan {

// Carries alerts between sites, in datagrams and within budgets that follow from the roster.
class WanOverlay {
 public:
  using TestAlertHandler = std::function<void(HostIndex sender, const TestAlert&)>;

  WanOverlay(Context& context, AlertRouter& router, CheckScheduler& checks,
             TestAlertHandler on_test_alert);

  void handle_datagram(std::optional<HostIndex> sender, ByteView payload);
  // Follows each addition to a log.
  void spread_newest_record(LogKind log, const Bytes& encoded_alert, SpreadRole role);
  // Also required at the start.
  void handle_service_change();
  void handle_membership_change(const Membership& previous_membership);

  // For a witness's statement. For the next minutes, any host may fetch what it covers.
  [[nodiscard]] AlertDigest attest_alerts();
  [[nodiscard]] bool has_backlog() const { return uploader_.has_backlog(); }
  [[nodiscard]] bool is_checked_on_own_builds(const AlertDigest& digest) const {
    return index_.is_checked_on_own_builds(digest);
  }
  // Also covers this host's builds, because a host of another build need not hold an alert.
  [[nodiscard]] IndexHash hash_verified_claims();
  // Fetches the alerts for `services` that a witness's digest covers, while the calls continue.
  [[nodiscard]] PendingServices catch_up_with(HostIndex witness, const AlertDigest& digest,
                                              ServiceMask services);

 private:
  // Whether `sender` may send this host a chunk now.
  [[nodiscard]] bool admit_chunk(HostIndex sender, std::size_t alert_bytes);
  void handle_deferral(HostIndex sender, const DescribedDeferral& deferral);
  void handle_unchecked_chunk(HostIndex sender, RecordChunk chunk);

  Context& context_;
  AlertRouter& router_;
  CheckScheduler& checks_;
  TestAlertHandler on_test_alert_;
  PartnerTable partners_{context_};
  ClaimIndex index_{context_};
  Uploader uploader_{context_, partners_, index_};

 public:
  // The Node runs these.
  AlertBroadcaster broadcaster{context_, partners_, uploader_};
  Reconciler reconciler;
  Downloader downloader;
  SummaryExchange summaries;
  StripeExchange stripes{context_, router_, downloader};
};

}  // namespace tocsin::overlay::wan
