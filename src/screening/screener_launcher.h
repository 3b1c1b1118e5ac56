#pragma once

#include <list>
#include <memory>
#include <string>

#include "platform/file_descriptor.h"
#include "sandbox/opaque_replica_spec.h"
#include "screening/screening.pb.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

// The descriptor on which tocsin-screener finds its channel to the guard.
inline constexpr int kScreenerGuardDescriptor = 4;

// Whether this operating system's screener accepts Setup::is_standby, and reads an Allowance.
[[nodiscard]] bool supports_standby_screener();

// Starts and owns the tocsin-screener processes of one service. A screener exits when the guard
// closes its channel, and destruction kills them all. It starts once the host's ReplicaBudget has
// memory for it, and yields that memory to other work when the budget asks. Not thread-safe.
class ScreenerLauncher {
 public:
  // Bounds what a faulty guard can start.
  static constexpr std::size_t kMaxScreenerCount = 16;

  ScreenerLauncher(asio::io_context& io_context, std::string service);
  ScreenerLauncher(const ScreenerLauncher&) = delete;
  ScreenerLauncher& operator=(const ScreenerLauncher&) = delete;
  ~ScreenerLauncher();

  // Returns the guard's end of the new screener's channel.
  [[nodiscard]] Result<FileDescriptor> start_screener(const OpaqueReplicaSpec& spec,
                                                      const screening_wire::Setup& setup);
  // Replaces the standby screener: one that is confined and has a replica before there is a filter.
  // That takes most of a start's CPU time away from the first alert.
  void start_standby(const OpaqueReplicaSpec& spec);
  void discard_standby();
  // Like start_screener, with the standby's spec. The result is invalid if there is no standby.
  [[nodiscard]] FileDescriptor activate_standby(const screening_wire::Setup& setup);
  // Call it when the guard is told to close the channels of all screeners.
  void retire_screeners();
  // Why a screener last failed; empty if none has. Printable ASCII.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  struct Process;

  using ProcessList = std::list<std::shared_ptr<Process>>;

  [[nodiscard]] Result<FileDescriptor> request_process(const OpaqueReplicaSpec& spec,
                                                       const screening_wire::Setup& setup);
  void handle_reservation_change(ProcessList::iterator entry);
  [[nodiscard]] Result<> spawn_process(ProcessList::iterator entry);

  asio::io_context& io_context_;
  std::string service_;
  ProcessList processes_;
  std::string last_error_;
};

}  // namespace tocsin
