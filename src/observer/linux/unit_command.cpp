#include "observer/linux/unit_command.h"

#include <grp.h>
#include <pwd.h>
#include <systemd/sd-bus.h>

#include <algorithm>
#include <memory>

#include "common/template_unit.h"
#include "platform/files.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kCallTimeoutUs = 2'000'000;
constexpr const char* kUnitInterface = "org.freedesktop.systemd1.Unit";
constexpr std::string_view kWhitespace = " \t\r\n";

using Bus = std::unique_ptr<sd_bus, decltype(&sd_bus_close_unref)>;
using Message = std::unique_ptr<sd_bus_message, decltype(&sd_bus_message_unref)>;

// The manager's private socket works without a bus daemon, as early in the boot.
Bus connect_to_manager() {
  sd_bus* bus = nullptr;
  if (sd_bus_new(&bus) < 0 || sd_bus_set_address(bus, "unix:path=/run/systemd/private") < 0 ||
      sd_bus_set_method_call_timeout(bus, kCallTimeoutUs) < 0 || sd_bus_start(bus) < 0) {
    bus = sd_bus_unref(bus);
  }
  return {bus, &sd_bus_close_unref};
}

// The result is null after an error, and every read of it then fails.
Message read_property(const Bus& bus, const std::string& unit, const char* name, const char* type,
                      const char* interface = "org.freedesktop.systemd1.Service") {
  char* path = nullptr;
  sd_bus_message* reply = nullptr;
  if (sd_bus_path_encode("/org/freedesktop/systemd1/unit", unit.c_str(), &path) >= 0) {
    sd_bus_get_property(bus.get(), "org.freedesktop.systemd1", path, interface, name, nullptr,
                        &reply, type);
  }
  std::free(path);  // NOLINT(cppcoreguidelines-no-malloc)
  return {reply, &sd_bus_message_unref};
}

std::string read_string(const Message& message) {
  const char* text = "";
  sd_bus_message_read(message.get(), "s", &text);
  return text;
}

std::vector<std::string> read_strings(const Message& message) {
  std::vector<std::string> strings;
  if (sd_bus_message_enter_container(message.get(), 'a', "s") <= 0) return strings;
  for (const char* text = nullptr; sd_bus_message_read(message.get(), "s", &text) > 0;)
    strings.emplace_back(text);
  sd_bus_message_exit_container(message.get());
  return strings;
}

// Removes text up to the first unquoted separator, and returns it without quotes and escapes.
std::string take_quoted_text(std::string_view& text, std::string_view separators) {
  std::string value;
  std::size_t significant_length = 0;
  char quote = 0;
  for (; !text.empty() && (quote != 0 || separators.find(text[0]) == std::string_view::npos);
       text.remove_prefix(1)) {
    if (text[0] == '\\' && quote != '\'' && text.size() > 1) {
      text.remove_prefix(1);
      if (text[0] != '\n') value += text[0];
    } else if (text[0] == quote || (quote == 0 && (text[0] == '"' || text[0] == '\''))) {
      quote = quote == 0 ? text[0] : '\0';
    } else if (value += text[0]; quote == 0 && kWhitespace.find(text[0]) != std::string::npos) {
      continue;
    }
    significant_length = value.size();
  }
  return value.substr(0, significant_length);
}

void skip_characters(std::string_view& text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
}

std::string_view find_variable(const std::vector<std::string>& environment,
                               const std::string& name) {
  for (const std::string_view entry : environment) {
    if (entry.starts_with(name + "=")) return entry.substr(name.size() + 1);
  }
  return {};
}

}  // namespace

std::vector<std::string> parse_environment_file(std::string_view text) {
  std::vector<std::string> assignments;
  for (skip_characters(text, kWhitespace); !text.empty(); skip_characters(text, kWhitespace)) {
    const std::string_view line = text.substr(0, text.find('\n'));
    if (line[0] == '#' || line[0] == ';' || line.find('=') == std::string_view::npos) {
      text.remove_prefix(line.size());
      continue;
    }
    const std::string name(line.substr(0, line.find_first_of("= \t")));
    text.remove_prefix(line.find('=') + 1);
    skip_characters(text, " \t");
    assignments.push_back(name + "=" + take_quoted_text(text, "\n"));
  }
  return assignments;
}

std::vector<std::string> substitute_variables(const std::vector<std::string>& arguments,
                                              const std::vector<std::string>& environment) {
  std::vector<std::string> results;
  for (const std::string& argument : arguments) {
    if (argument.size() > 1 && argument[0] == '$' && argument[1] != '{' && argument[1] != '$') {
      std::string_view value = find_variable(environment, argument.substr(1));
      for (skip_characters(value, kWhitespace); !value.empty(); skip_characters(value, kWhitespace))
        results.push_back(take_quoted_text(value, kWhitespace));
      continue;
    }
    std::string& result = results.emplace_back();
    for (std::size_t index = 0; index < argument.size(); ++index) {
      const std::size_t end = argument.find('}', index);
      if (argument.compare(index, 2, "${") == 0 && end != std::string::npos) {
        result += find_variable(environment, argument.substr(index + 2, end - index - 2));
        index = end;
      } else {
        result += argument[index];
        if (argument.compare(index, 2, "$$") == 0) ++index;
      }
    }
  }
  return results;
}

