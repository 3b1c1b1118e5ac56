#include "overlay/topology/roster_uploader.h"

#include <algorithm>
#include <cmath>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr int kUrgentOfferCount = 24;
constexpr Duration kFirstRequestTimeout = 8s;
constexpr Duration kDatagramOfferDelay = 2s;
constexpr Duration kChunkTimeout = 30s;
constexpr Duration kPacedChunkInterval = 8s;

}  // namespace

void RosterUploader::start() { schedule_offer(); }

void RosterUploader::handle_request(const Peer& peer, const RosterRequest& request) {
  if (request.offset >= context_.host.get_roster_encoding().size()) return;
  if (!peer.is_remote) return send_chunk(peer, request.offset);
  const auto upload = std::ranges::find(uploads_, peer.index, &Upload::recipient);
  if (upload == uploads_.end() || request.offset != upload->offset) return;
  upload->is_requested = true;
  upload->datagram_offer_time = kNever;
  schedule_run();
}

void RosterUploader::handle_membership_change(const Membership& previous) {
  const Membership& membership = *context_.membership;
  const bool is_same_version = previous.get_version() == membership.get_version();
  for (Upload& upload : std::exchange(uploads_, {})) {
    const auto host = membership.find_host(previous.get_member(upload.recipient).host_id);
    if (!host || !is_same_version) continue;
    upload.recipient = *host;
    context_.get_peer(*host).is_roster_recipient = true;
    uploads_.push_back(upload);
  }
  if (is_same_version) {
    if (offer_time_ == kNever) schedule_offer();  // It may have added the second site.
    return;
  }
  urgency_end_time_ = get_time() + kUrgentOfferCount * get_site_offer_interval(true);
  schedule_offer();
}

void RosterUploader::run() {
  if (await_time(offer_time_)) {
    offer_roster();
    schedule_offer();
  }
  for (Upload& upload : uploads_) continue_upload(upload);
  std::erase_if(uploads_, [&](const Upload& upload) {
    if (!await_time(upload.deadline)) return false;
    context_.get_peer(upload.recipient).is_roster_recipient = false;
    links_.schedule_run();
    return true;
  });
}

// Exponential delays give the site a constant rate, whenever its hosts have started.
void RosterUploader::schedule_offer() {
  const Membership& membership = *context_.membership;
  offer_time_ = kNever;
  if (membership.get_site_count() == 1) return;
  const auto host_count = static_cast<double>(context_.count_sharing_hosts());
  const auto draw_delay = [&](bool is_urgent) {
    const double factor = -host_count * std::log1p(-context_.random.draw_fraction());
    return 1ms + std::chrono::duration_cast<Duration>(factor * get_site_offer_interval(is_urgent));
  };
  offer_time_ = get_time() + draw_delay(true);
  if (offer_time_ >= urgency_end_time_)
    offer_time_ = std::max(get_time(), urgency_end_time_) + draw_delay(false);
  schedule_run(offer_time_);
}

void RosterUploader::offer_roster() {
  const HostIndex host = context_.draw_remote_host();
  if (host == context_.self) return;
  Peer& peer = context_.get_peer(host);
  if (std::exchange(peer.is_roster_recipient, true)) return;
  if (peer.phase == LinkPhase::Down) peer.has_failed = false;  // Makes the link manager dial it.
  links_.schedule_run();
  uploads_.push_back({.recipient = peer.index,
                      .is_paced = offer_time_ >= urgency_end_time_,
                      .deadline = get_time() + kFirstRequestTimeout,
                      .datagram_offer_time = get_time() + kDatagramOfferDelay});
}

void RosterUploader::continue_upload(Upload& upload) {
  if (await_time(upload.datagram_offer_time)) {
    upload.datagram_offer_time = kNever;
    context_.network.send_roster_offer(upload.recipient);
  }
  if (!upload.is_requested || !await_time(upload.send_time)) return;
  upload.is_requested = false;
  const Peer& peer = context_.get_peer(upload.recipient);
  if (!peer.is_ready()) return;
  send_chunk(peer, upload.offset);
  upload.offset += kRosterChunkBytes;
  upload.deadline = get_time() + kChunkTimeout;
  if (upload.is_paced) upload.send_time = get_time() + kPacedChunkInterval;
}

void RosterUploader::send_chunk(const Peer& peer, std::size_t offset) {
  const ByteView encoding = context_.host.get_roster_encoding();
  const ByteView data = encoding.substr(offset, kRosterChunkBytes);
  if (context_.network.get_queued_bytes(peer.index) >= kSendWatermarkBytes ||
      !peer.account->upload_budget.try_take_tokens(get_time(), count_tokens(data.size()))) {
    return;
  }
  context_.send_message(
      peer, RosterChunk{context_.membership->get_version(), offset, encoding.size(), Bytes(data)});
}

Duration RosterUploader::get_site_offer_interval(bool is_urgent) const {
  const std::int64_t byte_count = std::ssize(context_.host.get_roster_encoding());
  return is_urgent ? std::max<Duration>(byte_count * 1us, 100ms)
                   : std::max<Duration>(byte_count * 31us, 2s);
}

}  // namespace tocsin::overlay
