// positionsd PORT: acknowledges vehicles' position reports. One Protobuf message per datagram.

#include <netinet/in.h>
#include <positions.pb.h>

#include <array>
#include <cstring>
#include <thread>
#include <vector>

#include "services/support.h"

namespace {

constexpr std::size_t kSensorFrameBytes = 96;
constexpr std::size_t kMaxDatagramBytes = 65536;
constexpr int kThreadCount = 4;

// Planted bug: memcpy takes its length from the client.
TOY_OWN_FRAME std::uint32_t decode_sensor_frame(const std::string& bytes) {
  std::array<char, kSensorFrameBytes> frame{};
  std::memcpy(frame.data(), bytes.data(), bytes.size());
  return toy_compute_checksum(frame.data(), frame.size());
}

TOY_OWN_FRAME std::string handle_report(const positions::Report& report) {
  positions::Acknowledgement reply;
  if (report.requests_status()) {
    reply.set_status(toy::format_status());
  } else if (!TOY_PATCHED || report.sensor_frame().size() <= kSensorFrameBytes) {
    reply.set_checksum(decode_sensor_frame(report.sensor_frame()) ^
                       toy::compute_checksum(report.vehicle() + report.remark()));
  }
  return reply.SerializeAsString();
}

[[noreturn]] void receive_reports(int socket) {
  std::vector<char> datagram(kMaxDatagramBytes);
  positions::Report report;
  while (true) {
    sockaddr_in sender{};
    socklen_t sender_bytes = sizeof sender;
    auto* address = reinterpret_cast<sockaddr*>(&sender);
    const ssize_t length =
        recvfrom(socket, datagram.data(), datagram.size(), 0, address, &sender_bytes);
    if (length < 0 || !report.ParseFromArray(datagram.data(), static_cast<int>(length))) continue;
    const std::string reply = handle_report(report);
    sendto(socket, reply.data(), reply.size(), 0, address, sender_bytes);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "positionsd PORT");
  const int socket = toy_open_socket(arguments[1], SOCK_DGRAM);
  for (int index = 1; index < kThreadCount; ++index) std::thread(receive_reports, socket).detach();
  receive_reports(socket);
}
