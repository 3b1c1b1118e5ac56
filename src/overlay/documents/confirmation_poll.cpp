#include "overlay/documents/confirmation_poll.h"

namespace tocsin::overlay::documents {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSiteRequestInterval = 4ms;
constexpr Duration kRoundTimeout = 3s;
constexpr Duration kReplyInterval = 20ms;

}  // namespace

void ConfirmationPoll::handle_request(HostIndex sender, const ConfirmationRequest& request) {
  if ((is_local(sender) || reply_budget_.try_add_cost(get_time(), kReplyInterval, 1s)) &&
      store_.has_adopted_supplement(request.digest)) {
    send_datagram(sender, Confirmation{request.digest});
  }
}

void ConfirmationPoll::handle_confirmation(HostIndex sender, const Confirmation& confirmation) {
  if (confirmation.digest != digest_ || awaited_ids_.erase(context_.get_host_id(sender)) == 0 ||
      --missing_count_ > 0)
    return;
  digest_.reset();
  unasked_ids_.clear();
  store_.handle_confirmation();
}

void ConfirmationPoll::run() {
  if (!await_time(next_time_)) return;
  if (unasked_ids_.empty()) start_round();
  while (!unasked_ids_.empty() && next_time_ <= get_time()) {
    const std::optional<HostIndex> host = context_.membership->find_host(unasked_ids_.back());
    unasked_ids_.pop_back();
    if (host) send_datagram(*host, ConfirmationRequest{*digest_});
    if (host && !is_local(*host)) next_time_ = get_time() + get_site_size() * kSiteRequestInterval;
  }
  if (!digest_) return;
  if (unasked_ids_.empty()) next_time_ = std::max(next_time_, get_time() + kRoundTimeout);
  schedule_run(next_time_);
}

// Rounds for the same digest add up, because requests get lost.
void ConfirmationPoll::start_round() {
  const auto goal = store_.select_confirmation_goal();
  if (!goal) return digest_.reset();
  if (std::exchange(digest_, goal->digest) != goal->digest) {
    const Committee& committee = context_.membership->get_layout().get_committee(0);
    awaited_ids_.clear();
    for (const HostIndex host : committee.witnesses) {
      if (host != context_.self && host != goal->issuer)
        awaited_ids_.insert(context_.get_host_id(host));
    }
    missing_count_ = committee.max_hostile_count + 1;
  }
  unasked_ids_.assign(awaited_ids_.begin(), awaited_ids_.end());
  // Hosts that return together start at different witnesses.
  if (!unasked_ids_.empty()) {
    const auto first = static_cast<std::ptrdiff_t>(context_.random.draw_index(unasked_ids_.size()));
    std::rotate(unasked_ids_.begin(), unasked_ids_.begin() + first, unasked_ids_.end());
  }
}

}  // namespace tocsin::overlay::documents
