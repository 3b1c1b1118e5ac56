#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "overlay/status.h"
#include "platform/files.h"
#include "roster/roster.h"

// How the agent's clients share its fleet query, and how they fetch the answers.
namespace tocsin {

class Agent;

struct FleetAnswers {
  std::vector<RosterHost> hosts;             // The whole roster.
  std::vector<overlay::HostReport> reports;  // HostReport::host is an index into `hosts`.
};

// The overlay runs one query at a time, so the others wait here. Not thread-safe.
class FleetQueries {
 public:
  using Handler = std::function<void(Result<FleetAnswers>)>;

  explicit FleetQueries(const Agent& agent) : agent_(agent) {}

  // An empty `site` selects every host. The time in the queue is part of `timeout`.
  [[nodiscard]] Result<> start_query(std::string site, overlay::ReportDetail detail,
                                     Duration timeout, Handler handler);

  // Keeps the answers until their last page is taken, and returns their query_id. Encoding 50,000
  // answers in one reply would delay the lease.
  [[nodiscard]] std::uint64_t store_answers(FleetAnswers answers);
  [[nodiscard]] Result<nlohmann::json> take_page(std::uint64_t query_id, std::size_t offset);

 private:
  struct Query {
    std::string site;
    overlay::ReportDetail detail{};
    TimePoint deadline;
    Handler handler;
  };

  void run_first_query();
  void finish_first_query(Result<FleetAnswers> answers);

  const Agent& agent_;
  std::deque<Query> queue_;  // The first one is running.
  std::map<std::uint64_t, FleetAnswers> stored_answers_;
  std::uint64_t last_query_id_ = 0;
};

// Asks every host through the agent at socket_path, and blocks until it has all answers.
[[nodiscard]] Result<FleetAnswers> fetch_fleet_answers(const Path& socket_path,
                                                       overlay::ReportDetail detail,
                                                       Duration timeout);

}  // namespace tocsin
