#include "overlay/documents/publisher.h"

namespace tocsin::overlay::documents {
namespace {

using namespace std::chrono_literals;

constexpr int kBurstCount = 12;
constexpr int kOriginBurstCount = 4;
constexpr Duration kBurstDuration = 4s;
// Bounds the bursts that a stolen issuer key can cause. An issuer waits twice as long.
constexpr Duration kBurstIntervalPerHost = 100us;
constexpr Duration kMaxBurstInterval = 5s;
constexpr Duration kRemoteInterval = 2s;
constexpr Duration kLocalInterval = 4s;
constexpr Duration kByteInterval = 62us;
constexpr Duration kUrgentByteInterval = 31us;
constexpr Duration kUploadTimeout = 10s;
constexpr Duration kJoinTimeout = 1h;
constexpr Duration kRemoteChunkInterval = 32ms;
constexpr std::size_t kCopyCount = 3;  // For lost chunks.
constexpr std::uint64_t kMaxDeltaChainLength = 4;
constexpr std::size_t kMaxDrawCount = std::size_t{1} << 17;

}  // namespace

void Publisher::announce_changes(bool is_origin) {
  const Announcement previous =
      std::exchange(announcement_, {store_.get_document_id(DocumentKind::Supplement),
                                    store_.get_document_id(DocumentKind::Policy),
                                    store_.get_document_id(DocumentKind::AppliedPolicy)});
  if (announcement_ == previous || announcement_ == Announcement()) return;
  for (const auto& peer : context_.peers) {
    if (!peer->is_remote && peer->interest == Interest::Flood)
      send_datagram(peer->index, announcement_);
  }
  // Each host applies a policy at its own time, which is no news for other sites.
  if (announcement_.supplement == previous.supplement && announcement_.policy == previous.policy)
    return;
  for (const DocumentKind kind : {DocumentKind::Supplement, DocumentKind::Policy}) {
    if (announcement_.get_id(kind) == previous.get_id(kind) ||
        store_.find_delta(kind, previous.get_id(kind)))
      continue;
    urgency_end_times_.at(static_cast<std::size_t>(kind)) =
        get_time() + kBurstDuration + kBurstCount * get_document_bytes(kind) * kUrgentByteInterval;
  }
  for (int turn = 0; is_origin && turn < kOriginBurstCount; ++turn)
    burst_times_.push_back(get_time() + turn * kBurstDuration / kOriginBurstCount);
  burst_start_time_ = std::max(get_time(), earliest_burst_time_);
  if (local_time_ == kNever) {
    local_time_ = get_time() + context_.random.draw_duration(kLocalInterval);
    const auto host_count = static_cast<std::int64_t>(context_.count_sharing_hosts());
    remote_time_ = get_time() + context_.random.draw_duration(host_count * kRemoteInterval);
  }
  schedule_run();
}

void Publisher::handle_link_ready(HostIndex peer) {
  if (announcement_ != Announcement() && is_local(peer)) send_datagram(peer, announcement_);
}

// A host that was away may drop the announcements of hosts that it does not know yet.
void Publisher::handle_announcement(HostIndex sender, const Announcement& announcement) {
  if (is_local(sender) && announcement.supplement.version == announcement_.supplement.version &&
      announcement.supplement < announcement_.supplement) {
    send_datagram(sender, announcement_);
  }
}

void Publisher::handle_request(HostIndex sender, const ChunkRequest& request) {
  if (request.kind >= kDocumentKindCount) return;
  const HostId host_id = context_.get_host_id(sender);
  if (is_local(sender)) {
    if (!context_.get_account(host_id).upload_budget.try_take_tokens(get_time())) return;
    const SharedBytes update = select_update(request, kMaxDocumentBytes);
    for (const Chunk& chunk : make_chunks(request, update ? *update : ByteView()))
      send_datagram(sender, chunk);
    return;
  }
  const auto entry = uploads_.find({host_id, request.kind});
  if (entry == uploads_.end()) return;
  Upload& upload = entry->second;
  if (upload.max_bytes > 0) {
    upload.update = select_update(request, std::exchange(upload.max_bytes, 0));
    upload.remaining_chunk_count =
        kCopyCount * (1 + (upload.update ? upload.update->size() / kChunkBytes : 0));
  }
  upload.request = request;
  continue_upload(sender, upload);
}

void Publisher::allow_uploads(HostIndex host) {
  for (std::size_t kind = 0; kind < kDocumentKindCount; ++kind)
    allow_upload(host, static_cast<DocumentKind>(kind),
                 {kMaxDocumentBytes, get_time() + kJoinTimeout});
}

void Publisher::allow_upload(HostIndex host, DocumentKind kind, Upload upload) {
  Upload& entry = uploads_[{context_.get_host_id(host), static_cast<std::uint8_t>(kind)}];
  // Neither a long transfer nor the allowance of a joining host ends early.
  if (entry.max_bytes > upload.max_bytes ||
      (entry.update && entry.update->size() > kSmallUpdateBytes &&
       entry.send_time + kUploadTimeout / 4 > get_time()))
    return;
  entry = std::move(upload);
  schedule_run(entry.expiry_time);
}

void Publisher::run() {
  if (await_time(burst_start_time_)) start_burst();
  for (auto count = std::erase_if(burst_times_, [&](TimePoint time) { return await_time(time); });
       count > 0; --count) {
    announce_to_other_site(kBurstDuration / kBurstCount);
  }
  if (await_time(remote_time_)) {
    announce_to_other_site(kRemoteInterval);
    const auto host_count = static_cast<std::int64_t>(context_.count_sharing_hosts());
    remote_time_ =
        get_time() + 1ms + context_.random.draw_duration(2 * host_count * kRemoteInterval);
  }
  if (await_time(local_time_)) {
    const Membership& membership = *context_.membership;
    const auto& hosts = membership.get_site_hosts(membership.get_member(context_.self).site_index);
    send_datagram(hosts[context_.random.draw_index(hosts.size())], announcement_);
    local_time_ = get_time() + kLocalInterval;
  }
  schedule_run(std::min(remote_time_, local_time_));
  for (auto& [key, upload] : uploads_) {
    if (const auto host = context_.membership->find_host(key.first)) continue_upload(*host, upload);
  }
  std::erase_if(uploads_, [&](const auto& entry) { return await_time(entry.second.expiry_time); });
}

// The site's hosts agree on who sends when, because independent draws would give peaks of twice the
// rate. Every other turn is a counted host's, since in a staged roll-out only those run.
void Publisher::start_burst() {
  burst_start_time_ = kNever;
  earliest_burst_time_ =
      get_time() + std::min(get_fleet_size() * kBurstIntervalPerHost, kMaxBurstInterval);
  const Membership& membership = *context_.membership;
  const std::size_t site = membership.get_member(context_.self).site_index;
  const auto& counted_hosts = membership.get_counted_site_hosts(site);
  RandomGenerator shared_random(compute_key(encode_datagram(announcement_)) + site);
  for (int turn = 0; turn < kBurstCount; ++turn) {
    const auto& hosts =
        turn % 2 == 0 && !counted_hosts.empty() ? counted_hosts : membership.get_site_hosts(site);
    if (hosts[shared_random.draw_index(hosts.size())] == context_.self)
      burst_times_.push_back(get_time() + turn * kBurstDuration / kBurstCount);
  }
}

// `site_interval` is the mean time between such announcements of this site.
void Publisher::announce_to_other_site(Duration site_interval) {
  const std::optional<HostIndex> host = draw_recipient();
  if (!host) return;
  for (const DocumentKind kind : kAnnouncedKinds) {
    const std::int64_t byte_count = get_document_bytes(kind);
    const bool is_urgent = get_time() < urgency_end_times_.at(static_cast<std::size_t>(kind));
    const Duration cost = byte_count * (is_urgent ? kUrgentByteInterval : kByteInterval);
    const bool is_large = context_.random.draw_duration(cost) <= site_interval;
    allow_upload(*host, kind,
                 {std::max<std::size_t>(is_large ? byte_count : 0, kSmallUpdateBytes),
                  get_time() + kUploadTimeout});
  }
  send_datagram(*host, announcement_);
}

void Publisher::continue_upload(HostIndex host, Upload& upload) {
  if (!upload.request || !await_time(upload.send_time)) return;
  upload.send_time = get_time();
  for (const Chunk& chunk : make_chunks(*std::exchange(upload.request, std::nullopt),
                                        upload.update ? *upload.update : ByteView())) {
    if (upload.remaining_chunk_count == 0) break;
    --upload.remaining_chunk_count;
    send_datagram(host, chunk);
    upload.send_time += kRemoteChunkInterval;
    upload.expiry_time = get_time() + kUploadTimeout;
  }
  schedule_run(upload.expiry_time);
}

SharedBytes Publisher::select_update(const ChunkRequest& request, std::size_t max_bytes) {
  const auto kind = static_cast<DocumentKind>(request.kind);
  const DocumentId own_id = store_.get_document_id(kind);
  if (!(request.base < own_id)) return nullptr;
  SharedBytes document = store_.find_document(kind);
  SharedBytes delta = store_.find_delta(kind, request.base);
  if (document && document->size() > max_bytes) document.reset();
  if (delta && delta->size() > max_bytes) delta.reset();
  const bool is_far_behind = own_id.revision - request.base.revision > kMaxDeltaChainLength;
  return !delta || (document && is_far_behind) ? document : delta;
}

std::optional<HostIndex> Publisher::draw_recipient() {
  const Membership& membership = *context_.membership;
  const std::size_t site_count = membership.get_site_count();
  const std::size_t own_site = membership.get_member(context_.self).site_index;
  const std::size_t host_count = membership.get_host_count();
  if (site_count == 1 || membership.get_site_size(context_.self) == host_count) return {};
  // Half of the announcements go to any host, because a small site has few preferred announcers.
  const std::size_t max_draw_count =
      context_.random.draw_index(2) == 0 ? 1 : std::min(kMaxDrawCount, host_count / 2);
  std::optional<HostIndex> recipient;
  for (std::size_t count = 0; count < max_draw_count; ++count) {
    const HostIndex host = context_.draw_site_host(
        (own_site + 1 + context_.random.draw_index(site_count - 1)) % site_count);
    if (host == context_.self) continue;
    recipient = host;
    if (is_preferred_announcer(context_.get_host_id(context_.self), context_.get_host_id(host),
                               host_count, kAnnouncerCount))
      break;
  }
  return recipient;
}

std::int64_t Publisher::get_document_bytes(DocumentKind kind) {
  const SharedBytes document = store_.find_document(kind);
  return document ? std::ssize(*document) : 0;
}

}  // namespace tocsin::overlay::documents
