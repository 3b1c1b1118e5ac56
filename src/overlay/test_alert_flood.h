#pragma once

#include "overlay/wan/alert_broadcaster.h"

namespace tocsin::overlay {

// Floods the newest test alert over the links and partners that alerts use, in the same rounds. It
// keeps nothing after the last round. The host decides what is authorised and new, so a peer can
// cause at most a signature check, of which each sender gets 8 and then one per second.
class TestAlertFlood : public Component {
 public:
  TestAlertFlood(Context& context, wan::AlertBroadcaster& broadcaster)
      : Component(context), broadcaster_(broadcaster) {}

  void publish_alert(TestAlert alert) { start_flood(std::move(alert), context_.self); }
  void handle_alert(HostIndex sender, const TestAlert& alert);

 private:
  void run() override;
  void start_flood(TestAlert alert, HostIndex sender);

  wan::AlertBroadcaster& broadcaster_;
  TestAlert alert_;
  std::uint64_t alert_key_ = 0;
  bool is_origin_ = false;
  std::size_t round_index_ = 0;
  TimePoint round_time_ = kNever;
  BoundedMap<HostId, TokenBucket<8, 1000>, 1024> sender_budgets_;
};

}  // namespace tocsin::overlay
