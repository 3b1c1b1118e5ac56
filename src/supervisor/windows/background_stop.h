#pragma once

#include <memory>

#include "common/time.h"

namespace tocsin {

class ServiceRun;

// Asks the service to stop, and kills it after the timeout. The caller does not wait. The end of
// the program does. Only the thread of the event loop calls these.
void stop_in_background(std::shared_ptr<ServiceRun> run, Duration timeout);
[[nodiscard]] bool has_stopping_service();
void wait_for_stopping_services();

}  // namespace tocsin