Result<UnitCommand> read_unit_command(const std::string& unit) {
  const Bus bus = connect_to_manager();
  if (!bus) return make_error("cannot connect to systemd");
  UnitCommand command;
  const Message commands = read_property(bus, unit, "ExecStart", "a(sasbttttuii)");
  sd_bus_message_enter_container(commands.get(), 'a', "(sasbttttuii)");
  while (sd_bus_message_enter_container(commands.get(), 'r', "sasbttttuii") > 0) {
    command.program = read_string(commands);
    command.arguments = read_strings(commands);
    sd_bus_message_skip(commands.get(), "bttttuii");
    sd_bus_message_exit_container(commands.get());
  }
  command.environment = read_strings(read_property(bus, unit, "Environment", "as"));
  const Message files = read_property(bus, unit, "EnvironmentFiles", "a(sb)");
  sd_bus_message_enter_container(files.get(), 'a', "(sb)");
  const char* path = nullptr;
  for (int is_optional = 0; sd_bus_message_read(files.get(), "(sb)", &path, &is_optional) > 0;) {
    for (const std::string& assignment : parse_environment_file(read_file(path).value_or("")))
      set_variable(command.environment, assignment);
  }
  command.arguments = substitute_variables(command.arguments, command.environment);
  if (command.arguments.empty()) return make_error("unit={} has no ExecStart=", unit);
  // A leading "!" marks a directory that may be missing.
  const std::string directory = read_string(read_property(bus, unit, "WorkingDirectory", "s"));
  command.working_directory =
      directory.find('/') == std::string::npos ? "/" : directory.substr(directory.find('/'));
  return command;
}

Result<ActivatedUnit> read_activated_unit(const std::string& name) {
  const Bus bus = connect_to_manager();
  if (!bus) return make_error("cannot connect to systemd");
  const bool is_template = is_template_unit(name);
  std::vector<std::string> triggers =
      is_template ? std::vector{get_template_prefix(name) + ".socket"}
                  : read_strings(read_property(bus, name, "TriggeredBy", "as", kUnitInterface));
  std::erase_if(triggers, [](const std::string& trigger) { return !trigger.ends_with(".socket"); });
  if (triggers.empty()) return make_error("no socket unit starts unit={}", name);
  const std::string socket_name = std::ranges::min(triggers);
  const std::string instance = is_template ? get_sample_instance(name) : name;
  if (read_string(read_property(bus, socket_name, "ActiveState", "s", kUnitInterface)) != "active")
    return make_error("unit={} is not active", socket_name);
  const auto read_setting = [&](const char* key) {
    return read_string(read_property(bus, instance, key, "s"));
  };
  if (!read_setting("RootDirectory").empty() || !read_setting("RootImage").empty())
    return make_error("unit={} has a root of its own, which its replicas would lack", name);
  TOCSIN_ASSIGN_OR_RETURN(command, read_unit_command(instance));
  ActivatedUnit unit{std::move(command), kNobodyIdentity,
                     read_setting("StandardInput") == "socket"};
  // systemd reports the name of a dynamic user, who exists only while an instance runs.
  const std::string user_name = read_setting("User");
  const bool is_number = user_name.find_first_not_of("0123456789") == std::string::npos;
  if (const passwd* user =
          is_number ? getpwuid(std::atoi(user_name.c_str())) : getpwnam(user_name.c_str())) {
    unit.identity = {user->pw_uid, user->pw_gid};
  }
  if (const group* entry = getgrnam(read_setting("Group").c_str()))
    unit.identity.group_id = entry->gr_gid;
  const Message sockets =
      read_property(bus, socket_name, "Listen", "a(ss)", "org.freedesktop.systemd1.Socket");
  sd_bus_message_enter_container(sockets.get(), 'a', "(ss)");
  const char* type = nullptr;
  for (const char* text = nullptr; sd_bus_message_read(sockets.get(), "(ss)", &type, &text) > 0;) {
    const std::string_view address = text;  // An IPv6 one can end with %INTERFACE.
    const Protocol protocol = std::string_view(type) == "Datagram" ? Protocol::Udp : Protocol::Tcp;
    if (const Result<Endpoint> endpoint = parse_endpoint(address.substr(0, address.find('%'))))
      unit.sockets.push_back({protocol, *endpoint});
  }
  return unit;
}

}  // namespace tocsin
