#pragma once

#include <memory>

#include "drill/plan.h"

namespace tocsin::drill {

// What the hosts of a drill need for the kernel path: a cgroup, into which this process moves, and
// a loader of their own, whose programs run for that cgroup only. The loader detaches everything
// and exits once the hosts and this object have ended, also if this process is killed.
class KernelEnvironment {
 public:
  // The error names what this user or this kernel lacks.
  [[nodiscard]] static Result<std::unique_ptr<KernelEnvironment>> create();
  KernelEnvironment() = default;
  KernelEnvironment(const KernelEnvironment&) = delete;
  KernelEnvironment& operator=(const KernelEnvironment&) = delete;
  // Waits for all children of this process.
  ~KernelEnvironment();

  [[nodiscard]] Path get_loader_socket() const { return directory_.get_path() / "loader.sock"; }
  // Has copies of the TLS libraries. The loader probes no other file.
  [[nodiscard]] const Path& get_library_directory() const { return libraries_.get_path(); }

 private:
  [[nodiscard]] Result<> enter_cgroup();
  void copy_tls_libraries() const;
  [[nodiscard]] Result<> start_loader();

  TemporaryDirectory directory_;
  TemporaryDirectory libraries_;
  Path cgroup_;
  FileDescriptor loader_connection_;  // Keeps the loader running while no host does.
};

// Selects the data path of the Linux hosts, and completes `plan` for it. The result is null for the
// proxy, which is the default where the kernel path is not available.
[[nodiscard]] Result<std::unique_ptr<KernelEnvironment>> prepare_data_path(DrillPlan& plan);

}  // namespace tocsin::drill
