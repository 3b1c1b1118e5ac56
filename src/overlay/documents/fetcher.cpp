#include "overlay/documents/fetcher.h"

namespace tocsin::overlay::documents {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalRetryInterval = 250ms;
constexpr Duration kRemoteRetryInterval = 1s;
constexpr int kMaxRequestCount = 6;
constexpr Duration kNextSourceDelay = 400ms;
constexpr Duration kLocalSuspension = 5s;
// A site then starts at most as many useless downloads per second as a host has hostile announcers.
constexpr Duration kRemoteSuspensionPerHost = 1s;
// For announcers that are not preferred. A successful download restores the budget.
constexpr Duration kSiteDownloadInterval = 250ms;
// Checking a supplement takes about 1.3 us per host, so a stolen issuer key gets 13% of a core.
constexpr Duration kUpdateIntervalPerHost = 10us;

}  // namespace

void Fetcher::handle_announcement(HostIndex sender, const Announcement& announcement) {
  const HostId host_id = context_.get_host_id(sender);
  for (const DocumentKind kind : kAnnouncedKinds) {
    const DocumentId& id = announcement.get_id(kind);
    if (!store_.needs_document(kind, id)) continue;
    if (is_local(sender)) {
      local_sources_[{host_id, kind}] = id;
      schedule_run();
    } else if (get_time() >= next_update_time_ && !suspension_end_times_.contains(host_id) &&
               !downloads_.contains({host_id, kind}) && admit_announcer(host_id)) {
      start_download(sender, kind, id);
    }
  }
}

// Twice as many hosts are preferred as think so, because their rosters may be smaller.
bool Fetcher::admit_announcer(HostId host_id) {
  const Duration cost =
      static_cast<std::int64_t>(context_.count_sharing_hosts()) * kSiteDownloadInterval;
  return is_preferred_announcer(host_id, context_.get_host_id(context_.self), get_fleet_size(),
                                2 * kAnnouncerCount) ||
         shared_budget_.try_add_cost(get_time(), cost, cost);
}

void Fetcher::handle_chunk(HostIndex sender, const Chunk& chunk) {
  const auto kind = static_cast<DocumentKind>(chunk.kind);
  const auto entry = downloads_.find({context_.get_host_id(sender), kind});
  if (entry == downloads_.end()) return;
  Download& download = entry->second;
  switch (download.assembler.add_chunk(chunk)) {
    case UpdateAssembler::Progress::None:
      return;
    case UpdateAssembler::Progress::Chunk:
      download.request_count = 0;
      return enforce_memory_limit();
    case UpdateAssembler::Progress::Window:
      download.request_count = 0;
      return send_request(sender, download);
    case UpdateAssembler::Progress::Complete:
      return finish_download(sender, kind, std::move(downloads_.extract(entry).mapped()));
    case UpdateAssembler::Progress::Refused:
      downloads_.erase(entry);
      return suspend_sender(sender);
  }
}

void Fetcher::run() {
  for (auto entry = downloads_.begin(); entry != downloads_.end();) {
    const std::optional<HostIndex> host = context_.membership->find_host(entry->first.first);
    Download& download = entry->second;
    const bool is_due = await_time(download.retry_time);
    if (host && (!is_due || download.request_count < kMaxRequestCount)) {
      if (is_due) send_request(*host, download);
      ++entry;
      continue;
    }
    if (host) suspend_sender(*host);
    entry = downloads_.erase(entry);
  }
  std::erase_if(suspension_end_times_, [&](const auto& entry) { return await_time(entry.second); });
  std::erase_if(local_sources_, [&](const auto& entry) {
    return !store_.needs_document(entry.first.second, entry.second) ||
           suspension_end_times_.contains(entry.first.first) ||
           !context_.membership->find_host(entry.first.first);
  });
  for (const DocumentKind kind : kAnnouncedKinds) start_local_download(kind);
}

void Fetcher::start_local_download(DocumentKind kind) {
  std::optional<std::pair<std::uint64_t, HostIndex>> best;
  for (const auto& [key, id] : local_sources_) {
    if (key.second != kind || downloads_.contains(key)) continue;
    const HostIndex host = *context_.membership->find_host(key.first);
    const Peer* peer = context_.peers.find_peer(host);
    const bool is_neighbour = peer != nullptr && peer->interest != Interest::None;
    const std::pair rank(context_.random.draw_integer() >> (is_neighbour ? 16 : 0), host);
    if (!best || rank < *best) best = rank;
  }
  TimePoint& next_time = next_local_times_.at(static_cast<std::size_t>(kind));
  if (!best || !await_time(std::max(next_time, next_update_time_))) return;
  next_time = get_time() + kNextSourceDelay;
  schedule_run(next_time);
  start_download(best->second, kind, local_sources_.at({context_.get_host_id(best->second), kind}));
}

void Fetcher::start_download(HostIndex host, DocumentKind kind, const DocumentId& announced_id) {
  const Download download{{kind, store_.get_document_id(kind)}, announced_id};
  send_request(
      host,
      downloads_.insert_or_assign({context_.get_host_id(host), kind}, download).first->second);
}

void Fetcher::send_request(HostIndex host, Download& download) {
  ++download.request_count;
  download.retry_time = get_time() + (is_local(host) ? kLocalRetryInterval : kRemoteRetryInterval);
  schedule_run(download.retry_time);
  send_datagram(host, download.assembler.make_request());
}

void Fetcher::finish_download(HostIndex host, DocumentKind kind, Download download) {
  if (!store_.offer_update(kind, download.announced_id, download.assembler.take_update()))
    return suspend_sender(host);
  // A delta for the previous document is useless now.
  std::erase_if(downloads_, [&](const auto& entry) {
    return entry.first.second == kind &&
           (entry.second.assembler.get_total_bytes() <= kSmallUpdateBytes ||
            !store_.needs_document(kind, entry.second.announced_id));
  });
  next_local_times_.at(static_cast<std::size_t>(kind)) = kDistantPast;
  shared_budget_ = {};
  next_update_time_ = get_time() + get_fleet_size() * kUpdateIntervalPerHost;
  schedule_run();
  on_update_();
}

void Fetcher::suspend_sender(HostIndex host) {
  suspension_end_times_[context_.get_host_id(host)] =
      get_time() + (is_local(host) ? kLocalSuspension : get_site_size() * kRemoteSuspensionPerHost);
  schedule_run();
}

void Fetcher::enforce_memory_limit() {
  const auto get_bytes = [](const auto& entry) {
    return entry.second.assembler.get_buffered_bytes();
  };
  std::size_t byte_count = 0;
  for (const auto& entry : downloads_) byte_count += get_bytes(entry);
  if (byte_count <= 2 * kMaxDocumentBytes) return;
  const HostId host_id =
      downloads_.extract(std::ranges::max_element(downloads_, {}, get_bytes)).key().first;
  if (const auto host = context_.membership->find_host(host_id)) suspend_sender(*host);
}

}  // namespace tocsin::overlay::documents
