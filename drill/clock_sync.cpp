#include "drill/clock_sync.h"

namespace tocsin::drill {
namespace {

using asio::ip::udp;

constexpr int kTimePerUnitOfDrift = 10'000;  // 100 ppm.

udp::endpoint get_clock_endpoint(const DrillPlan& plan, std::size_t host) {
  return {asio::ip::make_address(plan.placements[host].peer_endpoint.address),
          static_cast<std::uint16_t>(plan.options.base_port - 1)};
}

}  // namespace

ClockEstimate estimate_clock(UnixTime send_time, UnixTime reference_time, UnixTime receive_time,
                             UnixTime use_time) {
  if (receive_time < send_time) return {};  // The local clock was stepped.
  const Duration half_round_trip = (receive_time - send_time) / 2;
  return {reference_time - send_time - half_round_trip,
          half_round_trip + std::chrono::abs(use_time - reference_time) / kTimePerUnitOfDrift};
}

ClockSync::ClockSync(asio::io_context& io_context, const DrillPlan& plan, Record& record)
    : record_(record),
      socket_(io_context, udp::v4()),
      reference_(get_clock_endpoint(plan, plan.layout.origin)),
      is_reference_(plan.is_local(plan.layout.origin)),
      start_time_(std::chrono::seconds(plan.options.start_unix_seconds)) {
  const udp::endpoint local = get_clock_endpoint(plan, plan.local_hosts.front());
  std::error_code error;
  socket_.bind(local, error);
  if (error) {
    throw std::system_error(
        error, fmt::format("cannot bind {}:{} for --machine-index={}", local.address().to_string(),
                           local.port(), plan.options.machine_index));
  }
  socket_.non_blocking(true);
  for (const HostPlacement& placement : plan.placements)
    machine_addresses_.insert(placement.peer_endpoint.address);
  receive_datagram();
}

void ClockSync::send_request() {
  if (is_reference_) return adopt_estimate({.error = Duration::zero()});
  send_times(reference_, get_unix_time(), UnixTime{});
}

void ClockSync::receive_datagram() {
  socket_.async_receive_from(
      asio::buffer(datagram_), sender_, [this](std::error_code error, std::size_t length) {
        if (error == asio::error::operation_aborted) return;
        if (length == datagram_.size() &&
            machine_addresses_.contains(sender_.address().to_string())) {
          const ByteView bytes(datagram_.data(), length);
          handle_datagram(UnixTime(load_big_endian<std::uint64_t>(bytes)),
                          UnixTime(load_big_endian<std::uint64_t>(bytes.substr(length / 2))));
        }
        receive_datagram();
      });
}

void ClockSync::handle_datagram(UnixTime send_time, UnixTime reference_time) {
  const bool is_request = reference_time == UnixTime{};
  if (is_reference_ && is_request) {
    send_times(sender_, send_time, get_unix_time());
  } else if (sender_ == reference_ && !is_request) {
    adopt_estimate(estimate_clock(send_time, reference_time, get_unix_time(), start_time_));
  }
}

void ClockSync::send_times(const udp::endpoint& destination, UnixTime send_time,
                           UnixTime reference_time) {
  Bytes datagram;
  append_big_endian(datagram, static_cast<std::uint64_t>(send_time.count()));
  append_big_endian(datagram, static_cast<std::uint64_t>(reference_time.count()));
  std::error_code ignored;  // Equivalent to a lost datagram.
  socket_.send_to(asio::buffer(datagram), destination, 0, ignored);
}

void ClockSync::adopt_estimate(const ClockEstimate& estimate) {
  if (estimate.error >= estimate_.error) return;
  estimate_ = estimate;
  record_.add_event("clock_sampled",
                    {{"offset_ns", estimate.offset.count()}, {"error_ns", estimate.error.count()}});
}

}  // namespace tocsin::drill
