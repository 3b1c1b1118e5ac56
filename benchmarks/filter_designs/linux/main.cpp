// filter_design none|seize|uprobe|mix PIN_DIRECTORY CGROUP FILE KIND:OFFSET...
// Applies one filter to a private copy of a module, prints a line of JSON, and runs until killed.
#include "benchmarks/filter_designs/linux/uprobe_checks.h"
#include "execution_filter/linux/code/function_code.h"
#include "observer/linux/attached_filters.h"
#include "platform/clock.h"
#include "process_hooks/linux/event_ring.h"
#include "process_hooks/linux/process_hooks.h"

namespace tocsin {
namespace {

Result<> run_design(const std::vector<std::string>& arguments) {
  const std::string& design = arguments.at(1);
  const ObserverOptions options{arguments.at(2), 1, arguments.at(3)};
  const Path file = arguments.at(4);
  TOCSIN_ASSIGN_OR_RETURN(hooks, ProcessHooks::load(options.pin_directory));
  TOCSIN_RETURN_IF_ERROR(hooks->attach_service(1, options.cgroup_directory));
  TOCSIN_ASSIGN_OR_RETURN(build, make_replica_spec({"/bin/true", "{port}", file}, Protocol::Tcp));
  const auto images = std::make_shared<BuildImages>(build);
  ExecutionFilterSet set;
  for (std::size_t index = 5; index < arguments.size(); ++index) {
    const std::uint64_t offset = std::stoull(arguments[index].substr(2));
    set.filters[BugId()].checks.push_back(
        {static_cast<CheckKind>(std::stoi(arguments[index])),
         {file.filename(), offset},
         hash_function_code(*images->find_module(file.filename()), offset)});
  }
  TimePoint start_time;
  const auto print_result = [&](std::size_t probe_count) {
    fmt::print("{{\"install_ms\": {:.2f}, \"probe_count\": {}}}\n",
               std::chrono::duration<double, std::milli>(get_current_time() - start_time).count(),
               probe_count);
    std::fflush(stdout);
  };
  TOCSIN_ASSIGN_OR_RETURN(filters, AttachedFilters::create(options, [&](const ServiceEvent& event) {
                            if (std::holds_alternative<FilterReport>(event)) print_result(0);
                          }));
  TOCSIN_ASSIGN_OR_RETURN(ring, EventRing::create(options.pin_directory, 1, [&](const auto& event) {
                            filters->handle_event(event);
                          }));
  filters->set_build(build);
  start_time = get_current_time();
  if (design == "uprobe" || design == "mix") {
    TOCSIN_ASSIGN_OR_RETURN(
        count, attach_uprobe_checks(options.pin_directory, file, plan_filters(set, images, {}),
                                    design == "mix"));
    print_result(count);
  } else {
    filters->set_filters({1, design == "seize" ? set : ExecutionFilterSet()});
  }
  while (true) {
    ring->consume_events();
    filters->process_events();
    std::array entries = {pollfd{ring->get_descriptor(), POLLIN, 0},
                          pollfd{filters->get_descriptor(), POLLIN, 0}};
    poll_descriptors(entries, filters->get_poll_timeout());
  }
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  fmt::print(stderr, "{}\n",
             tocsin::run_design({arguments, arguments + argument_count}).error().message);
  return 1;
}
