#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <fstream>

#include "cli/command_groups.h"
#include "config/config.h"
#include "config/local_fleet.h"
#include "platform/child_process.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// The time between SIGTERM and SIGKILL.
constexpr std::chrono::seconds kShutdownTimeout{10};
constexpr std::chrono::milliseconds kExitPollInterval{200};

struct UpOptions {
  std::string directory;
};

// ChildProcess ensures that no agent outlives this command, even after SIGKILL.
struct AgentProcess {
  ChildProcess process;
  Path log_path;
};

Result<AgentProcess> start_agent(const Path& config_path) {
  const Path log_path = config_path.parent_path() / "agent.log";
  TOCSIN_ASSIGN_OR_RETURN(log_file, open_for_append(log_path, 0600));
  TOCSIN_ASSIGN_OR_RETURN(
      process, ChildProcess::spawn({.arguments = {get_sibling_path("tocsin").string(), "agent",
                                                  "-c", config_path.string()},
                                    .descriptors = {{1, log_file.get()}, {2, log_file.get()}}}));
  return AgentProcess{std::move(process), log_path};
}

std::string read_last_line(const Path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

// Removes and reports the agents that have exited. Returns how many of them failed.
std::size_t reap_agents(std::vector<AgentProcess>& agents) {
  std::size_t failure_count = 0;
  std::erase_if(agents, [&](AgentProcess& agent) {
    const std::optional<int> exit_status = agent.process.wait_for_exit(Duration::zero());
    if (exit_status) {
      failure_count += *exit_status != 0 ? 1 : 0;
      fmt::print(stderr, "tocsin: an agent ended with exit_status={}; last line of {}: {}\n",
                 *exit_status, agent.log_path.string(),
                 escape_bytes(read_last_line(agent.log_path), 1024));
    }
    return exit_status.has_value();
  });
  return failure_count;
}

void stop_agents(std::vector<AgentProcess>& agents) {
  for (const AgentProcess& agent : agents) {
    agent.process.send_signal(SIGTERM);
  }
  const TimePoint deadline = get_current_time() + kShutdownTimeout;
  for (AgentProcess& agent : agents) {
    if (!agent.process.wait_for_exit(std::max(deadline - get_current_time(), Duration::zero()))) {
      agent.process.send_signal(kKillSignal);
    }
  }
}

Result<> run_fleet(const UpOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config_paths, list_host_config_paths(options.directory));
  for (const Path& config_path : config_paths) {
    TOCSIN_RETURN_IF_ERROR(load_config(config_path));
  }
  raise_descriptor_limit();
  asio::io_context io_context;
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  std::vector<AgentProcess> agents;
  for (const Path& config_path : config_paths) {
    TOCSIN_ASSIGN_OR_RETURN(agent, start_agent(config_path));
    agents.push_back(std::move(agent));
  }
  fmt::print("Started {} agents, with logs in {}/host-I/agent.log. Ctrl-C stops them.\n",
             agents.size(), options.directory);
  std::fflush(stdout);

  // An agent that ends is not restarted, so that a user can stop one and start it by hand.
  std::size_t failure_count = 0;
  signals.async_wait([](const std::error_code& /*error*/, int /*signal_number*/) {});
  while (!agents.empty()) {
    if (io_context.run_for(kExitPollInterval) > 0) {
      stop_agents(agents);
      return {};
    }
    failure_count += reap_agents(agents);
  }
  if (failure_count > 0) {
    return make_error("every agent has ended; failure_count={}", failure_count);
  }
  return {};
}

}  // namespace

void add_up_command(CLI::App& program) {
  auto [parser, options] = add_command(
      program, "up",
      "Start every agent in a directory that `init` created, each as its own process", run_fleet);
  parser.add_option("DIR", options.directory, "Fleet directory")->required();
}

}  // namespace tocsin
