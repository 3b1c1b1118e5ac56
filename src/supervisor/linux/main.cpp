// tocsin-supervisor runs one `command` service behind the proxy. The agent starts it, with a
// channel and an InstanceLock as descriptors.
#include <sys/stat.h>

#include "platform/child_process.h"
#include "platform/linux/process/process_control.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/linux/supervisor.h"

int main() {
  using tocsin::kChannelDescriptor;
  if (!S_ISSOCK(tocsin::read_file_metadata(kChannelDescriptor).mode)) {
    fmt::print(stderr, "tocsin-supervisor: this program is started by `tocsin agent`\n");
    return 1;
  }
  tocsin::set_close_on_exec(kChannelDescriptor);
  tocsin::set_close_on_exec(tocsin::kInstanceLockDescriptor);
  tocsin::run_supervisor(tocsin::FileDescriptor(kChannelDescriptor));
  return 0;
}
