#include "agent/fleet_tester.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "agent/control_requests.h"
#include "agent/test_target_spec.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using fleet_wire::TestResult;

constexpr std::string_view kFileName = "fleet-tests";
constexpr std::size_t kMaxSignerCount = 8;
constexpr std::size_t kMaxErrorBytes = 160;
constexpr std::uint64_t kSummaryStepUs = 10'000;
constexpr Duration kResultRetention = std::chrono::minutes(10);

std::uint64_t get_unix_time_us() { return get_unix_time_ns() / 1000; }

}  // namespace

Result<TestAlert> FleetTester::accept_alert(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(test, decode_test_alert(encoding));
  if (!is_authorised(test.signer))
    return make_error("key={} is not authorised to test the fleet", test.signer.to_string());
  Signer& signer = get_signer(test.signer);
  if (test.issue_unix_us <= signer.result.issue_time()) {
    return make_error("issue_unix_us={} is not after that of the previous test, {}",
                      test.issue_unix_us, signer.result.issue_time());
  }
  if (!signer.budget.try_take_tokens(get_current_time()))
    return make_error("hosts accept 8 tests, and then one in 10 s; try again later");
  signer.result.Clear();
  signer.result.set_issue_time(test.issue_unix_us);
  signer.waiting_alert = test.alert;
  signer.change_time = get_current_time();
  asio::post(agent_.get_context().io_context, [this] { start_next_test(); });
  return test;
}

bool FleetTester::is_authorised(const PublicKey& signer) const {
  if (signer == agent_.get_config().operator_key) return true;
  const Roster& roster = *agent_.get_network().get_identity().roster;
  const Result<HostIndex> host = roster.get_host_index(signer);
  return host && (roster.is_issuer(*host) || agent_.is_authorised_querier(*host));
}

bool FleetTester::has_result(std::uint64_t issue_unix_us) const {
  return std::ranges::any_of(
      signers_, [&](const Signer& signer) { return signer.result.issue_time() == issue_unix_us; });
}

std::uint64_t FleetTester::choose_issue_time(const PublicKey& signer) {
  return std::max<std::uint64_t>(get_unix_time_us(), get_signer(signer).result.issue_time() + 1);
}

void FleetTester::add_results(fleet_wire::SelfReport& report, std::size_t max_bytes,
                              overlay::ReportDetail detail) const {
  const TimePoint current_time = get_current_time();
  for (const Signer& signer : signers_) {
    if (!signer.change_time || current_time > *signer.change_time + kResultRetention) continue;
    TestResult& result = *report.add_test_results() = signer.result;
    if (detail == overlay::ReportDetail::Full) {
      result.set_age_microseconds((current_time - *signer.change_time) /
                                  std::chrono::microseconds(1));
    } else {
      // A large fleet sends one copy of each distinct summary.
      const std::uint64_t step_count = (result.finish_time() + kSummaryStepUs - 1) / kSummaryStepUs;
      result.set_finish_time(step_count * kSummaryStepUs);
    }
    if (report.ByteSizeLong() > max_bytes) result.clear_error();
    if (report.ByteSizeLong() > max_bytes) report.mutable_test_results()->RemoveLast();
  }
}

FleetTester::Signer& FleetTester::get_signer(const PublicKey& key) {
  if (!std::exchange(is_loaded_, true)) load_signers();
  const auto found = std::ranges::find(signers_, key, &Signer::key);
  if (found != signers_.end()) return *found;
  if (signers_.size() == kMaxSignerCount) signers_.pop_back();
  return signers_.emplace_front(Signer{key});
}

// Without the file, each earlier test can be replayed once, which is harmless.
void FleetTester::load_signers() {
  const Bytes content = read_file(agent_.get_config().data_directory / kFileName).value_or("");
  ByteReader reader(content);
  while (signers_.size() < kMaxSignerCount) {
    const auto key = reader.read_bytes(kPublicKeyBytes, "signer").and_then(PublicKey::from_bytes);
    const auto issue_unix_us = reader.read_big_endian<std::uint64_t>("issue_unix_us");
    if (!key || !issue_unix_us) return;
    signers_.emplace_back(Signer{*key}).result.set_issue_time(*issue_unix_us);
  }
}

