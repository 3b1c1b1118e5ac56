// The buffer overflow proof, on overflowing_service.cpp and without the tracer.
#include <gtest/gtest.h>
#include <zlib.h>

#include "tests/verifier/pool_fixture.h"

namespace tocsin {
namespace {

constexpr std::size_t kBufferBytes = 40;

Session make_request(char command, std::size_t length) {
  const Bytes data(length, 'x');
  Bytes stream(compressBound(length), '\0');
  uLongf stream_bytes = stream.size();
  compress(reinterpret_cast<Bytef*>(stream.data()), &stream_bytes,
           reinterpret_cast<const Bytef*>(data.data()), length);
  Session session = {command + stream.substr(0, stream_bytes)};
  if (command == 'k') session.push_back(data);
  return session;
}

// The parameters are the fixture's build and its server model.
class OverflowProof : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  static WorkerPoolOptions make_options() {
    WorkerPoolOptions options = make_pool_options(
        fmt::format("fixtures/overflowing-{}", GetParam().first), GetParam().second);
    options.use_tracing = false;
    options.minimisation_timeout = {};
    return options;
  }

  CheckResult check_request(char command, std::size_t length) {
    return fixture_.check_peer_alert(
        {"toy", ViolationType::BufferOverflow, make_request(command, length)});
  }

  PoolFixture fixture_{make_options()};
};

TEST_P(OverflowProof, gives_each_overflow_its_own_alert_that_a_peer_verifies) {
  PoolFixture origin(make_options());
  for (const char command : std::string_view("mslazkrch")) {
    SCOPED_TRACE(command);
    const AnalysisResult analysis = origin.analyse_session(make_request(command, 160));
    ASSERT_TRUE(analysis.finding) << analysis.error;
    EXPECT_THAT(analysis.finding->bug.code_location,
                testing::EndsWith(command == 'h' ? "/heap" : "/stack"));
    EXPECT_NE(origin.filter->write_location, "");
    EXPECT_EQ(fixture_.check_peer_alert(analysis.finding->alert).bug, analysis.finding->bug);
  }
}

TEST_P(OverflowProof, gives_every_length_the_same_identity) {
  for (const char command : std::string_view("mslzkchg")) {
    std::set<Bug> bugs;
    for (const std::size_t length : {100, 111, 128, 300}) {
      const CheckResult result = check_request(command, length);
      EXPECT_TRUE(has_verdict(result, Verdict::Verified)) << command << " length=" << length;
      bugs.insert(result.bug);
    }
    EXPECT_THAT(bugs, testing::SizeIs(1)) << command;
  }
}

TEST_P(OverflowProof, proves_one_byte_past_a_heap_allocation) {
  for (const char command : {'h', 'g'}) {
    EXPECT_TRUE(has_verdict(check_request(command, kBufferBytes + 1), Verdict::Verified))
        << command;
  }
}

TEST_P(OverflowProof, refutes_input_that_fills_its_buffer) {
  for (const char command : std::string_view("mlzkrhg")) {
    EXPECT_TRUE(has_verdict(check_request(command, kBufferBytes), Verdict::Refuted)) << command;
  }
}

// A wild store, the same after an exception, one word over a return address, and a double free.
TEST_P(OverflowProof, refutes_crashes_without_a_contiguous_write) {
  for (const char command : std::string_view("ctid")) {
    const CheckResult result = check_request(command, kBufferBytes);
    EXPECT_TRUE(has_verdict(result, Verdict::Refuted)) << command;
    EXPECT_THAT(result.description, testing::ContainsRegex("crash|candidate")) << command;
  }
}

INSTANTIATE_TEST_SUITE_P(Builds, OverflowProof,
                         testing::Values(std::pair("dynamic", ""), std::pair("dynamic", "threaded"),
                                         std::pair("static", "")),
                         [](const auto& build) {
                           return std::string(build.param.first) + build.param.second;
                         });

}  // namespace
}  // namespace tocsin
