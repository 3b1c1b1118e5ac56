#include "cli/command.h"

#include <nlohmann/json.hpp>

namespace tocsin {

void exit_if_error(const Result<>& result) {
  if (!result) {
    fmt::print(stderr, "tocsin: {}\n", result.error().message);
    throw CLI::RuntimeError(1);
  }
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

CLI::Option* add_config_option(CLI::App& parser, std::string& config_path) {
  config_path = get_default_config_path();
  return parser.add_option("-c,--config", config_path, "Configuration file")
      ->type_name("FILE")
      ->capture_default_str();
}

void add_json_flag(CLI::App& parser, bool& is_json) {
  parser.add_flag("--json", is_json, "Print the result as JSON");
}

void print_json(const nlohmann::json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace tocsin
