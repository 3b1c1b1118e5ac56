#pragma once

#include "cli/command.h"
#include "config/config.h"
#include "roster/roster.h"

// The commands of docs/enrolment.md and docs/policy.md.
namespace tocsin {

void add_join_command(CLI::App& program);
void add_token_commands(CLI::App& program);
// Also adds `fleet create`.
void add_issuer_commands(CLI::App& program);
void add_policy_commands(CLI::App& program);

// Takes an array of strings, and returns printable text.
[[nodiscard]] std::string join_names(const nlohmann::json& names);

// The roster that the host's agent uses, or else its newest file.
[[nodiscard]] Result<std::shared_ptr<const Roster>> load_current_roster(const Config& config);

// Enables and starts the agent that the package has installed, as this operating system does it.
[[nodiscard]] Result<> start_packaged_agent();
// Starts an agent that outlives this process, and returns its process ID.
[[nodiscard]] Result<int> start_detached_agent(const Path& config_path, const Path& log_path);

}  // namespace tocsin
