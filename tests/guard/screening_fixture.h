#pragma once

#include "tests/guard/guard_fixture.h"

namespace tocsin {

inline constexpr ScreeningCoverage kCovered{.is_covered = true, .is_checked = true};
inline constexpr ScreeningCoverage kUncovered{.is_checked = true};

class ScreeningTest : public GuardFixture {
 protected:
  void SetUp() override { start_guard(); }

  void add_filter(const ScreeningCoverage& policy = kCovered) {
    add_exact_filter({"alert"});
    guard_->set_screening_policy(settings_.name, policy);
    get_status();
  }

  // Returns what the service receives of a session that consists of `input`.
  Bytes deliver_input(ByteView input, const std::string& source_address = "") {
    auto [client, service] = open_connection(source_address);
    client.send_bytes(input);
    client.end_output();
    return service.receive_until_end();
  }

  static void send_unanswered(TestConnection& connection, ByteView input,
                              std::size_t segment_bytes = 50'000) {
    for (std::size_t offset = 0; offset < input.size(); offset += segment_bytes) {
      const ByteView segment = input.substr(offset, segment_bytes);
      connection.client.send_bytes(segment);
      ASSERT_EQ(connection.service.receive_bytes(segment.size()), segment);
    }
  }

  static bool is_stopped(TestConnection& connection, ByteView input) {
    connection.client.send_bytes(input);
    return connection.service.receive_bytes(input.size()).empty();
  }

  // Whether the input is blocked, or held because its failure is unproven.
  bool is_withheld(TestConnection& connection, ByteView input) {
    const std::uint64_t count = get_status().counters.inconclusive_count;
    const std::uint64_t input_bytes = get_status().counters.input_bytes;
    connection.client.send_bytes(input);
    run_until([&] {
      return connection.service.has_input() || get_status().counters.inconclusive_count > count;
    });
    return get_status().counters.input_bytes == input_bytes;
  }
};

}  // namespace tocsin
