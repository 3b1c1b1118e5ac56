#pragma once

#include "agent/background_writer.h"
#include "agent/event_log.h"
#include "agent/overlay_network.h"
#include "overlay/node.h"

namespace tocsin {

// The parts of the Agent that enrolment and the policy use. They outlive both.
struct EnrolmentContext {
  asio::io_context& io_context;
  const Config& config;
  OverlayNetwork& network;
  overlay::Node& node;
  BackgroundWriter& writer;
  EventLog& events;

  [[nodiscard]] const HostIdentity& get_identity() const { return network.get_identity(); }
  [[nodiscard]] RosterHost get_own_host() const {
    return get_identity().roster->get_host(get_identity().index);
  }
  // Like BackgroundWriter::submit_write, but `handler` runs on the event loop.
  void submit_write(const std::string& subject, BackgroundWriter::Write write,
                    BackgroundWriter::ResultHandler handler) const;
};

// Calls `handler` at `time`, and cancels the timer's previous call. kNever only cancels.
void schedule_call(asio::steady_timer& timer, TimePoint time, std::function<void()> handler);

}  // namespace tocsin
