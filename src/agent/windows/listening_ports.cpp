#include "agent/listening_ports.h"

namespace tocsin {

std::optional<PortSet> list_listening_ports() { return std::nullopt; }

}  // namespace tocsin
