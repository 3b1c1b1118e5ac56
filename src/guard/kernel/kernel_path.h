#pragma once

#include <memory>
#include <span>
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

  // The next three let input bypass the guard: it stays in the kernel, is captured, and meets
  // neither screening nor the input filters. A bypass never applies while the service is down, to a
  // client that the gate holds or screens, or to an attacker. They take effect at once, and end no
  // session before they return.

  // The session's later input bypasses the guard, once none of its input is held. The session then
  // ends. If its input is queued again, as after revoke_bypasses, a new one starts from the
  // capture.
  virtual void bypass_session(std::uint64_t session_id) = 0;
  // Until `deadline` the input of all sessions bypasses the guard. Replaces the previous deadline.
  virtual void bypass_all_until(TimePoint deadline) = 0;
  // The same for the sessions of known addresses.
  virtual void bypass_known_until(TimePoint deadline) = 0;
  // Ends the effect of all earlier calls of those three.
  virtual void revoke_bypasses() = 0;
  // These two replace their set, which has no size limit. The kernel keeps Bloom filters of IPv4
  // addresses and IPv6 /64 networks. 1,000 attackers or 8,000 known addresses make 0.2% of the
  // other addresses count as such too.
  virtual void set_attackers(std::span<const asio::ip::address> addresses) = 0;
  virtual void set_known_addresses(std::span<const asio::ip::address> addresses) = 0;
  // Until `deadline`, new connections that cannot bypass the guard pass an AdmissionQueue.
  virtual void queue_connections_until(TimePoint deadline) = 0;
  // The packets with input that have reached the service, bypassed ones included. It is 0 while the
  // guard has no channel, and a new channel also acts as revoke_bypasses.
  [[nodiscard]] virtual std::uint64_t get_input_count() const = 0;

  [[nodiscard]] virtual std::vector<ObservedSession> get_recent_sessions() = 0;
  [[nodiscard]] virtual std::vector<ObservedSession> get_suspect_sessions(
      const std::vector<Bytes>& hints) = 0;
  // An estimate for the waiting packets and the screened streams.
  [[nodiscard]] virtual std::size_t count_used_bytes() const = 0;
  // Call it after a change of ServiceContext::get_memory_limit.
  virtual void enforce_memory_limit() = 0;
  virtual void fill_status(GuardServiceStatus& status) const = 0;
};

extern const bool kHasKernelPath;

// Requires kHasKernelPath.
[[nodiscard]] std::unique_ptr<KernelPath> make_kernel_path(ServiceContext& service);

}  // namespace tocsin
