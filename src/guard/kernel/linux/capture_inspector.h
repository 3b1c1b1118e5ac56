#pragma once

#include <map>
#include <memory>

#include "guard/kernel/linux/port_table.h"
#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

// Observe mode: follows the capture, and counts what the filters and screening would have blocked.
// It exists only while the service has filters. It skips the input that the rings lose meanwhile.
class CaptureInspector {
 public:
  CaptureInspector(ServiceContext& service, RelayClient& relay, const PortTable& ports,
                   CaptureRings rings);
  CaptureInspector(const CaptureInspector&) = delete;
  CaptureInspector& operator=(const CaptureInspector&) = delete;
  ~CaptureInspector();

 private:
  class Session;

  void follow_capture();
  void handle_record(const CapturedRecord& record);

  ServiceContext& service_;
  RelayClient& relay_;
  const PortTable& ports_;
  CaptureRings rings_;
  RingCursors cursors_;
  std::map<std::pair<Protocol, FlowKey>, std::unique_ptr<Session>> sessions_;
  EventLoop::Timer poll_timer_;
};

}  // namespace tocsin
