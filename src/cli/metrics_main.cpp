// `tocsin metrics` executes this program, so that the agent does not load an HTTP server.

#include "agent/control_client.h"
#include "cli/program.h"
#include "config/config.h"
#include "metrics/exporter.h"

namespace tocsin {
namespace {

// Below Prometheus's default scrape timeout, so that a hung agent is reported as down.
constexpr std::chrono::seconds kStatusTimeout{5};

struct MetricsOptions {
  std::string config_path;
};

StatusSource make_status_source(const Config& config) {
  return [socket_path = config.control_socket] {
    return send_control_request(socket_path, {{"command", "status"}, {"lists_listeners", true}},
                                kStatusTimeout);
  };
}

Result<> show_metrics(const MetricsOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  fmt::print("{}", format_metrics(make_status_source(config)));
  return {};
}

Result<> run_exporter(const MetricsOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  return serve_metrics(config.metrics_listen, make_status_source(config));
}

void add_metrics_commands(CLI::App& program) {
  CLI::App& group =
      add_command_group(program, "metrics", "Publish the agent's status to Prometheus");
  for (const auto& command :
       {add_command(group, "show", "Print the metrics once", show_metrics),
        add_command(group, "serve", "Serve the metrics over HTTP", run_exporter)}) {
    add_config_option(command.parser, command.options.config_path);
  }
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  std::vector<const char*> command{"tocsin", "metrics"};
  command.insert(command.end(), arguments + 1, arguments + argument_count);
  return tocsin::run_program(static_cast<int>(command.size()), command.data(),
                             tocsin::add_metrics_commands);
}
