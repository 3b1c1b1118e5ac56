#include "worker/self_test.h"

#include <array>

#include "platform/clock.h"
#include "verifier/fidelity.h"
#include "verifier/late_violation.h"
#include "verifier/redaction.h"
#include "verifier/session_input.h"
#include "verifier/substitute_dependency.h"
#include "worker/protocol.h"

namespace tocsin {
namespace {

using Report = worker_protocol::SelfTestReport;

Result<Observation> replay_request(Replayer& replayer, const ReplayScript& script, Report& report) {
  const TimePoint start_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(script, /*inspects_heap=*/false));
  follow_real_helpers(replayer, script, observation);
  report.set_replay_nanoseconds((get_current_time() - start_time).count());
  report.set_has_started(true);
  report.set_reply(concatenate_messages(observation.outcome.replies));
  return observation;
}

void set_result(Report& report, ReplayReach reach, const std::string& detail = {}) {
  report.set_reach(static_cast<std::uint32_t>(reach));
  report.set_detail(detail);
}

Result<Observation> replay_probe(Replayer& replayer, const ReplicaSettings& settings,
                                 Report& report) {
  const ReplayScript script{.messages = {settings.probe_request}};
  TOCSIN_ASSIGN_OR_RETURN(observation, replay_request(replayer, script, report));
  if (const ReplayOutcome& outcome = observation.outcome; outcome.end != ReplayEnd::Completed) {
    set_result(report, ReplayReach::Divergence,
               fmt::format("the replay of the probe ended with {} {}", to_string(outcome.end),
                           outcome.detail));
  } else if (report.reply().empty() || report.reply().find(settings.probe_reply) == Bytes::npos) {
    set_result(report, ReplayReach::Divergence,
               fmt::format("the reply of length={} does not contain probe_reply=\"{}\"{}",
                           report.reply().size(), escape_bytes(settings.probe_reply),
                           replayer.get_backend().explain_replay(script)));
  } else {
    set_result(report, ReplayReach::End);
  }
  return observation;
}

// Other hosts get no password that replicas hold only as a hash, so their replays end at its login.
Fidelity measure_fidelity_of_peers(Replayer& replayer, const ReplayScript& sample) {
  const std::optional<ReplayScript> script = withhold_credentials(replayer.get_backend(), sample);
  if (!script) return {};
  const Result<Fidelity> fidelity = replayer.observe_script(*script, /*inspects_heap=*/false)
                                        .and_then([&](const Observation& run) {
                                          return measure_fidelity(replayer, sample, run);
                                        });
  if (!fidelity || fidelity->reach != ReplayReach::Login) return {};
  return {ReplayReach::Login,
          "an alert withholds its password, which replicas have only as a hash"};
}

// The result is the furthest reach of at least half of the samples' bytes. So neither one session
// that needs live data decides it, nor one that has only a handshake.
Result<Observation> replay_samples(Replayer& replayer, std::vector<ReplayScript> samples,
                                   Report& report) {
  if (samples.empty()) {
    TOCSIN_RETURN_IF_ERROR(replay_request(replayer, {}, report));
    return make_error(
        "a replica starts, but there is no request to replay: send the service one that it "
        "answers, or set replica.probe_request");
  }
  const auto count_bytes = [](const ReplayScript& sample) {
    return count_session_bytes(sample.messages);
  };
  std::ranges::stable_sort(samples, std::greater(), count_bytes);
  struct Group {
    std::size_t byte_count = 0;
    const ReplayScript* largest = nullptr;
    Observation observation{};
    std::string description{};
  };
  std::array<Group, kReplayReachCount> groups;
  std::size_t total_bytes = 0;
  for (const ReplayScript& sample : samples) total_bytes += count_bytes(sample);
  for (const ReplayScript& sample : samples) {
    TOCSIN_ASSIGN_OR_RETURN(observation, replay_request(replayer, sample, report));
    // An exploit says nothing about the replica, even if the live service has answered it.
    if (!observation.candidates.empty() && observation.outcome.signal_number != 0) {
      total_bytes -= count_bytes(sample);
      if (total_bytes == 0) return replay_samples(replayer, {}, report);
      continue;
    }
    TOCSIN_ASSIGN_OR_RETURN(fidelity, measure_fidelity(replayer, sample, observation));
    if (fidelity.reach == ReplayReach::End) fidelity = measure_fidelity_of_peers(replayer, sample);
    if (fidelity.reach == ReplayReach::Divergence) {
      TOCSIN_RETURN_IF_ERROR(visit_other_sockets(replayer, sample, [&](Observation& other) {
        return measure_fidelity(replayer, sample, other).map([&](const Fidelity& result) {
          if (result.reach == ReplayReach::Divergence) return false;
          fidelity = result;
          observation = std::move(other);
          return true;
        });
      }));
    }
    Group& group = groups.at(static_cast<std::size_t>(fidelity.reach));
    if (group.largest == nullptr)
      group = {0, &sample, std::move(observation), std::move(fidelity.description)};
    group.byte_count += count_bytes(sample);
    if (2 * groups.back().byte_count >= total_bytes && groups.back().largest != nullptr) break;
  }
  std::size_t index = groups.size() - 1;
  for (std::size_t byte_count = 0; index > 0; --index) {
    byte_count += groups.at(index).byte_count;
    if (2 * byte_count >= total_bytes && groups.at(index).largest != nullptr) break;
  }
  Group& group = groups.at(index);
  const auto reach = static_cast<ReplayReach>(index);
  if (reach == ReplayReach::Divergence) {
    group.description = fmt::format(
        "the replica does not answer most of sample_count={} recent sessions as the live service "
        "did; in the largest, {}{}",
        samples.size(), group.description, replayer.get_backend().explain_replay(*group.largest));
  }
  report.set_reply(concatenate_messages(group.observation.outcome.replies));
  set_result(report, reach, group.description);
  return std::move(group.observation);
}

void measure_trace(Replayer& replayer, Observation observation, Report& report) {
  const TimePoint start_time = get_current_time();
  if (!replayer.add_trace(observation).value_or(false)) return;
  report.set_trace_nanoseconds((get_current_time() - start_time).count());
  report.set_instruction_count(observation.trace->statistics.instruction_count);
  report.set_is_traceable(observation.trace->end == TraceEnd::Completed &&
                          observation.trace->has_data_flow);
}

}  // namespace

Result<> test_service(Replayer& replayer, const worker_protocol::SelfTestRequest& request,
                      Report& report) {
  const ReplicaSettings& settings = replayer.get_backend().get_settings();
  TOCSIN_ASSIGN_OR_RETURN(samples, decode_scripts(request.samples()));
  TOCSIN_ASSIGN_OR_RETURN(observation, settings.probe_request.empty() || !samples.empty()
                                           ? replay_samples(replayer, std::move(samples), report)
                                           : replay_probe(replayer, settings, report));
  if (!request.is_automatic() &&
      report.reach() != static_cast<std::uint32_t>(ReplayReach::Divergence))
    measure_trace(replayer, std::move(observation), report);
  return {};
}

}  // namespace tocsin
