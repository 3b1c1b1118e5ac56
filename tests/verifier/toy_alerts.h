#pragma once

#include "tests/verifier/pool_fixture.h"

namespace tocsin {

// A valid alert for a toy of toys/README.md.
struct ToyAlert {
  std::string name;
  std::string program;
  Alert alert;
  std::string server_model;
  Protocol protocol = Protocol::Tcp;

  [[nodiscard]] WorkerPoolOptions make_options() const {
    return make_pool_options("toys/" + program, server_model, protocol);
  }
};

inline void PrintTo(const ToyAlert& toy, std::ostream* stream) { *stream << toy.name; }

inline std::vector<ToyAlert> list_toy_alerts() {
  const Session tracking = {"GET /track?parcel=" + Bytes(104, 'A') +
                            "BBBBBB%00%00 HTTP/1.1\r\nHost: tracking.test\r\n\r\n"};
  const Session telemetry = {Bytes("T\x01\x00\x01\xa0", 5) + Bytes(128, 'A') + Bytes(32, '\xcc')};
  const Session spooler = {"PRINT AAAAAAAAAAAA';toy_marker_AAAAAAAA '\n"};
  const auto control = ViolationType::ExecutionControl;
  const auto overflow = ViolationType::BufferOverflow;
  return {
      {"return_epoll", "freightd", make_label_alert()},
      {"return_single", "freightd", make_label_alert(), "single"},
      {"return_threaded", "freightd", make_label_alert(), "threaded"},
      {"return_forking", "freightd", make_label_alert(), "forking"},
      {"return_non_canonical", "freightd", make_label_alert(0x4242'4242'4242'4242)},
      {"return_to_marker", "freightd", make_label_alert(freight::kMarkerAddress)},
      {"call", "freightd", {"toy", control, freight::build_manifest_trigger(), {3, 40, 8}}},
      {"percent_encoded", "trackingd", {"toy", control, tracking, {0, 122, 12}}},
      {"fortify", "freightd-hardened", {"toy", overflow, freight::build_label_trigger()}},
      {"stack_protector", "trackingd-hardened", {"toy", overflow, tracking}},
      {"code",
       "telemetryd",
       {"toy", ViolationType::CodeExecution, telemetry, {0, 133, 32}},
       "",
       Protocol::Udp},
      {"command_word", "spoolerd", {"toy", ViolationType::FunctionArgument, spooler, {0, 20, 19}}}};
}

}  // namespace tocsin
