#pragma once

#include <cstdint>
#include <vector>

#include "worker/job_results.h"
#include "worker/worker.pb.h"

// Conversions for the messages of worker.proto, and the agent's validation of worker output.
namespace tocsin {

inline constexpr std::uint32_t kWorkerProtocolVersion = 2;
inline constexpr std::size_t kMaxWorkerReportBytes = std::size_t{16} << 20;

using EncodedScripts = google::protobuf::RepeatedPtrField<std::string>;

void encode_scripts(const std::vector<ReplayScript>& scripts, EncodedScripts& output);
[[nodiscard]] Result<std::vector<ReplayScript>> decode_scripts(const EncodedScripts& encodings);

[[nodiscard]] worker_protocol::Bug encode_bug(const Bug& bug);
[[nodiscard]] worker_protocol::ReplicaGap encode_gap(const ReplicaGap& gap);
[[nodiscard]] Result<Bug> decode_bug(const worker_protocol::Bug& message);

// A report whose every field has been validated against its job. Text is printable and bounded.
struct WorkerReport {
  bool is_filter_pending = false;
  bool has_exceeded_budget = false;
  std::string tracing_error;
  std::string replica_error;
  std::vector<std::string> absent_paths;   // Arbitrary bytes without a null byte.
  std::vector<std::string> unknown_paths;  // Likewise.
  std::uint32_t native_run_count = 0;
  std::uint32_t traced_run_count = 0;
  std::uint64_t replica_bytes = 0;
  Duration run_allowance{};
  bool has_start_gap = false;

  SessionResult result;  // result.check.verdict is Inconclusive if the attempt was, for any job.
  std::optional<Filter> filter;
  AnalysisResult analysis;
  SelfTestResult self_test;
};

// Accepts untrusted bytes. Pure.
[[nodiscard]] Result<WorkerReport> decode_worker_report(ByteView payload,
                                                        const worker_protocol::Job& job,
                                                        std::string_view service);

[[nodiscard]] WorkerReport make_inconclusive_report(const std::string& reason);

}  // namespace tocsin
