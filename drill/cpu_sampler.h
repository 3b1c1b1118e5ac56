#pragma once

#include "drill/context.h"
#include "drill/task_times.h"

namespace tocsin::drill {

// Measures the CPU time and run queue time of a sample of the local hosts, from just before the
// first trigger until each has saved its filter. Records them as "host_cpu_measured" events.
// Reading all hosts would take a large part of the time that is being measured.
class CpuSampler {
 public:
  // Schedules the measurement. The object must outlive the run of the event loop.
  explicit CpuSampler(DrillContext& context);

 private:
  struct Reading {
    UnixTime time;
    int process_id;
    TaskTimesById task_times;
  };

  void start_measurements();
  // Returns false once the host needs no further poll.
  bool poll_host(std::size_t host, const Reading& start);

  DrillContext& context_;
  std::map<std::size_t, Reading> start_readings_;  // By host.
};

}  // namespace tocsin::drill
