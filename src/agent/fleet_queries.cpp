#include "agent/fleet_queries.h"

#include <asio/post.hpp>

#include "agent/agent.h"
#include "agent/control_client.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxQueueLength = 8;
constexpr std::size_t kMaxStoredQueryCount = 4;
constexpr std::size_t kPageHostCount = 1000;
constexpr Duration kMinQueryTimeout = std::chrono::milliseconds(1);
constexpr Duration kPageTimeout = std::chrono::seconds(20);

Result<> add_page(const Json& page, FleetAnswers& answers) {
  for (const Json& row : page.at("answers")) {
    TOCSIN_ASSIGN_OR_RETURN(report, decode_hex(row.at("report").get_ref<const std::string&>()));
    answers.reports.push_back(
        {static_cast<HostIndex>(answers.hosts.size()), row.at("state"), std::move(report)});
    answers.hosts.push_back(
        {.name = row.at("host"), .site = row.at("site"), .address = {row.at("address")}});
  }
  return {};
}

}  // namespace

Result<> FleetQueries::start_query(std::string site, overlay::ReportDetail detail, Duration timeout,
                                   Handler handler) {
  if (queue_.size() == kMaxQueueLength)
    return make_error("query_count={} fleet queries are already waiting", kMaxQueueLength);
  queue_.push_back({std::move(site), detail, get_current_time() + timeout, std::move(handler)});
  if (queue_.size() == 1) run_first_query();
  return {};
}

void FleetQueries::run_first_query() {
  const Query& query = queue_.front();
  const std::shared_ptr<const Roster> roster = agent_.get_network().get_identity().roster;
  std::vector<HostIndex> hosts;
  for (HostIndex index = 0; index < roster->get_host_count(); ++index) {
    if (query.site.empty() || roster->get_site_names()[roster->get_site_index(index)] == query.site)
      hosts.push_back(index);
  }
  const TimePoint current_time = get_current_time();
  const Result<> started = agent_.get_context().node.start_fleet_query(
      hosts, query.detail, std::max<Duration>(query.deadline - current_time, kMinQueryTimeout),
      [this, roster](std::vector<overlay::HostReport> reports) {
        finish_first_query(FleetAnswers{roster->list_hosts(), std::move(reports)});
      },
      current_time);
  if (!started) finish_first_query(tl::unexpected(started.error()));
}

void FleetQueries::finish_first_query(Result<FleetAnswers> answers) {
  // The overlay is not reentrant.
  asio::post(agent_.get_context().io_context, [this, answers = std::move(answers)]() mutable {
    const Handler handler = std::move(queue_.front().handler);
    queue_.pop_front();
    if (!queue_.empty()) run_first_query();
    handler(std::move(answers));
  });
}

std::uint64_t FleetQueries::store_answers(FleetAnswers answers) {
  if (stored_answers_.size() == kMaxStoredQueryCount)
    stored_answers_.erase(stored_answers_.begin());
  stored_answers_.emplace(++last_query_id_, std::move(answers));
  return last_query_id_;
}

Result<Json> FleetQueries::take_page(std::uint64_t query_id, std::size_t offset) {
  const auto entry = stored_answers_.find(query_id);
  if (entry == stored_answers_.end())
    return make_error("the answers of query_id={} are no longer stored", query_id);
  const auto& [hosts, reports] = entry->second;
  Json rows = Json::array();
  for (; offset < reports.size() && rows.size() < kPageHostCount; ++offset) {
    const RosterHost& host = hosts.at(reports[offset].host);
    rows.push_back({{"host", host.name},
                    {"site", host.site},
                    {"address", host.address.address},
                    {"state", reports[offset].state},
                    {"report", encode_hex(reports[offset].report)}});
  }
  const bool is_last = offset >= reports.size();
  if (is_last) stored_answers_.erase(entry);
  return Json{{"query_id", query_id}, {"answers", std::move(rows)}, {"is_last", is_last}};
}

Result<FleetAnswers> fetch_fleet_answers(const Path& socket_path, overlay::ReportDetail detail,
                                         Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  Json request{{"command", "fleet_answers"},
               {"timeout", fmt::format("{}ms", timeout_ms)},
               {"is_summary", detail == overlay::ReportDetail::Summary}};
  FleetAnswers answers;
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(page,
                            send_control_request(socket_path, request, timeout + kPageTimeout));
    TOCSIN_RETURN_IF_ERROR(add_page(page, answers));
    if (page.at("is_last") == true) return answers;
    request.update({{"query_id", page.at("query_id")}, {"offset", answers.hosts.size()}});
  }
}

}  // namespace tocsin
