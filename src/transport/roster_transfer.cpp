#include "transport/roster_transfer.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <utility>

#include "platform/clock.h"
#include "roster/supplement.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

enum class MessageType : std::uint8_t { Offer = 1, Request, Chunk };

constexpr std::size_t kHeaderBytes = 13;
constexpr std::size_t kChunkBytes = 1024;
constexpr std::uint32_t kWindowChunkCount = 16;
constexpr std::size_t kCopyCount = 3;
constexpr Duration kUploadRetention = 10min;
constexpr Duration kRemoteWindowInterval = 500ms;
constexpr Duration kRetryInterval = 300ms;
constexpr std::size_t kMaxDownloadCount = 16;
constexpr int kMaxRetryCount = 30;
// The source address of an offer may be spoofed.
constexpr int kMaxUnansweredRetryCount = 3;

constexpr auto kCountReceivedChunks = [](const auto& entry) { return entry.second.chunks.size(); };

std::size_t count_chunks(std::size_t byte_count) {
  return (byte_count + kChunkBytes - 1) / kChunkBytes;
}

Bytes encode_message(MessageType type, std::uint64_t version, std::size_t number,
                     ByteView data = {}) {
  Bytes message(1, static_cast<char>(type));
  append_big_endian(message, version);
  append_big_endian(message, static_cast<std::uint32_t>(number));
  return message.append(data);
}

}  // namespace

void RosterTransfer::set_roster(std::shared_ptr<const Roster> roster,
                                std::optional<HostIndex> self) {
  const auto previous = std::exchange(roster_, std::move(roster));
  self_ = self;
  // Transfers continue if only the issuer's supplement has changed.
  const bool is_same_version = previous && previous->get_version() == roster_->get_version();
  for (const auto& [index, upload] : std::exchange(uploads_, {})) {
    const auto peer = roster_->find_host_by_prefix(previous->get_public_key_bytes(index));
    if (peer && is_same_version) uploads_[*peer] = upload;
  }
  if (is_same_version) return;
  listed_downloads_.clear();
  unlisted_downloads_.clear();
}

std::uint64_t RosterTransfer::get_version() const {
  return content_ == Content::Roster ? roster_->get_version() : roster_->get_revision();
}

ByteView RosterTransfer::get_encoding() const {
  if (content_ == Content::Roster) return roster_->get_encoding();
  const Supplement* const supplement = roster_->get_supplement();
  return supplement != nullptr ? supplement->encoding : ByteView();
}

void RosterTransfer::send_offer(HostIndex peer) {
  if (get_version() <= 1) return;  // No roster is older.
  const TimePoint current_time = get_current_time();
  std::erase_if(uploads_,
                [&](const auto& entry) { return entry.second.expiry_time <= current_time; });
  const std::size_t total_bytes = get_encoding().size();
  Upload& upload = uploads_[peer];
  upload.remaining_chunk_count = kCopyCount * count_chunks(total_bytes);
  upload.expiry_time = current_time + kUploadRetention;
  handlers_.send_to_host(peer, encode_message(MessageType::Offer, get_version(), total_bytes));
}

bool RosterTransfer::is_offer(ByteView message) {
  return message.starts_with(static_cast<char>(MessageType::Offer));
}

bool RosterTransfer::handle_message(ByteView key, const SocketAddress& source, ByteView message) {
  if (message.size() < kHeaderBytes) return false;
  const auto version = load_big_endian<std::uint64_t>(message.substr(1));
  const auto number = load_big_endian<std::uint32_t>(message.substr(1 + sizeof(version)));
  switch (static_cast<MessageType>(message.front())) {
    case MessageType::Offer:
      if (number == 0 || number > kMaxRosterBytes) return false;
      handle_offer(key, {source, version, number});
      return true;
    case MessageType::Request:
      if (version == get_version()) handle_request(key, number);
      return true;
    case MessageType::Chunk:
      handle_chunk(key, version, number, message.substr(kHeaderBytes));
      return true;
  }
  return false;
}

