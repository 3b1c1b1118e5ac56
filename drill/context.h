#pragma once

#include "drill/client.h"
#include "drill/event_loop.h"
#include "drill/fleet.h"
#include "drill/plan.h"
#include "drill/record.h"

namespace tocsin::drill {

// What the parts of a running controller share.
struct DrillContext {
  const DrillPlan& plan;
  EventLoop& loop;
  Fleet& fleet;
  Record& record;
  UnixTime release_time{};
  std::size_t open_session_count = 0;

  // All client traffic goes through this function, so it reaches only local hosts of this drill.
  void send_session(std::size_t host, Exchanges exchanges, SessionHandler handler,
                    std::string source_address = "");
  // Connects from the address of `source` if that is a local host, and otherwise from an address
  // that no benign client has. Calls `handler` once the trigger has had time to take effect.
  void send_trigger(std::size_t host, Exchanges exchanges, SessionHandler handler,
                    std::optional<std::size_t> source = std::nullopt);

  // Runs the event loop until no session is open. Each session has a timeout.
  void wait_for_sessions();

  [[nodiscard]] const HostHistory& get_host(std::size_t host) const {
    return record.get_history().hosts[host];
  }
  [[nodiscard]] UnixTime get_detection_time() const {
    return release_time + plan.options.scenario.detection_delay;
  }
  // The host is honest and has not yet saved a filter for every bug.
  [[nodiscard]] bool lacks_filter(std::size_t host) const {
    return get_host(host).is_honest() && !record.get_history().has_all_filters(get_host(host));
  }
  [[nodiscard]] std::vector<std::size_t> list_local_agents() const;
  // Returns a sequence that depends on the seed, on `purpose` and on this machine's index.
  [[nodiscard]] scenario::SeededRandom make_random(std::string_view purpose) const;
};

}  // namespace tocsin::drill
