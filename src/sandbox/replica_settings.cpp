#include "sandbox/replica_settings.h"

namespace tocsin {

std::vector<std::string> substitute_port(std::vector<std::string> arguments, std::uint16_t port) {
  constexpr std::string_view kPlaceholder = "{port}";
  for (std::string& argument : arguments) {
    for (std::size_t index = 0;
         (index = argument.find(kPlaceholder, index)) != std::string::npos;) {
      argument.replace(index, kPlaceholder.size(), std::to_string(port));
    }
  }
  return arguments;
}

}  // namespace tocsin
