#pragma once

#include "platform/linux/confinement/seccomp.h"
#include "supervisor/linux/live_ports.h"

// A stopping service may wake itself through its own port, and a wrapper may ask its server to save
// there. With service_port that address is the guard's, which may hold the input or have exited.
namespace tocsin {

// Stops a task at each connect whose address has the length of an IP socket address.
void add_self_connection_rules(SeccompPolicy& policy);

// These handle a stop before connect and before sendto. If the service listens at the destination,
// the call goes to that socket directly. A TCP connection begins with the service's PROXY header.
void redirect_self_connection(int task_id, const Registers& registers, const LivePorts& ports);
void redirect_self_datagram(int task_id, const Registers& registers, const LivePorts& ports);

}  // namespace tocsin
