#pragma once

#include <map>

#include "overlay/documents/role.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay::documents {

// Downloads the documents that hosts announce. Each sender has its own download, so one that
// trickles delays no other. Hosts of the site are asked in turn, neighbours first. A sender whose
// download fails is not asked again for a while.
class Fetcher : public Role {
 public:
  // on_update runs after the store has accepted one.
  Fetcher(Context& context, DocumentStore& store, std::function<void()> on_update)
      : Role(context, store), on_update_(std::move(on_update)) {}

  void handle_announcement(HostIndex sender, const Announcement& announcement);
  void handle_chunk(HostIndex sender, const Chunk& chunk);

 private:
  using Key = std::pair<HostId, DocumentKind>;
  struct Download {
    UpdateAssembler assembler;
    DocumentId announced_id;
    int request_count = 0;  // Since the last new chunk.
    TimePoint retry_time;
  };

  void run() override;
  [[nodiscard]] bool admit_announcer(HostId host_id);
  void start_local_download(DocumentKind kind);
  void start_download(HostIndex host, DocumentKind kind, const DocumentId& announced_id);
  void send_request(HostIndex host, Download& download);
  void finish_download(HostIndex host, DocumentKind kind, Download download);
  void suspend_sender(HostIndex host);
  void enforce_memory_limit();

  std::function<void()> on_update_;
  std::map<Key, Download> downloads_;
  std::map<Key, DocumentId> local_sources_;
  std::map<HostId, TimePoint> suspension_end_times_;
  std::array<TimePoint, kAnnouncedKindCount> next_local_times_{kDistantPast, kDistantPast,
                                                               kDistantPast};
  RateLimiter shared_budget_;
  TimePoint next_update_time_ = kDistantPast;
};

}  // namespace tocsin::overlay::documents
