#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "alert/alert.h"
#include "common/bytes.h"
#include "common/check_attempt.h"
#include "common/datagram.h"
#include "common/time.h"
#include "overlay/types.h"

namespace tocsin::overlay {

// The effects of a Node. No function of either interface may call the Node before it returns.

// Links, the host key and the timer.
class NetworkEnvironment {
 public:
  virtual ~NetworkEnvironment() = default;

  // Makes one attempt, which ends with Node::handle_connected or Node::handle_disconnected.
  virtual void connect_peer(HostIndex peer) = 0;
  // Closes the link or cancels the attempt, without a later Node::handle_disconnected.
  virtual void disconnect_peer(HostIndex peer) = 0;
  // Messages arrive in order, or the link closes.
  virtual void send_message(HostIndex peer, ByteView message) = 0;
  [[nodiscard]] virtual std::size_t get_queued_bytes(HostIndex peer) = 0;
  // True if TCP is still connecting, or has timed out since the peer's kernel last acknowledged
  // data. That is not authenticated, so it is no evidence for the lease.
  [[nodiscard]] virtual bool is_delivery_stalled(HostIndex peer) = 0;

  // Needs no link. `peer` is another host, and `payload` has 1..kMaxDatagramBytes bytes. It may be
  // lost, duplicated or reordered.
  virtual void send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) = 0;

  // Offers this host's roster by datagram, for a peer that no link reaches. It may lack this host's
  // key. A peer with an older roster fetches it.
  virtual void send_roster_offer(HostIndex /*peer*/) {}

  // `statement` starts with a domain separation prefix.
  [[nodiscard]] virtual Bytes sign_statement(ByteView statement) = 0;
  [[nodiscard]] virtual bool verify_statement(HostIndex signer, ByteView statement,
                                              ByteView signature) = 0;

  // At least 16 bytes that only this host and `peer` can compute. Absent if they share no key.
  [[nodiscard]] virtual std::optional<Bytes> compute_peer_mac(HostIndex /*peer*/,
                                                              ByteView /*message*/) {
    return std::nullopt;
  }

  // Requests Node::handle_timer at `deadline`, and cancels the previous request.
  virtual void set_timer(TimePoint deadline) = 0;
};

// The verifier, the store, the guard and the roster file.
class HostEnvironment {
 public:
  virtual ~HostEnvironment() = default;

  // Replays the alert in the sandbox. Must end with Node::handle_check_result. At most
  // Settings::max_concurrent_check_count checks of one service run at once, plus one retry.
  // The Node retries an inconclusive check with a greater attempt.index. Attempt 0 must have a
  // short time limit, and later ones longer limits, or forgeries that hang would occupy every slot.
  virtual void start_check(CheckId check_id, const AlertId& alert_id, const Alert& alert,
                           CheckAttempt attempt) = 0;
  // True while no replica of the service can start, so that every check is inconclusive.
  [[nodiscard]] virtual bool has_sandbox_failure(std::string_view /*service*/) { return false; }
  // True while the host checks its own alerts on a new build that nothing protects from them. A
  // closed service then stays closed. It must end within a bounded time.
  [[nodiscard]] virtual bool awaits_stored_alerts(std::string_view /*service*/) { return false; }
  // Evaluates the filters derived on the running build, including those that the operator disabled.
  [[nodiscard]] virtual Coverage get_coverage(const Alert& alert) = 0;
  // The peers' alerts that need no check, because equal replicas have refuted them before a
  // restart.
  [[nodiscard]] virtual std::vector<AlertId> list_refuted_alerts() { return {}; }
  // Returns the encoding of a verified alert, saved or not, or std::nullopt if it is unreadable.
  [[nodiscard]] virtual std::optional<Bytes> load_alert(const AlertId& alert_id) = 0;

  // The guard may serve until `deadline`. It replaces the previous value and may be earlier. After
  // a lapse it is renewed only once catch-up is complete and the resulting filters are enforced.
  virtual void set_lease_deadline(TimePoint deadline) = 0;
  // The services that the next deadlines do not apply to, because they are still catching up. It is
  // followed by set_lease_deadline, and is empty unless another service is open.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep the names.
  virtual void set_closed_services(std::vector<std::string> /*names*/) {}

  // The signed encoding of the current roster; valid until the Node's current call returns.
  [[nodiscard]] virtual ByteView get_roster_encoding() = 0;
  // Offers untrusted bytes from a peer that reports a newer roster. If they are acceptable, the
  // host installs them and then calls Node::set_membership.
  virtual void offer_roster(Bytes encoding) = 0;

  // Keeps the witnesses that last gave a quorum, or else the first ones, across a restart. The
  // encoding checks itself.
  virtual void save_committee(ByteView /*encoding*/) {}
  [[nodiscard]] virtual Bytes load_committee() { return {}; }

  // Offers untrusted bytes. Returns whether the host now has them as a directive. If that is new,
  // it then calls Node::set_directives.
  virtual bool offer_directive(ByteView /*encoding*/) { return false; }

  // Offers untrusted bytes. Returns whether they are an authorised test alert that is new to this
  // host. The Node then forwards it.
  virtual bool offer_test_alert(ByteView /*encoding*/) { return false; }

  // This host's answer to a fleet query. It omits details to stay within `max_bytes`. Bytes past
  // kMaxReportBytes are not sent.
  [[nodiscard]] virtual Bytes get_self_report(std::size_t /*max_bytes*/, ReportDetail /*detail*/) {
    return {};
  }
  // Whether the operator has exempted the queries of `host` from the WAN budget.
  [[nodiscard]] virtual bool is_authorised_querier(HostIndex /*host*/) { return false; }
};

inline constexpr std::size_t kMaxReportBytes = 4096;

}  // namespace tocsin::overlay
