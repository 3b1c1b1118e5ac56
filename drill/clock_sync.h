#pragma once

#include <array>
#include <asio/ip/udp.hpp>
#include <set>

#include "drill/plan.h"
#include "drill/record.h"

namespace tocsin::drill {

// Reference time = local time + offset, within +/- error.
struct ClockEstimate {
  Duration offset{};
  Duration error = Duration::max();
};

// The error is half the round trip, plus 100 ppm of drift between the sample and `use_time`.
[[nodiscard]] ClockEstimate estimate_clock(UnixTime send_time, UnixTime reference_time,
                                           UnixTime receive_time, UnixTime use_time);

// Measures this machine's clock against that of the origin's machine, and records each improved
// estimate. The only messages are UDP timestamps between the drill's machines, on base_port - 1.
class ClockSync {
 public:
  // Throws std::system_error if the port cannot be bound.
  ClockSync(asio::io_context& io_context, const DrillPlan& plan, Record& record);

  void send_request();
  [[nodiscard]] const ClockEstimate& get_estimate() const { return estimate_; }

 private:
  void receive_datagram();
  void handle_datagram(UnixTime send_time, UnixTime reference_time);
  void send_times(const asio::ip::udp::endpoint& destination, UnixTime send_time,
                  UnixTime reference_time);
  void adopt_estimate(const ClockEstimate& estimate);

  Record& record_;
  asio::ip::udp::socket socket_;
  asio::ip::udp::endpoint reference_;
  bool is_reference_;
  UnixTime start_time_;
  std::set<std::string> machine_addresses_;
  std::array<char, 2 * sizeof(std::uint64_t)> datagram_{};
  asio::ip::udp::endpoint sender_;
  ClockEstimate estimate_;
};

}  // namespace tocsin::drill
