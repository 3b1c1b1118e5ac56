#include "adoption/linux/wrapped_unit.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "adoption/linux/config_editing.h"
#include "common/text.h"
#include "config/file_checks.h"
#include "platform/child_process.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

Path get_drop_in_path(const std::string& unit_name) {
  return Path("/etc/systemd/system") / (unit_name + ".d") / "tocsin.conf";
}

// Returns the command's output, or an error that quotes it.
Result<std::string> run_systemctl(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "systemctl");
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(errors, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(process,
                          ChildProcess::spawn({arguments, {{1, output.get()}, {2, errors.get()}}}));
  if (process.wait_for_exit() == 0) return read_open_file(output.get());
  return make_error("`{}` failed: {}", fmt::join(arguments, " "),
                    fmt::join(split_words(read_open_file(errors.get()).value_or(""), "\n"), " "));
}

std::vector<std::string> parse_unit_names(const std::string& text) {
  std::vector<std::string> names = split_words(text, " \n");
  for (std::string& name : names) {
    // A name with an escape sequence is quoted, and its backslashes are doubled.
    std::erase(name, '"');
    for (std::size_t offset = 0; (offset = name.find("\\\\", offset)) != std::string::npos;)
      name.erase(offset++, 1);
  }
  return names;
}

// Lists the active units that stop when this one does, directly or through others.
Result<std::vector<std::string>> list_dependent_units(const std::string& unit_name) {
  std::vector<std::string> names = {unit_name};
  for (std::size_t index = 0; index < names.size(); ++index) {
    TOCSIN_ASSIGN_OR_RETURN(
        output,
        run_systemctl({"show", "--value",
                       "--property=RequiredBy,RequisiteOf,BoundBy,ConsistsOf,PropagatesStopTo",
                       "--", names[index]}));
    for (std::string& name : parse_unit_names(output)) {
      if (name.starts_with("tocsin-stop-record@")) continue;  // The drop-in file starts it.
      if (std::ranges::count(names, name) == 0 && run_systemctl({"is-active", "--", name}))
        names.push_back(std::move(name));
    }
  }
  names.erase(names.begin());
  return names;
}

Result<> start_units(std::vector<std::string> unit_names) {
  if (unit_names.empty()) return {};
  unit_names.insert(unit_names.begin(), {"start", "--"});
  TOCSIN_RETURN_IF_ERROR(run_systemctl(std::move(unit_names)));
  return {};
}

// As in a session of the unit's SSH server. The caller would then not outlive the unit's stop.
bool is_supervised_by_unit(const std::string& unit_name) {
  const int tracer_id = read_status_number(getpid(), "TracerPid");
  const int main_id =
      std::atoi(run_systemctl({"show", "--property=MainPID", "--value", "--", unit_name})
                    .value_or("")
                    .c_str());
  return tracer_id != 0 &&
         (main_id == tracer_id || main_id == read_status_number(tracer_id, "PPid"));
}

Result<> remove_settings(const std::string& unit_name, const AdoptionContext& context,
                         ByteView config_text, ByteView original_config_text) {
  TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, config_text));
  // While the guard holds the ports, the service could not start without it.
  if (Result<> reloaded = context.reload_agent(); !reloaded) {
    TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, original_config_text));
    return reloaded;
  }
  std::error_code ignored_error;  // The directory stays if it has other files.
  filesystem::remove(get_drop_in_path(unit_name), ignored_error);
  filesystem::remove(get_drop_in_path(unit_name).parent_path(), ignored_error);
  TOCSIN_RETURN_IF_ERROR(run_systemctl({"daemon-reload"}));
  return {};
}

// Returns "" if the drop-in file names no service.
std::string read_service_name(const std::string& unit_name) {
  const std::vector<std::string> words =
      split_words(read_file(get_drop_in_path(unit_name)).value_or(""), " \\\n");
  const auto option = std::ranges::find(words, "--service");
  return words.end() - option > 1 ? option[1] : "";
}

}  // namespace

bool is_wrapped_unit(const std::string& unit_name) { return !read_service_name(unit_name).empty(); }

Result<> unwrap_unit(const std::string& unit_name, const AdoptionContext& context) {
  TOCSIN_ASSIGN_OR_RETURN(original_text, read_file(context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(text,
                          remove_unit_table(original_text, unit_name, read_service_name(unit_name),
                                            context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(remainder, parse_config(text, context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(dependent_units, list_dependent_units(unit_name));
  // If the agent is away or may refuse the change, nothing stops before it has accepted that.
  bool is_acceptable = context.reload_agent().has_value();
  if (!is_acceptable && check_config_files(remainder)) {  // The error may be in the removed table.
    TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, text));
    is_acceptable = context.is_agent_running();
  }
  const bool stops_first = is_acceptable && !is_supervised_by_unit(unit_name);
  // ExecStop= may need the guard's listener to reach the service. The stop fails for a deleted
  // unit.
  if (stops_first) std::ignore = run_systemctl({"stop", "--", unit_name});
  Result<> removed = remove_settings(unit_name, context, text, original_text);
  if (!removed && !stops_first) return removed;
  Result<> started = restart_unit(unit_name).and_then([&] { return start_units(dependent_units); });
  return removed ? started : removed;
}

std::string find_supervised_unit(int process_id) {
  const Bytes groups = read_file(fmt::format("/proc/{}/cgroup", process_id)).value_or("");
  const int tracer_id = read_status_number(process_id, "TracerPid");
  for (const std::string& name : split_words(groups, "/\n")) {
    if (tracer_id == 0 || !name.ends_with(".service")) continue;
    const int main_id = std::atoi(
        run_systemctl({"show", "--property=MainPID", "--value", "--", name}).value_or("").c_str());
    if (main_id == tracer_id || main_id == process_id) return name;
    // The supervisor's parent may be its MainProcessProxy, or a start script.
    if (main_id == read_status_number(tracer_id, "PPid") &&
        read_status_field(main_id, "Name") == "tocsin-supervis") {
      return name;
    }
  }
  return "";
}

Result<> restart_unit(const std::string& unit_name) {
  std::ignore = run_systemctl({"reset-failed", "--", unit_name});
  TOCSIN_RETURN_IF_ERROR(run_systemctl({"restart", "--", unit_name}));
  return {};
}

}  // namespace tocsin
