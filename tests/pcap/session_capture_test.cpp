#include "pcap/session_capture.h"

#include <gtest/gtest.h>

#include "platform/child_process.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

// Returns one line with `field` for each packet that tshark matches with `display_filter`.
std::string run_tshark(const Bytes& capture, const std::string& display_filter,
                       const std::string& field) {
  const TemporaryDirectory directory;
  const Path capture_path = directory.get_path() / "alert.pcap";
  const Path output_path = directory.get_path() / "output";
  require_value(write_file(capture_path, capture));
  const FileDescriptor output = require_value(open_for_append(output_path, 0600));
  ChildProcess tshark = require_value(ChildProcess::spawn(
      {.arguments = {"tshark", "-n", "-r", capture_path, "-oip.check_checksum:TRUE",
                     "-otcp.check_checksum:TRUE", "-oudp.check_checksum:TRUE", "-Y", display_filter,
                     "-Tfields", "-e", field},
       .descriptors = {{1, output.get()}}}));
  EXPECT_EQ(tshark.wait_for_exit(), 0);
  return require_value(read_file(output_path));
}

TEST(SessionCapture, tshark_reads_tcp_stream_without_warnings) {
  const Session session = {"odd", Bytes(70000, '\xfe'), "end\n"};
  const Bytes capture =
      require_value(encode_session_capture({session}, {{Protocol::Tcp, 17001}}, 0));
  std::string payload_hex = run_tshark(
      capture, "tcp.dstport == 17001 && tcp.checksum.status == 1 && ip.checksum.status == 1",
      "tcp.payload");
  std::erase(payload_hex, '\n');
  EXPECT_EQ(payload_hex, encode_hex(session[0] + session[1] + session[2]));
  EXPECT_EQ(
      run_tshark(capture, "tcp.analysis.flags || _ws.expert.severity >= warning", "frame.number"),
      "");
}

TEST(SessionCapture, tshark_reads_one_datagram_per_udp_message) {
  const Bytes capture =
      require_value(encode_session_capture({.messages = {"odd", "", Bytes(65507, '\xff')}},
                                           {{Protocol::Udp, 17001}}, 1'700'000'000'250'000'000));
  EXPECT_EQ(run_tshark(capture, "udp.checksum.status == 1", "udp.length"), "11\n8\n65515\n");
  EXPECT_EQ(run_tshark(capture, "udp.payload == \"odd\"", "frame.time_epoch"),
            "1700000000.250000000\n");
}

TEST(SessionCapture, keeps_connections_apart_and_in_order) {
  const ReplayScript script{
      {"a", "", "b", "c", "d"},
      {.routes = {
           {.closes_connection = true}, {1, 1, false, /*login_number=*/1}, {1, 1}, {2}, {1, 1}}}};
  const Bytes capture = require_value(
      encode_session_capture(script, {{Protocol::Tcp, 17001}, {Protocol::Udp, 17002}}, 0));
  EXPECT_EQ(run_tshark(capture, "udp.port == 65001 && udp.port == 17002", "udp.payload"),
            "62\n64\n");
  EXPECT_EQ(run_tshark(capture, "tcp.dstport == 17001 && (tcp.len > 0 || tcp.flags.fin == 1)",
                       "tcp.stream"),
            "0\n0\n1\n1\n");
  EXPECT_FALSE(encode_session_capture(script, {{Protocol::Tcp, 17001}}, 0));
}

}  // namespace
}  // namespace tocsin
