#pragma once

#include <memory>
#include <vector>

#include "guard/control/guard_reports.h"
#include "guard/guard_settings.h"
#include "guard/inspection/observed_session.h"
#include "platform/file_descriptor.h"

namespace tocsin {

class ServiceContext;

// The guard's side of an attached service (docs/data-path.md). It publishes the service's gate to
// the kernel, reads its capture, and gives verdicts on the packets that the kernel queues.
class KernelPath {
 public:
  virtual ~KernelPath() = default;

  // Sets ServiceContext::settings, with the service's present ports as its listeners.
  virtual void apply_settings(const GuardServiceSettings& settings) = 0;
  // `channel` comes from NetworkHooks::attach_service.
  [[nodiscard]] virtual Result<> open_channel(FileDescriptor channel) = 0;
  // The service is running, with ports[i] as listener i. An empty list keeps the previous one.
  virtual void handle_service_start(const std::vector<ListenerSettings>& ports) = 0;
  // Call it after each change of the gate, the filters or the back end.
  virtual void publish_state() = 0;

  [[nodiscard]] virtual std::vector<ObservedSession> get_recent_sessions() = 0;
  virtual void fill_status(GuardServiceStatus& status) const = 0;
};

extern const bool kHasKernelPath;

// Requires kHasKernelPath.
[[nodiscard]] std::unique_ptr<KernelPath> make_kernel_path(ServiceContext& service);

}  // namespace tocsin