void FleetTester::start_next_test() {
  const auto signer = std::ranges::find_if(
      signers_, [](const Signer& entry) { return entry.waiting_alert.has_value(); });
  if (pool_ || signer == signers_.end()) return;
  const Alert alert = *std::exchange(signer->waiting_alert, std::nullopt);
  const auto finish_check = [this, key = signer->key, issue_unix_us = signer->result.issue_time()](
                                const CheckResult& check) {
    pool_.reset();
    if (check.verdict != Verdict::Verified)
      finish_test(key, issue_unix_us, TestResult::SANDBOX_FAILED, check.description);
    save_signers(key, issue_unix_us);
    start_next_test();
  };
  Result<OpaqueReplicaSpec> spec = make_test_target_spec(agent_.get_config());
  if (!spec) return finish_check({.description = spec.error().message});
  pool_ = std::make_shared<WorkerPool>(
      agent_.get_context().io_context,
      WorkerPoolOptions{.service = "tocsin.test", .replica_spec = std::move(*spec)});
  pool_->check_alert(alert, ClaimMatching::Exact, {.on_verdict = finish_check});
}

void FleetTester::save_signers(const PublicKey& key, std::uint64_t issue_unix_us) {
  Bytes content;
  for (const Signer& signer : signers_) {
    content += signer.key.get_bytes();
    append_big_endian<std::uint64_t>(content, signer.result.issue_time());
  }
  writer_.submit_write(
      "the fleet test",
      [path = agent_.get_config().data_directory / kFileName, content] {
        return write_file_atomically(path, content);
      },
      [this, &io_context = agent_.get_context().io_context, key,
       issue_unix_us](const Result<>& result) {
        asio::post(io_context, [this, key, issue_unix_us, result] {
          if (result) return finish_test(key, issue_unix_us, TestResult::PASSED);
          finish_test(key, issue_unix_us, TestResult::DISK_FAILED, result.error().message);
        });
      });
}

void FleetTester::finish_test(const PublicKey& key, std::uint64_t issue_unix_us,
                              TestResult::State state, const std::string& error) {
  const auto signer = std::ranges::find(signers_, key, &Signer::key);
  if (signer == signers_.end() || signer->result.issue_time() != issue_unix_us ||
      signer->result.state() != TestResult::RUNNING) {
    return;
  }
  signer->result.set_state(state);
  signer->result.set_error(error.substr(0, kMaxErrorBytes));
  signer->result.set_finish_time(get_unix_time_us());
  signer->change_time = get_current_time();
  agent_.get_context().events.write_event(
      "fleet_tested", {{"passed", state == TestResult::PASSED}, {"error", error}});
}

Result<> handle_fleet_test_request(Agent& agent, const Json& request,
                                   const ReplySender& send_reply) {
  FleetTester& tester = agent.get_fleet_tester();
  if (request.contains("issue_unix_us")) {
    if (!tester.has_result(request.at("issue_unix_us")))
      return make_error("another `fleet test` with the same key has replaced this one");
    send_reply(Json::object());
    return {};
  }
  const PrivateKey& host_key = agent.get_network().get_identity().key;
  TOCSIN_ASSIGN_OR_RETURN(encoding, decode_hex(request.value("encoded_alert", "")));
  if (encoding.empty() && !tester.is_authorised(host_key.get_public_key())) {
    const PublicKey& operator_key = agent.get_config().operator_key;
    send_reply(
        Json{{"needs_key", true}, {"issue_unix_us", tester.choose_issue_time(operator_key)}});
    return {};
  }
  if (encoding.empty())
    encoding = sign_test_alert(host_key, tester.choose_issue_time(host_key.get_public_key()));
  const std::uint64_t start_unix_us = get_unix_time_us();
  TOCSIN_ASSIGN_OR_RETURN(test, tester.accept_alert(encoding));
  agent.get_context().node.publish_test_alert(std::move(encoding), get_current_time());
  send_reply(Json{{"issue_unix_us", test.issue_unix_us},
                  {"start_unix_us", start_unix_us},
                  {"host_count", agent.get_network().get_identity().roster->get_host_count()}});
  return {};
}

}  // namespace tocsin
