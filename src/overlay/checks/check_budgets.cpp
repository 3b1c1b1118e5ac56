#include "overlay/checks/check_budgets.h"

namespace tocsin::overlay {

using namespace std::chrono_literals;

TimePoint CheckBudgets::get_available_time(CheckBudget budget, const Account& origin) const {
  switch (budget) {
    case CheckBudget::PerPeer:
      return origin.other_build_check_budget.get_available_time();
    case CheckBudget::OtherPeers:
      return other_peers_.get_available_time();
    case CheckBudget::OtherBuilds:
      return other_builds_.get_available_time();
    case CheckBudget::Repeated:
      return repeated_.get_available_time();
    case CheckBudget::Unlimited:
      break;
  }
  return kDistantPast;
}

void CheckBudgets::take_token(CheckBudget budget, Account& origin, std::string_view service,
                              bool has_seen_forgery) {
  const TimePoint time = context_.current_time;
  if (budget == CheckBudget::PerPeer) origin.other_build_check_budget.take_tokens(time);
  if (budget == CheckBudget::OtherPeers) other_peers_.take_tokens(time);
  if (budget == CheckBudget::OtherBuilds)
    other_builds_.take_tokens(time, has_seen_forgery ? count_other_build_tokens(service) : 1);
  if (budget == CheckBudget::Repeated) repeated_.take_tokens(time);
}

// One host's proof serves all hosts of its build, so among many each need try few alerts. Peers can
// lie about their build, hence the maximum.
std::int64_t CheckBudgets::count_other_build_tokens(std::string_view service) const {
  constexpr std::size_t kPeersPerToken = 5;
  constexpr std::size_t kMaxTokenCount = 4;
  const std::uint64_t build_key = context_.find_service(service)->keys.build_key;
  const std::size_t peer_count = context_.peers.count_peers([&](const Peer& peer) {
    return peer.interest >= Interest::Repair && peer.runs_build(build_key);
  });
  return static_cast<std::int64_t>(
      std::clamp<std::size_t>(peer_count / kPeersPerToken, 1, kMaxTokenCount));
}

void CheckBudgets::return_token(CheckBudget budget, Account& origin) {
  if (budget == CheckBudget::PerPeer) origin.other_build_check_budget.return_token();
  if (budget == CheckBudget::OtherPeers) other_peers_.return_token();
  if (budget == CheckBudget::OtherBuilds) other_builds_.return_token();
  if (budget == CheckBudget::Repeated) repeated_.return_token();
}

void CheckBudgets::record_first_wasted_check() {
  static_cast<void>(repeated_.try_take_tokens(context_.current_time));
}

void CheckBudgets::remove_bursts() {
  // Jitter keeps hosts that were attacked together from checking together.
  const auto draw_time = [&] {
    return context_.current_time - 1s + context_.random.draw_duration(2s);
  };
  repeated_.take_all_tokens(draw_time());
  other_peers_.take_all_tokens(draw_time());
  other_builds_.take_all_tokens(draw_time());
}

}  // namespace tocsin::overlay
