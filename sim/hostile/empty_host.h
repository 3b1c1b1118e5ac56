#pragma once

#include "overlay/environment.h"

namespace tocsin::hostile {

// For a Node that never checks or loads an alert.
class EmptyHost : public overlay::HostEnvironment {
 public:
  void start_check(overlay::CheckId /*check_id*/, const AlertId& /*alert_id*/,
                   const Alert& /*alert*/, CheckAttempt /*attempt*/) override {}
  overlay::Coverage get_coverage(const Alert& /*alert*/) override { return {}; }
  std::optional<Bytes> load_alert(const AlertId& /*alert_id*/) override { return std::nullopt; }
  void set_lease_deadline(TimePoint /*deadline*/) override {}
  ByteView get_roster_encoding() override { return {}; }
  void offer_roster(Bytes /*encoding*/) override {}
};

}  // namespace tocsin::hostile
