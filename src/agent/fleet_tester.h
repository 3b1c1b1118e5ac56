#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "agent/background_writer.h"
#include "agent/self_report.pb.h"
#include "agent/test_alert.h"
#include "common/token_bucket.h"
#include "overlay/types.h"

namespace tocsin {

class Agent;
class WorkerPool;

// This host's part in `tocsin fleet test`: it proves the test alert in a replica of the built-in
// target, and then saves a file. It touches no service, filter, gate or log. Not thread-safe.
//
// A test is accepted from the operator, the roster's issuer and the host that may query the fleet.
// Each signer's tests must have rising issue times, which the file `fleet-tests` keeps for the last
// eight signers, so a peer cannot replay one. Each signer gets eight tests, and then one in 10 s.
// One runs at a time, and only a signer's newest has a result.
class FleetTester {
 public:
  FleetTester(Agent& agent, BackgroundWriter& writer) : agent_(agent), writer_(writer) {}

  // Takes untrusted bytes. After a success the caller floods them. Calls no function of the Node.
  [[nodiscard]] Result<TestAlert> accept_alert(ByteView encoding);
  [[nodiscard]] bool is_authorised(const PublicKey& signer) const;
  // False once the same signer has ordered another test.
  [[nodiscard]] bool has_result(std::uint64_t issue_unix_us) const;
  // Later than every test that `signer` has ordered, even if the clock was set back.
  [[nodiscard]] std::uint64_t choose_issue_time(const PublicKey& signer);
  // Adds the tests of the last ten minutes, newest first, while the report fits max_bytes.
  void add_results(fleet_wire::SelfReport& report, std::size_t max_bytes,
                   overlay::ReportDetail detail) const;

 private:
  struct Signer {
    PublicKey key;
    TokenBucket<8, 10'000> budget;
    fleet_wire::TestResult result;  // After a restart it has only the issue time.
    std::optional<Alert> waiting_alert;
    std::optional<TimePoint> change_time;  // Of the result.
  };

  [[nodiscard]] Signer& get_signer(const PublicKey& key);
  void load_signers();
  void start_next_test();
  void save_signers(const PublicKey& key, std::uint64_t issue_unix_us);
  void finish_test(const PublicKey& key, std::uint64_t issue_unix_us,
                   fleet_wire::TestResult::State state, const std::string& error = {});

  Agent& agent_;
  BackgroundWriter& writer_;
  bool is_loaded_ = false;
  std::deque<Signer> signers_;        // The most recently added is first.
  std::shared_ptr<WorkerPool> pool_;  // While a test runs.
};

}  // namespace tocsin
