#include "conversion/linux/conversion_plan.h"

#include <algorithm>

#include "config/config.h"
#include "conversion/linux/config_text.h"
#include "conversion/linux/systemctl.h"
#include "conversion/linux/unit_text.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// It gave the guard its routes and CAP_NET_RAW.
constexpr const char* kGuardDropInPath =
    "/etc/systemd/system/tocsin-guard.service.d/transparent.conf";

// Omits a link to a file with another name, which is an alias.
std::set<Path> list_files(const Path& directory) {
  std::set<Path> paths;
  std::error_code error;
  for (const auto& entry : filesystem::recursive_directory_iterator(directory, error)) {
    if (entry.is_regular_file(error) &&
        filesystem::canonical(entry, error).filename() == entry.path().filename()) {
      paths.insert(entry);
    }
  }
  return paths;
}

// Returns "" if the file belongs to no service.
std::string find_unit_name(const Path& relative_path) {
  const Path parent = relative_path.parent_path();
  if (parent.empty()) return relative_path.extension() == ".service" ? relative_path : "";
  const bool is_drop_in = relative_path.extension() == ".conf" && !parent.has_parent_path() &&
                          parent.native().ends_with(".service.d");
  return is_drop_in ? parent.stem() : "";
}

// The ExecStart= that the unit would have without the files that name the wrapper.
Result<std::string> find_own_command(const std::string& unit_name) {
  TOCSIN_ASSIGN_OR_RETURN(paths, list_property_values(unit_name, "FragmentPath,DropInPaths"));
  std::string text;
  for (const std::string& path : paths) {
    const std::string content = read_file(path).value_or("");
    if (!find_wrapper_call(content)) text += content + '\n';
  }
  return find_start_command(text);
}

Result<> add_unit_file(const Path& directory, const Path& path, ConversionPlan& plan,
                       std::map<std::string, std::string>& units_by_service) {
  const Path relative_path = path.lexically_relative(directory);
  const std::string unit_name = find_unit_name(relative_path);
  if (unit_name.empty() || plan.new_contents.contains(filesystem::canonical(path))) return {};
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(path));
  const std::optional<WrapperCall> call = find_wrapper_call(text);
  if (!call) return {};
  if (unit_name.ends_with("@.service"))
    return make_error("{} wraps a template; move it to each instance", path.native());
  if (call->command.find("{port}") != std::string::npos &&
      text.find("TOCSIN_LITERAL_COMMAND=") == std::string::npos) {
    return make_error("{}: replace {{port}} by the public port, and set service_port to it",
                      path.native());
  }
  if (const auto [entry, is_new] = units_by_service.emplace(call->service_name, unit_name);
      entry->second != unit_name) {
    return make_error("both {} and {} start service={}; keep one", entry->second, unit_name,
                      call->service_name);
  }
  const bool is_drop_in = relative_path.has_parent_path();
  TOCSIN_ASSIGN_OR_RETURN(own_command, find_own_command(unit_name));
  if (is_drop_in && call->command != own_command) {
    plan.notes.push_back(
        fmt::format("{} keeps its ExecStart=, which differs from the unit's", path.native()));
  }
  plan.new_contents[filesystem::canonical(path)] =
      remove_wrapper(text, is_drop_in, is_drop_in ? own_command : "");
  plan.unit_names.insert(unit_name);
  plan.wrapped_files.push_back({relative_path, std::move(text)});
  return {};
}

Result<> add_nginx_sites(const NginxListener& listener, ConversionPlan& plan) {
  const std::size_t file_count = plan.new_contents.size();
  for (const Path& path : list_files("/etc/nginx")) {
    TOCSIN_ASSIGN_OR_RETURN(text, read_file(path));
    if (std::string new_text = convert_nginx_site(text, listener); new_text != text)
      plan.new_contents[filesystem::canonical(path)] = std::move(new_text);
  }
  if (plan.new_contents.size() > file_count) return {};
  return make_error("no file in /etc/nginx has `listen {} proxy_protocol`",
                    to_string(listener.backend));
}

}  // namespace

Result<ConversionPlan> plan_conversion() {
  ConversionPlan plan;
  std::map<std::string, std::string> units_by_service;
  for (const Path directory :
       {"/etc/systemd/system", "/usr/local/lib/systemd/system", "/lib/systemd/system"}) {
    for (const Path& path : list_files(directory))
      TOCSIN_RETURN_IF_ERROR(add_unit_file(directory, path, plan, units_by_service));
  }
  const Path config_path = kDefaultConfigPath;
  if (units_by_service.empty() && !filesystem::exists(config_path)) return plan;
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(config_path));
  const Result<ConvertedConfig> converted = convert_config(text, units_by_service);
  if (!converted) return make_error("{}: {}", config_path.native(), converted.error().message);
  const Result<Config> config = parse_config(converted->text, config_path);
  if (!config && (converted->is_enrolled || !units_by_service.empty()))
    return make_error("the new version would refuse the file: {}", config.error().message);
  plan.needs_kernel_path =
      config && std::ranges::any_of(config->services, [](const ServiceConfig& service) {
        return service.guard.data_path == DataPath::Kernel;
      });
  if (converted->text != text)
    plan.new_contents[filesystem::canonical(config_path)] = converted->text;
  for (const NginxListener& listener : converted->nginx_listeners)
    TOCSIN_RETURN_IF_ERROR(add_nginx_sites(listener, plan));
  if (filesystem::exists(kGuardDropInPath)) plan.new_contents[kGuardDropInPath] = "";
  return plan;
}

}  // namespace tocsin
