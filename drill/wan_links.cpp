#include "drill/wan_links.h"

#include <poll.h>

#include <asio/ip/address_v4.hpp>

#include "drill/machine.h"
#include "platform/clock.h"

namespace tocsin::drill {
namespace {

constexpr Duration kStopPollInterval = std::chrono::milliseconds(50);
constexpr int kMaxBatchSize = 256;
constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::size_t kSourceOffset = 12;
constexpr std::size_t kDestinationOffset = 16;

std::size_t read_site(ByteView packet, std::size_t address_offset) {
  return find_address_site(load_big_endian<std::uint32_t>(packet.substr(address_offset)));
}

}  // namespace

WanLinks::WanLinks(const DrillPlan& plan, FileDescriptor device)
    : plan_(plan),
      device_(std::move(device)),
      random_(plan.options.scenario.seed, "wan"),
      traffic_(plan.layout.site_count) {
  for (std::size_t site = 0; site < traffic_.size(); ++site) {
    uplinks_.emplace_back(plan.options.wan.get_rate_mbit(), plan.options.scenario.seed << 8 | site);
  }
  downlinks_ = uplinks_;
  thread_ =
      std::jthread([this](const std::stop_token& stop_token) { forward_packets(stop_token); });
}

void WanLinks::start_outbreak() {
  const std::scoped_lock lock(mutex_);
  for (scenario::LinkQueue& downlink : downlinks_) {
    downlink.set_scan_load(plan_.options.wan.scan_load, get_current_time());
  }
  for (const std::size_t host : plan_.layout.list_hosts(scenario::Role::Hostile)) {
    hostile_addresses_.insert(
        asio::ip::make_address_v4(plan_.placements[host].peer_endpoint.address).to_uint());
  }
}

std::vector<scenario::WanTraffic> WanLinks::get_traffic() const {
  const std::scoped_lock lock(mutex_);
  return traffic_;
}

std::uint64_t WanLinks::get_dropped_count() const {
  const std::scoped_lock lock(mutex_);
  return dropped_count_;
}

void WanLinks::forward_packets(const std::stop_token& stop_token) {
  raise_own_priority();
  while (!stop_token.stop_requested()) {
    Duration timeout = kStopPollInterval;
    if (!packets_.empty()) {
      timeout = std::clamp(packets_.begin()->first - get_current_time(), {}, timeout);
    }
    pollfd request{device_.get(), POLLIN};
    const timespec poll_timeout{0, timeout.count()};
    ppoll(&request, 1, &poll_timeout, nullptr);
    const std::scoped_lock lock(mutex_);
    read_packets();
    advance_packets();
  }
}

void WanLinks::read_packets() {
  std::array<char, 2048> buffer;
  for (int count = 0; count < kMaxBatchSize; ++count) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size <= 0) return;
    const ByteView bytes(buffer.data(), size);
    const bool is_ipv4 = bytes.size() >= kIpHeaderBytes && bytes[0] >> 4 == 4;
    if (is_ipv4 && std::max(read_site(bytes, kSourceOffset), read_site(bytes, kDestinationOffset)) <
                       traffic_.size()) {
      send_packet(bytes);
    }
  }
}

void WanLinks::send_packet(ByteView bytes) {
  const std::size_t site = read_site(bytes, kSourceOffset);
  if (!hostile_addresses_.contains(load_big_endian<std::uint32_t>(bytes.substr(kSourceOffset)))) {
    traffic_[site].sent_bytes += bytes.size();
    traffic_[read_site(bytes, kDestinationOffset)].received_bytes += bytes.size();
  }
  const scenario::WanOptions& options = plan_.options.wan;
  const auto departure_time = uplinks_[site].admit_packet(bytes.size(), get_current_time());
  if (departure_time && random_.draw_fraction() >= options.loss_share) {
    packets_.emplace(*departure_time + options.round_trip.value_or(Duration()) / 2,
                     Packet{Bytes(bytes)});
  } else {
    ++dropped_count_;
  }
}

void WanLinks::advance_packets() {
  for (const TimePoint time = get_current_time();
       !packets_.empty() && packets_.begin()->first <= time;) {
    auto entry = packets_.extract(packets_.begin());
    const Bytes& bytes = entry.mapped().bytes;
    if (std::exchange(entry.mapped().has_passed_downlink, true)) {
      if (write(device_.get(), bytes.data(), bytes.size()) < 0) ++dropped_count_;
    } else if (const auto delivery_time =
                   downlinks_[read_site(bytes, kDestinationOffset)].admit_packet(bytes.size(),
                                                                                 entry.key())) {
      entry.key() = *delivery_time;
      packets_.insert(std::move(entry));
    } else {
      ++dropped_count_;
    }
  }
}

}  // namespace tocsin::drill
