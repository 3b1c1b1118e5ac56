#pragma once

#include <map>

#include "overlay/documents/role.h"

namespace tocsin::overlay::documents {

// Announces this host's documents, and sends them to hosts that ask. It is silent without one.
// - Inside the site it announces a change to its neighbours, and any host may ask.
// - A site announces a change to 12 random hosts of other sites within 4 s, and otherwise to one
//   every 2 s. Only those may ask, each for one small update. Some announcements allow a large one,
//   at 16 kB/s for the site, or 32 kB/s after a change that has no delta.
// So no peer can raise the WAN traffic.
class Publisher : public Role {
 public:
  using Role::Role;

  // The host that has made a change announces it to four more hosts of other sites.
  void announce_changes(bool is_origin);
  void handle_link_ready(HostIndex peer);
  void handle_announcement(HostIndex sender, const Announcement& announcement);
  void handle_request(HostIndex sender, const ChunkRequest& request);
  // Lets a host of another site fetch every document once.
  void allow_uploads(HostIndex host);

 private:
  struct Upload {
    std::size_t max_bytes = 0;
    TimePoint expiry_time;
    SharedBytes update;  // Chosen by the first request.
    std::size_t remaining_chunk_count = 0;
    TimePoint send_time = kDistantPast;
    std::optional<ChunkRequest> request;  // Waits for send_time.
  };

  void run() override;
  void start_burst();
  void announce_to_other_site(Duration site_interval);
  void allow_upload(HostIndex host, DocumentKind kind, Upload upload);
  void continue_upload(HostIndex host, Upload& upload);
  [[nodiscard]] SharedBytes select_update(const ChunkRequest& request, std::size_t max_bytes);
  [[nodiscard]] std::optional<HostIndex> draw_recipient();
  [[nodiscard]] std::int64_t get_document_bytes(DocumentKind kind);

  Announcement announcement_;
  std::map<std::pair<HostId, std::uint8_t>, Upload> uploads_;  // To other sites, by host and kind.
  std::vector<TimePoint> burst_times_;
  TimePoint burst_start_time_ = kNever;
  TimePoint earliest_burst_time_ = kDistantPast;
  std::array<TimePoint, kAnnouncedKindCount> urgency_end_times_{kDistantPast, kDistantPast,
                                                                kDistantPast};
  TimePoint local_time_ = kNever;
  TimePoint remote_time_ = kNever;
};

}  // namespace tocsin::overlay::documents
