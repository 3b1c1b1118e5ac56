#include "adoption/linux/adoption.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "adoption/allowed_networks.h"
#include "adoption/config_editing.h"
#include "adoption/linux/service_list.h"
#include "config/applied_policy.h"
#include "discovery/linux/service_names.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_client.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin {
namespace {

// The operator may be connected through the very service that changes. An interrupted change could
// leave a configuration that differs from the agent's.
void ignore_stop_signals() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGPIPE, SIGTERM})
    std::signal(signal_number, SIG_IGN);
}

// Serialises concurrent adoptions, each of which rewrites the whole file.
Result<FileDescriptor> lock_config(const Path& config_path) {
  const Path path = config_path.string() + ".lock";
  FileDescriptor lock(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (lock.is_valid() && flock(lock.get(), LOCK_EX) == 0) return lock;
  return make_system_error("cannot lock {}", path.native());
}

Result<> check_root(const std::string& unit_name) {
  if (get_effective_identity().user_id == 0) return {};
  return make_error("only root can adopt unit={}", escape_bytes(unit_name));
}

// A table may also name an alias of the unit, or its cgroup.
const ServiceConfig* find_unit_service(const Config& config, const loader_wire::Response& unit) {
  auto service = std::ranges::find(config.services, unit.unit(),
                                   [](const ServiceConfig& entry) { return entry.target.unit; });
  if (service == config.services.end() && !unit.cgroup_directory().empty()) {
    service = std::ranges::find_if(config.services, [&](const ServiceConfig& entry) {
      if (entry.target.unit.empty()) return entry.target.cgroup == unit.cgroup_directory();
      const auto other = check_unit(config.loader_socket, entry.target.unit);
      return other && other->unit() == unit.unit();
    });
  }
  return service == config.services.end() ? nullptr : &*service;
}

// A scope is named after its program, which only discovery knows.
std::string find_default_name(const Config& config, const std::string& unit_name) {
  const auto no_services = nlohmann::json::array();
  if (unit_name.ends_with(".scope")) {
    for (const auto& service : discover_services(config, no_services).value_or(no_services)) {
      if (service.at("unit") == unit_name) return service.at("name");
    }
  }
  return choose_service_name(unit_name, "", list_service_names(config));
}

std::string format_service_table(const AdoptionPlan& plan, const AdoptionChoices& choices,
                                 GuardMode mode) {
  std::string table = fmt::format("[[service]]\nname = {}\nunit = {}\nmode = \"{}\"\n",
                                  format_toml_value(plan.service_name),
                                  format_toml_value(plan.unit_name), to_string(mode));
  table += format_allow_setting(choices.allowed_networks);
  return table;
}

// Makes the agent and the loader follow the file, which no longer has the unit.
Result<> detach_removed_unit(const loader_wire::Response& unit, const AdoptionContext& context) {
  if (context.is_agent_running()) TOCSIN_RETURN_IF_ERROR(context.reload_agent());
  TOCSIN_ASSIGN_OR_RETURN(config, load_config_with_policy(context.config_path));
  if (find_unit_service(config, unit) != nullptr || !may_have_attachments(config.loader_socket))
    return {};
  loader_wire::Request request;
  request.set_action(loader_wire::Request::DETACH_UNIT);
  request.mutable_service()->set_unit(unit.unit());
  return call_loader(config.loader_socket, request).map([](const LoaderReply&) {});
}

// Fails if the unit would stay attached under `text`, or be attached again at once.
Result<> check_detachable(const std::string& text, const loader_wire::Response& unit,
                          const Path& config_path) {
  TOCSIN_ASSIGN_OR_RETURN(config, parse_config(text, config_path));
  if (find_unit_service(config, unit) != nullptr) {
    return make_error("{} has another table for unit={}; remove it", config_path.native(),
                      unit.unit());
  }
  const std::map<std::string, std::string> units = impose_saved_policy(config);
  if (units.empty()) return {};
  const Result<loader_wire::Response> current = check_unit(config.loader_socket, unit.unit());
  const bool is_pending =
      current && has_cgroup_processes(current->cgroup_directory()) &&
      std::ranges::any_of(units, [&](const auto& entry) {
        return entry.second == current->unit() && !get_service_config(config, entry.first);
      });
  if (!is_pending && find_unit_service(config, unit) == nullptr) return {};
  return make_error(
      "the fleet's policy adopts unit={}; change it, or set follow_policy = false in {}",
      unit.unit(), config_path.native());
}

}  // namespace

