#include "drill/cpu_sampler.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSampledHostCount = 16;
constexpr Duration kLeadTime = 40ms;  // For the first readings, so that they delay no trigger.
constexpr Duration kPollInterval = 3ms;
constexpr Duration kMaxWindow = 10s;

}  // namespace

CpuSampler::CpuSampler(DrillContext& context) : context_(context) {
  const UnixTime start_time = context.get_detection_time() - kLeadTime;
  if (start_time > get_unix_time())
    context.loop.schedule_at(start_time, [this] { start_measurements(); });
}

void CpuSampler::start_measurements() {
  std::vector<std::size_t> hosts = context_.plan.local_hosts;
  std::erase_if(hosts, [this](std::size_t host) {
    return !context_.lacks_filter(host) || context_.plan.layout.hosts[host].is_windows;
  });
  for (const std::size_t host :
       context_.make_random("cpu sample").draw_sample(std::move(hosts), kMaxSampledHostCount)) {
    if (const std::optional<int> process_id = context_.fleet.get_process_id(host))
      start_readings_[host] = {get_unix_time(), *process_id, read_task_times(*process_id)};
  }
  context_.loop.repeat_while(kPollInterval, [this] {
    std::erase_if(start_readings_,
                  [this](const auto& entry) { return !poll_host(entry.first, entry.second); });
    return !start_readings_.empty();
  });
}

bool CpuSampler::poll_host(std::size_t host, const Reading& start) {
  const Duration window = get_unix_time() - start.time;
  if (context_.fleet.get_process_id(host) != start.process_id || window > kMaxWindow) return false;
  context_.fleet.collect_events(host, context_.record);
  if (context_.get_host(host).get_saved_time() == kNever) return true;
  Json programs = Json::object();
  for (const auto& [program, times] :
       subtract_task_times(read_task_times(start.process_id), start.task_times)) {
    if (times.cpu_time == 0s) continue;
    programs[program] = {{"cpu_ms", to_milliseconds(times.cpu_time)},
                         {"run_queue_ms", to_milliseconds(times.run_queue_time)}};
  }
  context_.record.add_host_event(host, "host_cpu_measured",
                                 {{"window_ms", to_milliseconds(window)}, {"programs", programs}});
  return false;
}

}  // namespace tocsin::drill
