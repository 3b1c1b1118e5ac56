#include "worker/protocol.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/verifier/pool_fixture.h"

namespace tocsin {
namespace {

worker_protocol::Report make_finding_report() {
  const Alert alert = make_label_alert();
  worker_protocol::Report report;
  *report.mutable_bug() = encode_bug({alert.type, "toy+0x1"});
  report.set_is_filter_pending(true);
  report.mutable_analysis()->set_alert(encode_alert(alert));
  return report;
}

Result<WorkerReport> decode_analysis_report(ByteView payload, std::string_view service = "toy") {
  worker_protocol::Job job;
  encode_scripts({{.messages = {"a"}}}, *job.mutable_analysis()->mutable_candidates());
  return decode_worker_report(payload, job, service);
}

TEST(WorkerProtocol, accepts_finding_only_for_own_service) {
  const Bytes payload = make_finding_report().SerializeAsString();
  EXPECT_EQ(require_value(decode_analysis_report(payload)).analysis.finding->alert,
            make_label_alert());
  EXPECT_TRUE(has_error(decode_analysis_report(payload, "other"), "service=toy"));
}

TEST(WorkerProtocol, rejects_invalid_fields) {
  using Mutation = std::function<void(worker_protocol::Report&)>;
  const std::vector<std::pair<Mutation, std::string>> cases = {
      {[](auto& report) { report.mutable_bug()->set_type(9); }, "type=9"},
      {[](auto& report) { report.mutable_bug()->set_code_location("a\nb"); }, "printable"},
      {[](auto& report) { report.mutable_analysis()->set_candidate_index(1); },
       "candidate_index=1"},
      {[](auto& report) { report.mutable_analysis()->set_examined_count(2); }, "examined_count=2"},
      {[](auto& report) { report.set_is_filter_pending(false); }, "is_filter_pending"}};
  for (const auto& [mutate_report, expected_error] : cases) {
    worker_protocol::Report report = make_finding_report();
    mutate_report(report);
    EXPECT_TRUE(has_error(decode_analysis_report(report.SerializeAsString()), expected_error));
  }
}

TEST(WorkerProtocol, escapes_text) {
  worker_protocol::Report report;
  report.set_error("a\nb");
  EXPECT_EQ(require_value(decode_analysis_report(report.SerializeAsString())).analysis.error,
            "a\\x0ab");
}

RC_GTEST_PROP(WorkerProtocol, corrupted_report_is_rejected_or_valid, (char value)) {
  Bytes payload = make_finding_report().SerializeAsString();
  payload[*rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, payload.size()))] = value;
  const Result<WorkerReport> report = decode_analysis_report(payload);
  if (report && report->analysis.finding) {
    RC_ASSERT(validate_alert(report->analysis.finding->alert).has_value());
    RC_ASSERT(report->analysis.finding->candidate_index == 0U);
  }
}

}  // namespace
}  // namespace tocsin
