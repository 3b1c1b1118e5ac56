// tocsin-worker: runs the agent's sandbox jobs for one build of one service.
#include "platform/child_process.h"
#include "worker/windows/run_worker.h"

int main() {
  using namespace tocsin;
  return run_worker({.agent_channel = get_inherited_descriptor(kChannelDescriptor),
                     .prepare_replicas = prepare_brokered_replicas});
}
