// tocsin-screener: runs the guard's input in a long-lived replica.
#include "platform/child_process.h"
#include "screening/screener_launcher.h"
#include "screening/windows/run_screener.h"

int main() {
  using namespace tocsin;
  return run_screener({get_inherited_descriptor(kChannelDescriptor),
                       get_inherited_descriptor(kScreenerGuardDescriptor),
                       prepare_brokered_replicas});
}
