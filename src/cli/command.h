#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/result.h"

// What the command groups share. A command is an options struct, a function that takes it, and a
// call to add_command().
namespace tocsin {

// Prints a failed result to stderr and ends the command with exit status 1. For another status,
// throw CLI::RuntimeError(exit_status).
void exit_if_error(const Result<>& result);

template <typename Options>
struct Command {
  CLI::App& parser;
  Options& options;  // Lives as long as `parser`; bind the command's options to its members.
};

// Adds a subcommand that calls `action` after the whole command line has been parsed.
template <typename Options>
Command<Options> add_command(CLI::App& parent, const std::string& name,
                             const std::string& description, Result<> (*action)(const Options&)) {
  auto options = std::make_shared<Options>();
  CLI::App& parser = *parent.add_subcommand(name, description);
  parser.callback([options, action] { exit_if_error(action(*options)); });
  return {parser, *options};
}

// Adds a subcommand that only groups further subcommands.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

[[nodiscard]] std::string get_default_config_path();
// Adds -c/--config, which defaults to that.
CLI::Option* add_config_option(CLI::App& parser, std::string& config_path);
void add_json_flag(CLI::App& parser, bool& is_json);

// Writes one document to stdout. Invalid UTF-8 in strings becomes U+FFFD.
void print_json(const nlohmann::json& document);

}  // namespace tocsin
