#include "sandbox/windows/broker/broker.h"

#include "platform/local_socket.h"
#include "platform/windows/process/spawn_process.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/broker/container_resources.h"
#include "sandbox/windows/broker/worker_token.h"
#include "sandbox/windows/confinement/staging_slot.h"
// This needs <windows.h>.
#include <userenv.h>

namespace tocsin {
namespace {

constexpr int kBrokerDescriptor = 9;
constexpr DWORD kExitTimeoutMs = 5000;

Result<SpawnedProcess> spawn_worker(const WorkerToken& token, std::map<int, int> descriptors,
                                    FileDescriptor broker_channel) {
  descriptors[kBrokerDescriptor] = broker_channel.get();
  void* block = nullptr;
  if (!CreateEnvironmentBlock(&block, to_handle(token.token), /*bInherit=*/FALSE))
    return make_win32_error("cannot create the worker's environment");
  const Path program = get_program_path();
  LaunchOptions launch{.environment = split_environment_block(static_cast<wchar_t*>(block)),
                       .working_directory = program.parent_path().string(),
                       .token = to_handle(token.token)};
  DestroyEnvironmentBlock(block);
  if (token.is_new_logon) launch.desktop = "";  // Windows selects the logon's window station.
  return spawn_process({{program.string()}, std::move(descriptors)}, std::move(launch));
}

}  // namespace

Result<int> run_broker(BrokerOptions options) {
  TOCSIN_ASSIGN_OR_RETURN(token, create_worker_token());
  // The directory is empty now, and the broker never opens what the worker puts there. The entry
  // for the owner withholds WRITE_DAC from other programs of the worker's user.
  TOCSIN_ASSIGN_OR_RETURN(slot, StagingSlot::acquire(options.staging_directory));
  TOCSIN_RETURN_IF_ERROR(set_tree_security(
      slot.get_work_directory(),
      fmt::format("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;{})(A;OICI;RC;;;{})"
                  "S:(ML;OICI;NRNW;;;ME)",
                  token.account_sid, kOwnerRightsSid)));
  TOCSIN_ASSIGN_OR_RETURN(channels, create_socket_pair());
  BrokerServer server(channels.first.get(),
                      std::bind_front(create_container_resources, token.account_sid));
  TOCSIN_ASSIGN_OR_RETURN(
      worker, spawn_worker(token, std::move(options.descriptors), std::move(channels.second)));
  const Result<> status =
      server.serve_worker({token.account_sid, absolute(slot.get_work_directory()).string(),
                           std::move(options.secret_paths), std::move(options.payload)});

  // The job includes the replicas, which must end before the server's filters do.
  const HANDLE process = to_handle(worker.launched.process);
  if (status) WaitForSingleObject(process, kExitTimeoutMs);
  TerminateJobObject(to_handle(worker.launched.job), ERROR_PROCESS_ABORTED);
  WaitForSingleObject(process, kExitTimeoutMs);
  if (!status) return make_error("the broker refused a request: {}", status.error().message);
  DWORD exit_code = 0;
  GetExitCodeProcess(process, &exit_code);
  return static_cast<int>(exit_code);
}

int get_broker_channel() { return get_inherited_descriptor(kBrokerDescriptor); }

}  // namespace tocsin
