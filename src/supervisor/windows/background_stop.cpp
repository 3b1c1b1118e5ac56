#include "supervisor/windows/background_stop.h"

#include <future>
#include <list>

#include "supervisor/windows/service_run.h"

namespace tocsin {

namespace {

std::list<std::future<void>>& get_stops() {
  static std::list<std::future<void>> stops;
  stops.remove_if([](const auto& stop) {
    return stop.wait_for(Duration::zero()) == std::future_status::ready;
  });
  return stops;
}

}  // namespace

void stop_in_background(std::shared_ptr<ServiceRun> run, Duration timeout) {
  get_stops().push_back(std::async(std::launch::async, [run = std::move(run), timeout]() mutable {
    if (timeout > Duration::zero()) run->request_stop(timeout);
    run.reset();
  }));
}

bool has_stopping_service() { return !get_stops().empty(); }

void wait_for_stopping_services() { get_stops().clear(); }

}  // namespace tocsin
