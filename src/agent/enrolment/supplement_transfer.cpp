#include "agent/enrolment/supplement_transfer.h"

#include <asio/io_context.hpp>

#include "platform/clock.h"
#include "platform/random.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOfferInterval = 2s;
constexpr Duration kCatchUpPeriod = 10s;

}  // namespace

SupplementTransfer::SupplementTransfer(const EnrolmentContext& context,
                                       std::function<void(Bytes)> on_supplement)
    : context_(context), timer_(context.io_context) {
  RosterTransfer::Handlers handlers{
      .send_to_host =
          [this](HostIndex index, ByteView content) {
            const RosterHost host = roster_->get_host(index);
            send_message(host.public_key, host.address, content);
          },
      .send_to_address =
          [this](ByteView key, const RosterTransfer::SocketAddress& address, ByteView content) {
            send_message(PublicKey::from_bytes(key).value(),
                         {address.address().to_string(), address.port()}, content);
          },
      .on_roster = std::move(on_supplement)};
  transfer_ = std::make_shared<RosterTransfer>(context.io_context, std::move(handlers),
                                               RosterTransfer::Content::Supplement);
}

void SupplementTransfer::follow_roster() {
  const HostIdentity& identity = context_.get_identity();
  const RosterPointer previous = std::exchange(roster_, identity.roster);
  transfer_->set_roster(roster_, identity.index);
  site_hosts_.clear();
  for (HostIndex index = 0; index < roster_->get_host_count(); ++index) {
    if (roster_->get_site_index(index) == roster_->get_site_index(identity.index))
      site_hosts_.push_back(index);
  }
  if (!previous) send_offers();
}

bool SupplementTransfer::is_cut_off() const {
  const overlay::NodeStatus status = context_.node.get_status(get_current_time());
  return status.lease_state == overlay::LeaseState::NoQuorum || status.peer_count == 0;
}

bool SupplementTransfer::is_catching_up() const {
  return contact_time_ > get_current_time() - kCatchUpPeriod;
}

void SupplementTransfer::send_offers() {
  const TimePoint current_time = get_current_time();
  schedule_call(timer_, current_time + kOfferInterval, [this] { send_offers(); });
  if (contact_time_ == overlay::kNever && !is_cut_off()) contact_time_ = current_time;
  std::vector<HostIndex> recipients{site_hosts_[generate_random_uint64() % site_hosts_.size()]};
  if (generate_random_uint64() % site_hosts_.size() == 0)
    recipients.push_back(generate_random_uint64() % roster_->get_host_count());
  for (const HostIndex index : recipients) {
    if (index != context_.get_identity().index) transfer_->send_offer(index);
  }
}

void SupplementTransfer::handle_message(const PublicKey& sender, const Endpoint& source,
                                        const enrolment::SupplementMessage& message) {
  if (!roster_ ||
      (RosterTransfer::is_offer(message.content) && (roster_->find_host(sender) || !is_cut_off())))
    return;
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(source.address, error);
  std::ignore =
      transfer_->handle_message(sender.get_bytes(), {address, source.port}, message.content);
}

void SupplementTransfer::send_message(const PublicKey& key, const Endpoint& address,
                                      ByteView content) {
  context_.network.send_introduction(
      key, address, enrolment::encode_message(enrolment::SupplementMessage{Bytes(content)}));
}

}  // namespace tocsin