void RosterTransfer::handle_offer(ByteView key, Download offer) {
  DownloadMap& downloads = get_downloads(key);
  if (offer.version <= get_version() || downloads.contains(Bytes(key))) return;
  if (downloads.size() == kMaxDownloadCount)
    downloads.erase(std::ranges::min_element(downloads, {}, kCountReceivedChunks));
  send_request(key, downloads[Bytes(key)] = std::move(offer));
  schedule_retries();
}

void RosterTransfer::handle_request(ByteView key, std::uint32_t first_index) {
  const std::optional<HostIndex> peer = roster_->find_host_by_prefix(key);
  const auto entry = peer ? uploads_.find(*peer) : uploads_.end();
  const TimePoint current_time = get_current_time();
  if (entry == uploads_.end() || current_time < entry->second.next_send_time) return;
  Upload& upload = entry->second;
  if (!self_ || roster_->get_site_index(*peer) != roster_->get_site_index(*self_))
    upload.next_send_time = current_time + kRemoteWindowInterval;
  const ByteView encoding = get_encoding();
  const std::size_t end_index =
      std::min(count_chunks(encoding.size()), std::size_t{first_index} + kWindowChunkCount);
  for (std::size_t index = first_index; index < end_index && upload.remaining_chunk_count > 0;
       ++index, --upload.remaining_chunk_count) {
    handlers_.send_to_host(*peer,
                           encode_message(MessageType::Chunk, get_version(), index,
                                          encoding.substr(index * kChunkBytes, kChunkBytes)));
  }
}

void RosterTransfer::handle_chunk(ByteView key, std::uint64_t version, std::uint32_t index,
                                  ByteView data) {
  DownloadMap& downloads = get_downloads(key);
  const auto entry = downloads.find(Bytes(key));
  if (entry == downloads.end()) return;
  Download& download = entry->second;
  if (download.version != version || index >= count_chunks(download.total_bytes) ||
      data.size() != std::min(kChunkBytes, download.total_bytes - index * kChunkBytes) ||
      !download.chunks.emplace(index, data).second) {
    return;
  }
  download.retry_count = 0;
  while (download.chunks.contains(download.missing_index)) ++download.missing_index;
  if (download.missing_index == count_chunks(download.total_bytes)) {
    Bytes encoding;
    for (const auto& [chunk_index, chunk] : download.chunks) encoding += chunk;
    downloads.erase(entry);
    if (handlers_.on_roster) handlers_.on_roster(std::move(encoding));
    return;
  }
  if (download.missing_index >= download.requested_index + kWindowChunkCount)
    send_request(key, download);
  std::size_t chunk_count = 0;
  for (const auto& other : downloads) chunk_count += kCountReceivedChunks(other);
  if (chunk_count > count_chunks(kMaxRosterBytes))
    downloads.erase(std::ranges::max_element(downloads, {}, kCountReceivedChunks));
}

void RosterTransfer::send_request(ByteView key, Download& download) {
  download.requested_index = download.missing_index;
  handlers_.send_to_address(
      key, download.source,
      encode_message(MessageType::Request, download.version, download.missing_index));
}

void RosterTransfer::schedule_retries() {
  if ((listed_downloads_.empty() && unlisted_downloads_.empty()) ||
      std::exchange(is_timer_running_, true))
    return;
  timer_.expires_after(kRetryInterval);
  timer_.async_wait([weak_self = weak_from_this()](const std::error_code& /*error*/) {
    if (const auto self = weak_self.lock()) self->retry_requests();
  });
}

void RosterTransfer::retry_requests() {
  is_timer_running_ = false;
  for (DownloadMap* downloads : {&listed_downloads_, &unlisted_downloads_}) {
    std::erase_if(*downloads, [](const auto& entry) {
      return entry.second.retry_count >=
             (entry.second.chunks.empty() ? kMaxUnansweredRetryCount : kMaxRetryCount);
    });
    for (auto& [key, download] : *downloads) {
      ++download.retry_count;
      send_request(key, download);
    }
  }
  schedule_retries();
}

RosterTransfer::DownloadMap& RosterTransfer::get_downloads(ByteView key) {
  return roster_->find_host_by_prefix(key) ? listed_downloads_ : unlisted_downloads_;
}

}  // namespace tocsin
