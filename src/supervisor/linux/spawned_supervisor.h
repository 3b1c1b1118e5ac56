#pragma once

#include <asio/io_context.hpp>
#include <memory>

#include "platform/child_process.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/settings.h"

namespace tocsin {

// Makes settings.private_paths canonical, and lists the symlinks to them in private_links.
[[nodiscard]] Result<> resolve_private_paths(SupervisorSettings& settings);

// The agent's handle on a child that runs a `command` service, and stops it when the channel
// closes. The child outlives this object, and a killed agent, for as long as the service needs to
// stop. The event loop keeps running meanwhile; destroying the io_context waits for the rest.
class SpawnedSupervisor {
 public:
  // `program` is beside the running executable. `settings` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<SpawnedSupervisor>> spawn(
      asio::io_context& io_context, std::string_view program, const SupervisorSettings& settings,
      std::map<int, int> extra_descriptors = {});
  SpawnedSupervisor(asio::io_context& io_context, const SupervisorSettings& settings,
                    ChildProcess process, std::unique_ptr<InstanceLock> lock,
                    FileDescriptor channel);
  SpawnedSupervisor(const SpawnedSupervisor&) = delete;
  SpawnedSupervisor& operator=(const SpawnedSupervisor&) = delete;
  ~SpawnedSupervisor();

  [[nodiscard]] int get_process_id() const { return process_.get_pid(); }
  [[nodiscard]] FileDescriptor take_channel() { return std::move(channel_); }

 private:
  asio::io_context& io_context_;
  const SupervisorSettings& settings_;
  ChildProcess process_;
  std::unique_ptr<InstanceLock> lock_;
  FileDescriptor channel_;
};

}  // namespace tocsin
