#include "drill/benign_driver.h"

namespace tocsin::drill {

BenignDriver::BenignDriver(DrillContext& context)
    : context_(context),
      random_(context.make_random("benign")),
      hosts_by_popularity_(random_.draw_sample(context.list_local_agents(), SIZE_MAX)) {
  if (!hosts_by_popularity_.empty())
    schedule_next_session(std::max(context.release_time, get_unix_time()));
}

void BenignDriver::schedule_next_session(UnixTime previous_time) {
  const DrillPlan& plan = context_.plan;
  const std::optional<std::size_t> host_rate = plan.options.host_benign_sessions_per_second;
  const std::size_t host_count = hosts_by_popularity_.size();
  const double rate =
      host_rate
          ? static_cast<double>(*host_rate * host_count)
          : static_cast<double>(plan.options.benign_sessions_per_second * plan.local_hosts.size()) /
                static_cast<double>(plan.placements.size());
  const std::size_t host = hosts_by_popularity_[host_rate ? random_.draw_index(host_count)
                                                          : random_.draw_skewed_index(host_count)];
  const UnixTime time =
      previous_time +
      std::chrono::ceil<Duration>(std::chrono::duration<double>(random_.draw_exponential(rate)));
  context_.loop.schedule_at(time, [this, time, host] {
    if (is_stopped_) return;
    Exchanges exchanges = context_.plan.toy->draw_benign_session(random_);
    if (context_.get_host(host).runs_agent()) {
      send_checked_session(host, std::move(exchanges), [](const SessionResult& /*result*/) {});
    }
    schedule_next_session(time);
  });
}

void BenignDriver::send_checked_session(std::size_t host, Exchanges exchanges,
                                        SessionHandler handler) {
  context_.send_session(
      host, std::move(exchanges),
      [this, host, sent_time = get_unix_time(),
       handler = std::move(handler)](const SessionResult& result) {
        sent_count_ += result.replies.size();
        if (result.error.empty()) {
          max_session_duration_ = std::max(max_session_duration_, get_unix_time() - sent_time);
        } else {
          sent_count_ += result.has_wrong_reply ? 0 : 1;
          context_.record.add_host_event(host, "benign_failed",
                                         {{"sent_unix_ns", sent_time.count()},
                                          {"has_wrong_reply", result.has_wrong_reply},
                                          {"has_reused_login", result.has_reused_login},
                                          {"error", result.error}});
        }
        handler(result);
      });
}

void BenignDriver::record_counts() {
  context_.record.add_event("benign_counted",
                            {{"sent_count", std::exchange(sent_count_, 0)},
                             {"max_session_ms", to_milliseconds(max_session_duration_)}});
}

}  // namespace tocsin::drill
