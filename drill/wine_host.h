#pragma once

#include <nlohmann/json.hpp>

#include "drill/plan.h"

// The hosts of a drill that run the Windows agent. See drill/windows/.
namespace tocsin::drill {

// Marks options.windows_count honest hosts, spread evenly over the fleet.
[[nodiscard]] Result<> choose_windows_hosts(const DrillOptions& options,
                                            scenario::FleetLayout& layout);

// Replaces the toy's executable in the keys of a [[service]] table. Fails if it has no Windows
// build. With is_service, `windows_service` replaces the whole command.
[[nodiscard]] Result<std::string> select_windows_toy(std::string service_config, bool is_service);

// The command takes control requests on its standard input.
[[nodiscard]] std::vector<std::string> build_wine_command(const Path& config_path);
[[nodiscard]] Result<nlohmann::json> send_wine_request(int channel, const nlohmann::json& request);
// After the command has been killed, waits until its processes have released their ports and files.
void wait_for_wine_exit(int channel);

}  // namespace tocsin::drill
