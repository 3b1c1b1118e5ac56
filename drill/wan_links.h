#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "drill/plan.h"
#include "platform/file_descriptor.h"
#include "scenario/link_queue.h"
#include "scenario/seeded_random.h"
#include "scenario/wan_meter.h"

namespace tocsin::drill {

// The WAN of a single-machine drill. A thread takes each peer packet between two sites through the
// sender's uplink, random loss, half of the round trip and the receiver's downlink. Thread-safe.
class WanLinks {
 public:
  // `device` is the result of divert_wan_packets().
  WanLinks(const DrillPlan& plan, FileDescriptor device);

  // Starts --scan-load, and stops counting the traffic of hostile hosts.
  void start_outbreak();
  [[nodiscard]] std::vector<scenario::WanTraffic> get_traffic() const;
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  struct Packet {
    Bytes bytes;
    bool has_passed_downlink = false;
  };

  void forward_packets(const std::stop_token& stop_token);
  void read_packets();
  void send_packet(ByteView bytes);
  void advance_packets();

  const DrillPlan& plan_;
  FileDescriptor device_;
  mutable std::mutex mutex_;
  scenario::SeededRandom random_;
  // By site.
  std::vector<scenario::LinkQueue> uplinks_;
  std::vector<scenario::LinkQueue> downlinks_;
  std::vector<scenario::WanTraffic> traffic_;
  std::set<std::uint32_t> hostile_addresses_;
  std::multimap<TimePoint, Packet> packets_;  // By the time of their next step.
  std::uint64_t dropped_count_ = 0;
  std::jthread thread_;
};

}  // namespace tocsin::drill
