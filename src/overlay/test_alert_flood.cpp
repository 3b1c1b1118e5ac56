#include "overlay/test_alert_flood.h"

#include <limits>

namespace tocsin::overlay {

void TestAlertFlood::handle_alert(HostIndex sender, const TestAlert& alert) {
  if (alert.encoding.size() <= kMaxTestAlertBytes && compute_key(alert.encoding) != alert_key_ &&
      sender_budgets_[context_.get_host_id(sender)].try_take_tokens(get_time()) &&
      context_.host.offer_test_alert(alert.encoding)) {
    start_flood(alert, sender);
  }
}

void TestAlertFlood::start_flood(TestAlert alert, HostIndex sender) {
  alert_key_ = compute_key(alert.encoding);
  alert_ = std::move(alert);
  is_origin_ = sender == context_.self;
  const Bytes message = encode_message(alert_);
  for (const auto& peer : context_.peers) {
    if (peer->index != sender && peer->is_neighbour() &&
        (peer->is_flooding() || peer->link.remote_state.interest == Interest::Repair))
      context_.send_encoded_message(*peer, message);
  }
  round_index_ = 0;
  round_time_ = get_time();
  schedule_run();
}

void TestAlertFlood::run() {
  if (!await_time(round_time_)) return;
  const double copy_count = static_cast<double>(context_.settings.site_wan_link_count) *
                            (round_index_ == 0 ? 1 : wan::kLaterCopyShare);
  const bool acts_alone = is_origin_ && round_index_ % wan::kOriginRoundPeriod == 0;
  for (const wan::Partner* partner :
       broadcaster_.draw_partners(acts_alone ? std::numeric_limits<double>::max() : copy_count)) {
    wan::send_datagram(context_, partner->host, alert_);
  }
  for (const auto& peer : context_.peers) {
    if (context_.lacks_working_link(*peer)) wan::send_datagram(context_, peer->index, alert_);
  }
  if (round_index_ + 1 == wan::kRoundIntervals.size()) {
    round_time_ = kNever;
    alert_ = {};
    return;
  }
  round_time_ = get_time() + wan::kRoundIntervals[round_index_++];
  schedule_run(round_time_);
}

}  // namespace tocsin::overlay
