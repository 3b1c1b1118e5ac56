// tocsin-supervisor                    Spawned by the agent, with its channel and lock as
// descriptors. tocsin-supervisor SOCKET COMMAND...  Executed by `tocsin exec`.
// tocsin-supervisor --flush-signals    The last ExecStop= of a unit.

#include <sys/stat.h>

#include "platform/child_process.h"
#include "platform/linux/process/process_control.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/linux/service_manager.h"
#include "supervisor/linux/signal_barrier.h"
#include "supervisor/linux/supervisor.h"

namespace tocsin {
namespace {

Result<int> run_main(const std::vector<std::string>& arguments) {
  if (arguments.empty() && S_ISSOCK(read_file_metadata(kChannelDescriptor).mode)) {
    set_close_on_exec(kChannelDescriptor);
    set_close_on_exec(kInstanceLockDescriptor);
    return run_supervisor(AgentLink(FileDescriptor(kChannelDescriptor)), {});
  }
  if (arguments.size() == 1 && arguments[0] == "--flush-signals") {
    wait_for_forwarded_signals();
    return 0;
  }
  if (arguments.size() < 2)
    return make_error("this program is started by `tocsin agent` or `tocsin exec`");
  return run_supervisor(AgentLink(Path(arguments[0])), {arguments.begin() + 1, arguments.end()});
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const tocsin::Result<int> exit_status =
      tocsin::run_main({arguments + 1, arguments + argument_count});
  if (!exit_status) tocsin::print_diagnostic("tocsin-supervisor: " + exit_status.error().message);
  return exit_status.value_or(1);
}
