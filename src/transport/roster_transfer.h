#pragma once

#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>

#include "common/time.h"
#include "roster/roster.h"

namespace tocsin {

// Carries a roster in datagrams, to a host that TCP does not reach or whose roster lacks the
// sender's key. The operator's signature, which the recipient's user checks, authenticates it.
// Not thread-safe.
//
// A message is a type byte, the roster's version (8 bytes) and a number (4 bytes):
// - an offer has the roster's size. It entitles its recipient to three copies within 10 minutes;
// - a request has the index of the first of up to 16 chunks. It is as small as the offer;
// - a chunk has its index, and then 1,024 bytes or the remainder.
//
// Anybody can offer, so each sender has its own download, and a slow one delays no other. Senders
// inside and outside the roster have separate limits of 16 downloads and kMaxRosterBytes.
class RosterTransfer : public std::enable_shared_from_this<RosterTransfer> {
 public:
  using SocketAddress = asio::ip::udp::endpoint;
  // For a Supplement, each message has the revision in place of the version.
  enum class Content : std::uint8_t { Roster, Supplement };
  struct Handlers {
    std::function<void(HostIndex, ByteView message)> send_to_host;
    std::function<void(ByteView key, const SocketAddress&, ByteView message)> send_to_address;
    std::function<void(Bytes encoding)> on_roster;
  };

  RosterTransfer(asio::io_context& io_context, Handlers handlers, Content content = Content::Roster)
      : handlers_(std::move(handlers)), content_(content), timer_(io_context) {}

  // Must precede the other calls. `self` is absent if the roster lacks this host.
  void set_roster(std::shared_ptr<const Roster> roster, std::optional<HostIndex> self);
  void send_offer(HostIndex peer);
  [[nodiscard]] static bool is_offer(ByteView message);
  // `key` is authenticated. Returns false if the message is malformed.
  [[nodiscard]] bool handle_message(ByteView key, const SocketAddress& source, ByteView message);

 private:
  struct Upload {
    std::size_t remaining_chunk_count = 0;
    TimePoint expiry_time;
    TimePoint next_send_time;
  };
  struct Download {
    SocketAddress source;
    std::uint64_t version = 0;
    std::uint32_t total_bytes = 0;
    std::map<std::uint32_t, Bytes> chunks;
    std::uint32_t missing_index = 0;    // The lowest.
    std::uint32_t requested_index = 0;  // Of the newest request.
    int retry_count = 0;                // Since the last new chunk.
  };
  using DownloadMap = std::map<Bytes, Download>;  // By the sender's key.

  [[nodiscard]] std::uint64_t get_version() const;
  [[nodiscard]] ByteView get_encoding() const;
  void handle_offer(ByteView key, Download offer);
  void handle_request(ByteView key, std::uint32_t first_index);
  void handle_chunk(ByteView key, std::uint64_t version, std::uint32_t index, ByteView data);
  void send_request(ByteView key, Download& download);
  void schedule_retries();
  void retry_requests();
  [[nodiscard]] DownloadMap& get_downloads(ByteView key);

  Handlers handlers_;
  Content content_;
  std::shared_ptr<const Roster> roster_;
  std::optional<HostIndex> self_;
  std::map<HostIndex, Upload> uploads_;
  DownloadMap listed_downloads_;
  DownloadMap unlisted_downloads_;
  asio::steady_timer timer_;
  bool is_timer_running_ = false;
};

}  // namespace tocsin
