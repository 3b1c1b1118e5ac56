// Any variant can be the first that a fleet catches, so each must yield a verifiable alert.
#include <gtest/gtest.h>

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <sstream>

#include "tests/verifier/toy_alerts.h"

namespace tocsin {
namespace {

// The environment variable TOCSIN_SESSION_COUNT selects a longer run.
std::vector<Session> generate_sessions(const std::string& toy, const std::string& kind) {
  const char* const session_count = std::getenv("TOCSIN_SESSION_COUNT");
  const TemporaryDirectory directory;
  const Path output_path = directory.get_path() / "sessions";
  const FileDescriptor output = require_value(open_for_append(output_path, 0600));
  ChildProcess generator = require_value(ChildProcess::spawn(
      {.arguments = {"env", "-C", TOCSIN_SOURCE_DIRECTORY, "/usr/bin/python3", "-m", "toys", toy,
                     kind, "--seed", "1", "--count", session_count ? session_count : "10"},
       .descriptors = {{1, output.get()}}}));
  EXPECT_EQ(generator.wait_for_exit(), 0);
  std::vector<Session> sessions;
  std::istringstream lines(require_value(read_file(output_path)));
  for (std::string line; std::getline(lines, line);) {
    Session& session = sessions.emplace_back();
    for (const auto& message : nlohmann::json::parse(line)) {
      session.push_back(require_value(decode_hex(message.get<std::string>())));
    }
  }
  EXPECT_FALSE(sessions.empty());
  return sessions;
}

class Variants : public testing::TestWithParam<ToyAlert> {
 protected:
  void SetUp() override {
    if (GetParam().program.ends_with("avx512") && !__builtin_cpu_supports("avx512vl")) {
      GTEST_SKIP() << "the processor has no AVX-512";
    }
  }
};

TEST_P(Variants, each_yields_alert_that_another_host_verifies) {
  PoolFixture receiver(GetParam().make_options());
  WorkerPoolOptions origin_options = GetParam().make_options();
  origin_options.minimisation_timeout = WorkerPoolOptions().minimisation_timeout;
  std::set<std::string> identities;
  for (const Session& variant : generate_sessions(GetParam().name, "variants")) {
    SCOPED_TRACE(testing::PrintToString(variant));
    const AnalysisResult analysis = PoolFixture(origin_options).analyse_session(variant);
    EXPECT_TRUE(analysis.finding) << analysis.error;
    if (!analysis.finding) continue;
    const CheckResult result = receiver.check_peer_alert(analysis.finding->alert);
    EXPECT_TRUE(has_verdict(result, Verdict::Verified));
    EXPECT_EQ(result.bug.code_location, analysis.finding->bug.code_location);
    identities.insert(result.bug.code_location);
    EXPECT_TRUE(has_verdict(receiver.classify_session(variant).check, Verdict::Verified));
  }
  // Each fortify check is a bug of its own, and dispatchd appends to its buffer with two calls.
  EXPECT_THAT(identities, testing::SizeIs(GetParam().name == "dispatch" ? 2 : 1));
  RecordProperty("check_run_count", static_cast<int>(receiver.count_runs(JobKind::Check)));
}

TEST_P(Variants, benign_sessions_commit_no_violation) {
  PoolFixture fixture(GetParam().make_options());
  for (const Session& session : generate_sessions(GetParam().name, "benign")) {
    EXPECT_TRUE(has_verdict(fixture.classify_session(session).check, Verdict::Refuted))
        << testing::PrintToString(session);
  }
  RecordProperty("screening_run_count", static_cast<int>(fixture.count_runs(JobKind::Screening)));
}

INSTANTIATE_TEST_SUITE_P(
    Toys, Variants,
    testing::Values(ToyAlert{"freight", "freightd"}, ToyAlert{"freight-manifest", "freightd"},
                    ToyAlert{"freight-hardened", "freightd-hardened"},
                    ToyAlert{"tracking", "trackingd"},
                    ToyAlert{"tracking-hardened", "trackingd-hardened"},
                    ToyAlert{"telemetry", "telemetryd", {}, "", Protocol::Udp},
                    ToyAlert{"spooler", "spoolerd"}, ToyAlert{"customs", "customsd"},
                    ToyAlert{"sorter", "sorterd"}, ToyAlert{"sorter", "sorterd-avx512"},
                    ToyAlert{"dispatch", "dispatchd"},
                    ToyAlert{"gatehouse", "gatehoused", {}, "", Protocol::Udp}),
    [](const auto& toy) {
      std::string name = toy.param.name + (toy.param.program.ends_with("avx512") ? "_avx512" : "");
      std::ranges::replace(name, '-', '_');
      return name;
    });

}  // namespace
}  // namespace tocsin
