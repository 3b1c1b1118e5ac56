// `tocsin console` executes this program, so that the agent does not load an HTTP server.

#include "agent/listening_ports.h"
#include "cli/program.h"
#include "config/config.h"
#include "console/console_server.h"

namespace tocsin {
namespace {

struct ConsoleOptions {
  std::string config_path;
  std::string listen = to_string(Endpoint{"127.0.0.1", kDefaultConsolePort});
  std::string interval = "10s";
  std::string timeout = "1m";
};

template <typename Value>
Result<Value> name_option(const char* name, Result<Value> result) {
  if (!result) return make_error("{}: {}", name, result.error().message);
  return result;
}

Result<> run_console(const ConsoleOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(endpoint, name_option("--listen", parse_endpoint(options.listen)));
  TOCSIN_ASSIGN_OR_RETURN(interval, name_option("--interval", parse_duration(options.interval)));
  TOCSIN_ASSIGN_OR_RETURN(timeout, name_option("--timeout", parse_duration(options.timeout)));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  console::FleetPoller poller(config.control_socket, interval, timeout);
  return console::serve_console(endpoint, poller);
}

void add_console_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "console", "Show the fleet in a browser", run_console);
  add_config_option(parser, options.config_path);
  parser.add_option("--listen", options.listen, "The page's address; it has no login")
      ->capture_default_str();
  parser.add_option("--interval", options.interval, "The pause between queries of the fleet")
      ->capture_default_str();
  parser.add_option("--timeout", options.timeout, "Limit on each query")->capture_default_str();
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  std::vector<const char*> command{"tocsin", "console"};
  command.insert(command.end(), arguments + 1, arguments + argument_count);
  return tocsin::run_program(static_cast<int>(command.size()), command.data(),
                             tocsin::add_console_command);
}
