#pragma once

#include "drill/context.h"
#include "scenario/worm.h"

namespace tocsin::drill {

// The synthetic worm: a timer loop that sends inert triggers to this machine's hosts. A host counts
// as infected when its toy's marker function runs; the controller then turns it hostile.
//
// No machine learns another's results during a run, so a remote host is assumed to be infected by
// the first probe that could infect it. That can only overstate the worm.
class WormDriver {
 public:
  // Schedules everything from context.release_time on. After a restart of the controller, the
  // probes and triggers of the time in between are skipped.
  explicit WormDriver(DrillContext& context);
  void stop_probes() { is_stopped_ = true; }

 private:
  void release_worm();
  void schedule_triggers();
  void schedule_next_probe();
  void handle_probe(const scenario::Probe& probe);
  void send_trigger(std::size_t target, const Exchanges& trigger, Json fields,
                    std::optional<std::size_t> source);
  void infect_host(std::size_t host, UnixTime sent_time);

  DrillContext& context_;
  scenario::ProbeSchedule schedule_;
  scenario::SeededRandom random_;
  UnixTime resume_time_;
  std::vector<bool> is_infected_;
  bool is_stopped_ = false;
};

}  // namespace tocsin::drill
