#include "worker/self_test.h"

#include "platform/clock.h"
#include "verifier/session_input.h"
#include "verifier/substitute_dependency.h"

namespace tocsin {
namespace {

Result<Observation> replay_request(Replayer& replayer, const ReplayScript& script,
                                   worker_protocol::SelfTestReport& report) {
  const TimePoint start_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(script, /*inspects_heap=*/false));
  follow_real_helpers(replayer, script, observation);
  report.set_replay_nanoseconds((get_current_time() - start_time).count());
  report.set_has_started(true);
  report.set_reply(concatenate_messages(observation.outcome.replies));
  return observation;
}

Result<Observation> replay_probe(Replayer& replayer, const ReplicaSettings& settings,
                                 worker_protocol::SelfTestReport& report) {
  TOCSIN_ASSIGN_OR_RETURN(observation,
                          replay_request(replayer, {.messages = {settings.probe_request}}, report));
  if (const ReplayOutcome& outcome = observation.outcome; outcome.end != ReplayEnd::Completed) {
    return make_error("the replay of the probe ended with {} {}", to_string(outcome.end),
                      outcome.detail);
  }
  if (report.reply().empty() || report.reply().find(settings.probe_reply) == Bytes::npos) {
    return make_error(
        "the reply of length={} does not contain probe_reply=\"{}\"{}", report.reply().size(),
        escape_bytes(settings.probe_reply),
        replayer.get_backend().explain_replay({.messages = {settings.probe_request}}));
  }
  return observation;
}

Result<Observation> replay_samples(Replayer& replayer, std::vector<ReplayScript> samples,
                                   worker_protocol::SelfTestReport& report) {
  // A connection with only a handshake is the weakest evidence.
  std::ranges::stable_sort(samples, std::greater(), [](const ReplayScript& sample) {
    return count_session_bytes(sample.messages);
  });
  std::optional<Observation> largest;
  for (const ReplayScript& sample : samples) {
    TOCSIN_ASSIGN_OR_RETURN(observation, replay_request(replayer, sample, report));
    if (!report.reply().empty() && !observation.divergence) return observation;
    if (!largest) largest = std::move(observation);
  }
  if (largest) {
    report.set_reply(concatenate_messages(largest->outcome.replies));
    return make_error(
        "the replica answers none of sample_count={} recent sessions as the live service did; in "
        "the largest, {}{}",
        samples.size(), largest->divergence.value_or("it sends nothing"),
        replayer.get_backend().explain_replay(samples[0]));
  }
  TOCSIN_RETURN_IF_ERROR(replay_request(replayer, {}, report));
  return make_error(
      "a replica starts, but there is no request to replay: send the service one that it answers, "
      "or set replica.probe_request");
}

}  // namespace

Result<> test_service(Replayer& replayer, const ReplicaSettings& settings,
                      std::span<const ReplayScript> samples,
                      worker_protocol::SelfTestReport& report) {
  TOCSIN_ASSIGN_OR_RETURN(observation,
                          settings.probe_request.empty() || !samples.empty()
                              ? replay_samples(replayer, {samples.begin(), samples.end()}, report)
                              : replay_probe(replayer, settings, report));
  report.set_has_answered(true);
  // Detection traces a session of a later socket on the first one, if that behaves alike.
  if (std::ranges::any_of(observation.script.layout.routes, &MessageRoute::socket_index)) {
    auto alternative = replayer.observe_script(remove_socket_indices(observation.script),
                                               /*inspects_heap=*/false);
    if (alternative && !alternative->divergence) observation = std::move(*alternative);
  }
  const TimePoint start_time = get_current_time();
  if (!replayer.add_trace(observation).value_or(false)) return {};
  report.set_trace_nanoseconds((get_current_time() - start_time).count());
  report.set_instruction_count(observation.trace->statistics.instruction_count);
  report.set_is_traceable(observation.trace->end == TraceEnd::Completed &&
                          observation.trace->has_data_flow);
  return {};
}

}  // namespace tocsin
