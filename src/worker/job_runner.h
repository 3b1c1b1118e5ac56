#pragma once

#include <functional>
#include <string>

#include "verifier/prover.h"
#include "worker/worker.pb.h"

namespace tocsin {

// Executes jobs inside tocsin-worker, one at a time and synchronously.
class JobRunner {
 public:
  using ReportSender = std::function<void(worker_protocol::Report)>;

  // search_path is the service's PATH. `backend` must outlive the runner.
  JobRunner(ReplayBackend& backend, worker_protocol::Setup setup, std::string search_path,
            ReportSender send_report);

  // Sends one report, or two for a finding and for a verified check that needs a filter.
  void run_job(const worker_protocol::Job& job);

 private:
  using Report = worker_protocol::Report;

  [[nodiscard]] Result<Report> dispatch_job(const worker_protocol::Job& job);
  [[nodiscard]] Result<Report> run_check(const worker_protocol::Job& job);
  [[nodiscard]] Result<Report> run_analysis(const worker_protocol::Job& job);
  [[nodiscard]] Result<Report> run_classification(const worker_protocol::Job& job);
  [[nodiscard]] Result<Report> run_call_review(const worker_protocol::CallReviewRequest& request);
  [[nodiscard]] Result<Report> run_start_review(const worker_protocol::StartReviewRequest& request);
  [[nodiscard]] Result<Report> run_derivation(const worker_protocol::DerivationRequest& request);
  [[nodiscard]] Report send_verdict_and_make_filter(Report verdict_report,
                                                    const ReplayScript& script, const Proof& proof);
  [[nodiscard]] Result<> add_absent_paths(const ReplayScript& script, Report& report,
                                          bool includes_mapped_files = false);
  void send_with_statistics(Report report);

  worker_protocol::Setup setup_;
  Replayer replayer_;
  ReportSender send_report_;
  KnownBugs known_bugs_;
};

}  // namespace tocsin
