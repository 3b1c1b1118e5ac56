#include "screening/screener_setup.h"

#include "platform/message_framing.h"
#include "screening/screening.pb.h"

namespace tocsin {

Result<ScreenerSettings> receive_screener_settings(int channel, const ReplicaLimits& limits) {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(channel));
  screening_wire::Setup setup;
  if (!setup.ParseFromString(payload))
    return make_error("the agent sent an invalid setup of length={}", payload.size());
  TOCSIN_ASSIGN_OR_RETURN(filters, decode_execution_filter_set(setup.execution_filters()));
  return ScreenerSettings{std::move(filters),
                          {setup.disabled_bug_ids().begin(), setup.disabled_bug_ids().end()},
                          limits,
                          setup.is_standby(),
                          {setup.unchecked_locations().begin(), setup.unchecked_locations().end()},
                          setup.is_secondary()};
}

int report_screener_exit(int channel, const Result<>& status) {
  if (status) return 0;
  if (!send_message(channel, status.error().message)) {
    fmt::print(stderr, "tocsin-screener (a helper that `tocsin agent` starts): {}\n",
               status.error().message);
  }
  return 1;
}

}  // namespace tocsin
