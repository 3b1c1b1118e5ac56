#include "drill/kernel_environment.h"

#include <dlfcn.h>
#include <openssl/ssl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "drill/progress.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_client.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"
#include "tls_hooks/linux/probe_directory.h"

namespace tocsin::drill {
namespace {

constexpr std::string_view kCgroupPrefix = "tocsin-drill-";

// A drill that is killed leaves its empty cgroup. A younger one may be about to be entered.
void remove_stale_cgroups(const Path& parent) {
  const auto limit = std::filesystem::file_time_type::clock::now() - std::chrono::minutes(1);
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(parent, error)) {
    if (entry.path().filename().native().starts_with(kCgroupPrefix) &&
        entry.last_write_time(error) < limit) {
      rmdir(entry.path().c_str());
    }
  }
}

}  // namespace

Result<> KernelEnvironment::enter_cgroup() {
  TOCSIN_ASSIGN_OR_RETURN(parent, find_own_cgroup());
  remove_stale_cgroups(parent);
  const Path cgroup =
      parent / (std::string(kCgroupPrefix) + directory_.get_path().filename().string());
  if (mkdir(cgroup.c_str(), 0755) != 0)
    return make_system_error("cannot create cgroup={}", cgroup.native());
  cgroup_ = cgroup;
  return write_file(cgroup_ / "cgroup.procs", "0");
}

// A toy whose library is missing here cannot detect, and its status says so.
void KernelEnvironment::copy_tls_libraries() const {
  Dl_info own_library{};
  if (dladdr(reinterpret_cast<const void*>(&SSL_new), &own_library) == 0) return;
  const Path system_directory = Path(own_library.dli_fname).parent_path();
  std::error_code error;
  for (const char* name : {"libssl.so.3", "libgnutls.so.30"})
    std::filesystem::copy_file(system_directory / name, get_library_directory() / name, error);
}

Result<> KernelEnvironment::start_loader() {
  copy_tls_libraries();
  setenv(kProbeDirectoryVariable, get_library_directory().c_str(), 1);
  TOCSIN_RETURN_IF_ERROR(start_background_loader(get_loader_socket(), {"--cgroup-root", cgroup_}));
  TOCSIN_ASSIGN_OR_RETURN(connection, connect_local_socket(get_loader_socket()));
  loader_connection_ = std::move(connection);
  loader_wire::Request request;
  request.set_action(loader_wire::Request::CHECK);
  request.mutable_service()->set_is_launched(true);
  TOCSIN_RETURN_IF_ERROR(call_loader(get_loader_socket(), request));
  return {};
}

Result<std::unique_ptr<KernelEnvironment>> KernelEnvironment::create() {
  if (geteuid() != 0) return make_error("it needs root");
  auto environment = std::make_unique<KernelEnvironment>();
  TOCSIN_RETURN_IF_ERROR(environment->enter_cgroup());
  TOCSIN_RETURN_IF_ERROR(environment->start_loader());
  return environment;
}

KernelEnvironment::~KernelEnvironment() {
  loader_connection_.reset();
  wait_for_all_children();
  if (cgroup_.empty()) return;
  std::ignore = write_file(cgroup_.parent_path() / "cgroup.procs", "0");
  // The loader knows nothing of a cgroup whose agent was killed before it could attach.
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(cgroup_, error))
    rmdir(entry.path().c_str());
  rmdir(cgroup_.c_str());
}

Result<std::unique_ptr<KernelEnvironment>> prepare_data_path(DrillPlan& plan) {
  const std::string& requested = plan.options.data_path;
  // All machines of a drill must make the same choice.
  if (requested == "proxy" || (requested.empty() && plan.is_multi_machine())) return nullptr;
  Result<std::unique_ptr<KernelEnvironment>> environment = KernelEnvironment::create();
  if (environment) {
    plan.select_kernel_path((*environment)->get_loader_socket());
    plan.library_directory = (*environment)->get_library_directory();
    return environment;
  }
  if (!requested.empty()) return make_error("--data-path=kernel: {}", environment.error().message);
  print_progress_message("Using the proxy instead of the kernel path: " +
                         environment.error().message);
  return nullptr;
}

}  // namespace tocsin::drill