Result<AdoptionPlan> plan_adoption(const std::string& unit_name, const AdoptionChoices& choices,
                                   const Path& config_path) {
  TOCSIN_RETURN_IF_ERROR(check_root(unit_name));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config_with_policy(config_path));
  TOCSIN_ASSIGN_OR_RETURN(unit, check_unit(config.loader_socket, unit_name));
  AdoptionPlan plan{unit.unit(), choices.service_name};
  if (const ServiceConfig* service = find_unit_service(config, unit)) {
    if ((!plan.service_name.empty() && plan.service_name != service->name) ||
        choices.mode.value_or(service->guard.mode) != service->guard.mode) {
      return make_error(
          R"(unit={} is adopted with name="{}" and mode="{}"; edit its table in {}, or the policy)",
          plan.unit_name, service->name, to_string(service->guard.mode), config_path.native());
    }
    TOCSIN_RETURN_IF_ERROR(check_allow_setting(choices.allowed_networks, service->guard.allow));
    return AdoptionPlan{plan.unit_name, service->name};
  }
  if (!has_cgroup_processes(unit.cgroup_directory()) && !unit.is_activated()) {
    return make_error(
        "unit={} has no running process; start it, or name its instance (NAME@INSTANCE)",
        plan.unit_name);
  }
  if (plan.service_name.empty()) plan.service_name = find_default_name(config, plan.unit_name);
  plan.service_table =
      format_service_table(plan, choices, choices.mode.value_or(GuardMode::Observe));
  plan.may_be_idle = unit.is_activated();
  plan.observing_table = format_service_table(plan, choices, GuardMode::Observe);
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(config_path));
  TOCSIN_ASSIGN_OR_RETURN(
      new_config,
      parse_config(append_unit_table(text, plan.unit_name, plan.service_table), config.path));
  impose_saved_policy(new_config);
  const ServiceConfig* const service = find_unit_service(new_config, unit);
  if (service == nullptr || service->guard.mode == choices.mode.value_or(GuardMode::Observe))
    return plan;
  if (choices.mode) {
    return make_error(
        R"(the fleet's policy sets mode="{}" for service={}; change it, or omit --mode)",
        to_string(service->guard.mode), plan.service_name);
  }
  plan.policy_mode = service->guard.mode;
  return plan;
}

Result<> apply_adoption(const AdoptionPlan& plan, const AdoptionContext& context) {
  TOCSIN_ASSIGN_OR_RETURN(lock, lock_config(context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(context.config_path));
  // Nothing is written unless the agent answers, and accepts the rest of the file.
  TOCSIN_RETURN_IF_ERROR(context.reload_agent());
  if (plan.service_table.empty() || has_unit_table(text, plan.unit_name)) return {};
  ignore_stop_signals();
  const auto apply_table = [&](const std::string& table) {
    return write_config(context.config_path, append_unit_table(text, plan.unit_name, table))
        .and_then(context.reload_agent)
        .and_then([&] { return context.wait_until_attached(plan.service_name, plan.may_be_idle); });
  };
  // In enforce mode all input would wait until the observer has recorded the service's build.
  Result<> result = apply_table(plan.observing_table);
  if (result && plan.service_table != plan.observing_table)
    result = apply_table(plan.service_table);
  if (result) return {};
  const Result<> undone = write_config(context.config_path, text).and_then([&] {
    loader_wire::Response unit;
    unit.set_unit(plan.unit_name);
    return detach_removed_unit(unit, context);
  });
  return make_error(
      "{}; {}", result.error().message,
      undone ? "the adoption is undone" : "undoing it failed too: " + undone.error().message);
}

Result<std::string> undo_adoption(const std::string& unit_name, const AdoptionContext& context) {
  TOCSIN_RETURN_IF_ERROR(check_root(unit_name));
  TOCSIN_ASSIGN_OR_RETURN(lock, lock_config(context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(context.config_path));
  const Result<Config> config = parse_config(text, context.config_path);
  // The unit may have been deleted. Only an alias or a table with `cgroup` needs systemd.
  loader_wire::Response unit;
  std::string name = complete_unit_name(unit_name);
  unit.set_unit(name);
  if (config && (may_have_attachments(config->loader_socket) || !has_unit_table(text, name)))
    unit = check_unit(config->loader_socket, name).value_or(unit);
  if (!has_unit_table(text, name)) name = unit.unit();
  ignore_stop_signals();

  const ServiceConfig* const service = config ? find_unit_service(*config, unit) : nullptr;
  Result<std::string> new_text = text;
  if (service != nullptr || has_unit_table(text, name)) {
    new_text =
        remove_unit_table(text, name, service != nullptr ? service->name : "", context.config_path);
  }
  TOCSIN_RETURN_IF_ERROR(new_text);
  TOCSIN_RETURN_IF_ERROR(check_detachable(*new_text, unit, context.config_path));
  if (*new_text != text) TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, *new_text));
  const Result<> result = detach_removed_unit(unit, context);
  if (!result && *new_text != text) {
    TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, text));
    std::ignore = context.reload_agent();
  }
  return result.map([&] { return name; });
}

}  // namespace tocsin
