#include "supervisor/windows/host_command.h"

#include <charconv>

#include "platform/windows/process/process_launch.h"

namespace tocsin {
namespace {

// No path contains it, because a colon follows only a drive letter.
constexpr std::string_view kSeparator = " --run: ";

std::string format_mapping(const PortMapping& mapping) {
  return fmt::format("{}:{}:{}", to_string(mapping.protocol), mapping.requested_port,
                     mapping.private_port);
}

std::optional<PortMapping> parse_mapping(std::string_view text) {
  PortMapping mapping{text.starts_with("udp") ? Protocol::Udp : Protocol::Tcp};
  const char* end = text.data() + text.size();
  std::from_chars(text.data() + (text.find(':') + 1), end, mapping.requested_port);
  std::from_chars(text.data() + (text.rfind(':') + 1), end, mapping.private_port);
  return format_mapping(mapping) == text ? std::optional(mapping) : std::nullopt;
}

}  // namespace

std::string format_host_command(const HostCommand& command) {
  std::vector<std::string> arguments{command.socket_path};
  for (const PortMapping& mapping : command.ports) arguments.push_back(format_mapping(mapping));
  return fmt::format("\"{}\" {}{}{}", command.host_path, join_command_line(arguments), kSeparator,
                     command.original_command);
}

std::optional<HostCommand> parse_host_command(const std::string& text) {
  const std::size_t index = text.find(kSeparator);
  if (index == std::string::npos) return std::nullopt;
  const std::vector<std::string> words = split_command_line(to_utf16(text.substr(0, index)));
  if (words.size() < 3 || !words[0].ends_with(kHostFileName)) return std::nullopt;
  HostCommand command{words[0], words[1], {}, text.substr(index + kSeparator.size())};
  for (const std::string& word : std::span(words).subspan(2)) {
    const std::optional<PortMapping> mapping = parse_mapping(word);
    if (!mapping) return std::nullopt;
    command.ports.push_back(*mapping);
  }
  return command;
}

HostCommand make_host_command(const SupervisorSettings& settings, const Path& data_directory) {
  const ReplicaSpec spec{.protocol = settings.protocol,
                         .fixed_port = settings.service_port,
                         .settings = settings.replica};
  Path socket_path = data_directory / "services" / (settings.name + ".host") / "host.sock";
  return {.socket_path = socket_path.make_preferred().string(),
          .ports = plan_live_ports(spec, settings.backend.value_or(Endpoint()).port).listeners};
}

Result<std::string> find_command_program(const std::string& command) {
  if (command.starts_with('"')) return find_program(command.substr(1, command.find('"', 1) - 1));
  for (std::size_t end = command.find(' '); end != std::string::npos;
       end = command.find(' ', end + 1)) {
    Result<std::string> program = find_program(command.substr(0, end));
    if (std::error_code error; program && is_regular_file(Path(*program), error)) return program;
  }
  return find_program(command);
}

}  // namespace tocsin
