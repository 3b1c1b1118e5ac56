#include "sandbox/windows/debug/service_hooks.h"

#include <algorithm>

#include "call_policy/cmd_lexer.h"
#include "common/socket_index.h"
#include "sandbox/windows/debug/stack_unwinder.h"

namespace tocsin {
namespace {

bool has_other_protocol(const PortMapping& mapping, std::uint64_t socket_type) {
  return socket_type == DWORD64(mapping.protocol == Protocol::Tcp ? SOCK_DGRAM : SOCK_STREAM);
}

bool is_wildcard(std::string_view address) { return address == "0.0.0.0" || address == "::"; }

// Returns the instruction mov rax, `value`.
Bytes load_rax(std::uint64_t value) {
  return Bytes("\x48\xb8").append(reinterpret_cast<const char*>(&value), sizeof(value));
}

}  // namespace

Result<> ServiceHooks::add_hooks(const LoadedModule& module) {
  const auto add_hook = [&](std::string_view name, auto handler) {
    return breakpoints_.add_export_breakpoint(module, name, this, std::bind_front(handler, this));
  };
  if (!module.is_system_library) return {};
  // Every form of CreateProcess, and so also system() and WinExec, calls this function. Unlike
  // NtCreateUserProcess it is reached even if the program does not exist.
  if (module.name == "kernelbase.dll")
    return add_hook("CreateProcessInternalW", &ServiceHooks::handle_process_creation);
  if (module.name != "ws2_32.dll") return {};
  const std::optional<std::uint32_t> offset = module.image->find_export("getsockopt");
  const std::optional<std::uint32_t> setter_offset = module.image->find_export("setsockopt");
  if (!offset || !setter_offset)
    return make_error("{} does not export getsockopt and setsockopt", module.name);
  getsockopt_address_ = module.base + *offset;
  setsockopt_address_ = module.base + *setter_offset;
  TOCSIN_RETURN_IF_ERROR(add_hook("bind", &ServiceHooks::handle_bind));
  return add_hook("listen", &ServiceHooks::handle_listen);
}

// Only the service can ask for the options of its socket. The thread does so, and enters bind again
// with SO_TYPE in the lower half of R9 and IPV6_V6ONLY in the upper. A failed query leaves 0.
void ServiceHooks::query_socket_options(StoppedThread& thread) {
  using namespace std::string_literals;
  // R9 points to the result.
  const Bytes call_getsockopt =
      "\x48\x8b\x4c\x24\x50"          // mov rcx, [rsp + 0x50]
      "\x41\xc7\x01\x00\x00\x00\x00"  // mov dword [r9], 0
      "\x48\x8d\x44\x24\x38"          // lea rax, [rsp + 0x38]
      "\xc7\x00\x04\x00\x00\x00"      // mov dword [rax], 4
      "\x48\x89\x44\x24\x20"s +       // mov [rsp + 0x20], rax
      load_rax(getsockopt_address_) +
      "\xff\xd0";  // call rax
  const Bytes code =
      "\x51\x52\x41\x50"          // push rcx; push rdx; push r8
      "\x48\x83\xec\x40"          // sub rsp, 0x40
      "\xba\xff\xff\x00\x00"      // mov edx, SOL_SOCKET
      "\x41\xb8\x08\x10\x00\x00"  // mov r8d, SO_TYPE
      "\x4c\x8d\x4c\x24\x30"s +   // lea r9, [rsp + 0x30]
      call_getsockopt +
      "\xba\x29\x00\x00\x00"      // mov edx, IPPROTO_IPV6
      "\x41\xb8\x1b\x00\x00\x00"  // mov r8d, IPV6_V6ONLY
      "\x4c\x8d\x4c\x24\x34"s +   // lea r9, [rsp + 0x34]
      call_getsockopt +
      "\x4c\x8b\x4c\x24\x30"  // mov r9, [rsp + 0x30]
      "\x48\x83\xc4\x40"      // add rsp, 0x40
      "\x41\x58\x5a\x59" +    // pop r8; pop rdx; pop rcx
      load_rax(thread.registers.Rip) +
      "\xff\xe0";  // jmp rax
  querying_thread_ids_.insert(thread.id);
  thread.registers.Rip = process_.add_constant(code);
}

// The thread clears IPV6_V6ONLY, which forbids an IPv4-mapped address, and enters bind again.
void ServiceHooks::clear_ipv6_only(StoppedThread& thread) {
  using namespace std::string_literals;
  const Bytes code =
      "\x51\x52\x41\x50"                     // push rcx; push rdx; push r8
      "\x48\x83\xec\x30"                     // sub rsp, 0x30
      "\xba\x29\x00\x00\x00"                 // mov edx, IPPROTO_IPV6
      "\x41\xb8\x1b\x00\x00\x00"             // mov r8d, IPV6_V6ONLY
      "\x4c\x8d\x4c\x24\x28"                 // lea r9, [rsp + 0x28]
      "\x41\xc7\x01\x00\x00\x00\x00"         // mov dword [r9], 0
      "\xc7\x44\x24\x20\x04\x00\x00\x00"s +  // mov dword [rsp + 0x20], 4
      load_rax(setsockopt_address_) +
      "\xff\xd0"            // call rax
      "\x48\x83\xc4\x30"    // add rsp, 0x30
      "\x41\x58\x5a\x59" +  // pop r8; pop rdx; pop rcx
      load_rax(thread.registers.Rip) +
      "\xff\xe0";  // jmp rax
  reentering_thread_ids_.insert(thread.id);
  thread.registers.Rip = process_.add_constant(code);
}

// Returns null if the socket is not guarded and stays where it is.
const PortMapping* ServiceHooks::find_mapping(const SocketAddress& address,
                                              std::uint64_t socket_type) const {
  const PortMapping* other_mapping = nullptr;
  for (const PortMapping& mapping : ports_.listeners) {
    if (mapping.requested_port != address.port()) continue;
    if (!has_other_protocol(mapping, socket_type)) return &mapping;
    other_mapping = &mapping;
  }
  // A replica's socket of an unguarded protocol must not take the public port.
  return ports_.is_live ? nullptr : other_mapping;
}

// The guard connects to the first port's address, which a dual-stack socket on ::1 would lack.
bool ServiceHooks::keeps_address(const SocketAddress& address, const PortMapping& mapping) const {
  return ports_.is_live && mapping != ports_.listeners.front() &&
         mapping.requested_port == mapping.private_port && address.address().is_v6() &&
         get_endpoint().value_or(Endpoint()).address != "::1";
}

// A breakpoint in closesocket would stop the process for each connection. Instead, a socket counts
// as closed if its endpoint is free at a later bind.
void ServiceHooks::mark_closed_sockets(DWORD thread_id) {
  for (BoundSocket& socket : sockets_) {
    BackendRoute& route = socket.route;
    // A UDP socket is recorded at the entry of bind, which another thread may not have passed yet.
    if (route.is_closed || (route.protocol == Protocol::Udp && socket.thread_id != thread_id))
      continue;
    route.is_closed =
        open_listener(route.protocol, to_socket_address(route.backend).value()).has_value();
  }
}

void ServiceHooks::handle_bind(StoppedThread& thread) {
  if (reentering_thread_ids_.erase(thread.id) != 0) return;
  const bool has_socket_options = querying_thread_ids_.erase(thread.id) != 0;
  bound_sockets_.erase(thread.registers.Rcx);  // The handle may have been reused.
  SocketAddress address;
  process_.read_memory(thread.registers.Rdx, address.capacity())
      .copy(reinterpret_cast<char*>(address.data()), address.capacity());
  const int family = address.data()->sa_family;
  if ((family != AF_INET && family != AF_INET6) ||
      std::ranges::count(ports_.listeners, address.port(), &PortMapping::requested_port) == 0)
    return;
  if (!has_socket_options) return query_socket_options(thread);
  const std::uint64_t socket_type = thread.registers.R9 & UINT32_MAX;
  const bool is_ipv6_only = (thread.registers.R9 >> 32) != 0;
  mark_closed_sockets(thread.id);
  const PortMapping* mapping = find_mapping(address, socket_type);
  if (mapping == nullptr) return;
  const asio::ip::address requested_address = address.address();
  if (!keeps_address(address, *mapping)) {
    address = {assign_address(requested_address, *mapping), mapping->private_port};
    thread.registers.Rdx =
        process_.add_constant({reinterpret_cast<const char*>(address.data()), address.size()});
    if (is_ipv6_only && address != unmap_address(address)) clear_ipv6_only(thread);
  }
  if (has_other_protocol(*mapping, socket_type)) return;
  const BackendRoute route{
      .public_address = unmap_address(requested_address).to_string(),
      .backend = to_endpoint(unmap_address(address)),
      .protocol = mapping->protocol,
      .is_dual_stack = requested_address == asio::ip::address_v6::any() && !is_ipv6_only};
  bound_sockets_[thread.registers.Rcx] = {*mapping, route, thread.id, thread.registers.Rcx};
  if (mapping->protocol == Protocol::Udp) handle_listen(thread);
}

bool ServiceHooks::has_opened_all_ports() const {
  return std::ranges::all_of(endpoints_, [](const auto& endpoint) { return endpoint.has_value(); });
}

void ServiceHooks::handle_listen(const StoppedThread& thread) {
  const auto entry = bound_sockets_.extract(thread.registers.Rcx);
  if (!entry) return;
  const BoundSocket& socket = entry.mapped();
  const auto previous = std::ranges::find_if(sockets_, [&](const BoundSocket& other) {
    return other.mapping == socket.mapping && other.route.backend == socket.route.backend &&
           other.route.public_address == socket.route.public_address;
  });
  if (previous != sockets_.end()) {
    *previous = socket;
  } else if (sockets_.size() < kMaxBackendRouteCount) {
    sockets_.push_back(socket);
  }
  const std::optional<Endpoint> previous_endpoint = get_endpoint();
  for (std::size_t index = 0; index < endpoints_.size(); ++index) {
    if (ports_.listeners[index] != socket.mapping) continue;
    const std::vector<BackendRoute> routes = list_open_routes(socket.mapping);
    endpoints_[index] = (routes.empty() ? socket.route : routes.front()).backend;
  }
  const std::vector<BackendRoute> previous_routes = std::exchange(reported_routes_, list_routes());
  const DatagramPorts previous_ports = std::exchange(datagram_ports_, {});
  for (const BoundSocket& other : sockets_) {
    if (other.route.protocol == Protocol::Udp && !other.route.is_closed)
      datagram_ports_[other.handle] = other.route.backend.port;
  }
  if (on_route_change_ &&
      (reported_routes_ != previous_routes || get_endpoint() != previous_endpoint ||
       datagram_ports_ != previous_ports))
    on_route_change_();
}

std::vector<BackendRoute> ServiceHooks::list_open_routes(const PortMapping& mapping) const {
  std::vector<BackendRoute> routes;
  for (const BoundSocket& socket : sockets_) {
    if (socket.mapping == mapping && !socket.route.is_closed) routes.push_back(socket.route);
  }
  const auto is_free = [&](std::string_view address) {
    return std::ranges::none_of(
        routes, [&](const BackendRoute& route) { return route.backend.address == address; });
  };
  // A socket that has kept its wildcard address gets a loopback address that no other one has.
  for (BackendRoute& route : routes) {
    std::string& address = route.backend.address;
    if (!is_wildcard(address)) continue;
    if ((route.is_dual_stack || address == "0.0.0.0") && is_free("127.0.0.1")) {
      address = "127.0.0.1";
    } else if (address == "::" && is_free("::1")) {
      address = "::1";
    }
  }
  std::erase_if(routes,
                [](const BackendRoute& route) { return is_wildcard(route.backend.address); });
  return routes;
}

std::vector<BackendRoute> ServiceHooks::list_routes() const {
  // Without a route, the guard connects to each port at the first port's address.
  const auto is_default = [&](const BackendRoute& route) {
    return route.backend.address == get_endpoint().value_or(Endpoint()).address;
  };
  const auto accepts_any_client = [&](const BackendRoute& route) {
    return is_default(route) || is_wildcard(route.public_address);
  };
  std::vector<BackendRoute> routes;
  for (auto mapping = ports_.listeners.begin(); mapping != ports_.listeners.end(); ++mapping) {
    if (std::find(ports_.listeners.begin(), mapping, *mapping) != mapping) continue;
    const std::vector<BackendRoute> port_routes = list_open_routes(*mapping);
    if (std::ranges::all_of(port_routes, is_default)) continue;
    std::ranges::copy(port_routes, std::back_inserter(routes));
    // A client whose destination matches no socket gets the first. An IPv6-only wildcard is an IPv4
    // client's last choice.
    if (std::ranges::none_of(port_routes, accepts_any_client))
      routes.push_back({"::", port_routes.front().backend, mapping->protocol});
  }
  return routes;
}

// The inverse of the guard's find_socket_index.
std::optional<Endpoint> ServiceHooks::find_socket_endpoint(std::size_t listener_index,
                                                           std::size_t socket_index) const {
  std::size_t next_index = 0;
  std::size_t next_ipv6_index = kFirstIpv6SocketIndex;
  for (const BackendRoute& route : list_open_routes(ports_.listeners.at(listener_index))) {
    const bool is_later_ipv6_only = next_index > 0 && !route.is_dual_stack &&
                                    route.public_address.find(':') != std::string::npos;
    if ((is_later_ipv6_only ? next_ipv6_index : next_index)++ == socket_index) return route.backend;
  }
  return get_endpoint(listener_index);
}

// Each requested address gets a loopback address. If the socket of another one holds that at a
// bind, it gets its own from then on: in 127.1.0.0/16, or for IPv6, where ::1 is the only loopback
// address, an IPv4-mapped one in 127.2.0.0/16.
asio::ip::address ServiceHooks::assign_address(const asio::ip::address& requested_address,
                                               const PortMapping& mapping) {
  asio::ip::address address =
      requested_address.is_loopback() ? requested_address : asio::ip::address_v4::loopback();
  if (requested_address.is_v6()) {
    address = asio::ip::address_v6::loopback();
  } else if (mapping != ports_.listeners.front() && requested_address.is_unspecified()) {
    const auto first = to_socket_address(get_endpoint().value_or(Endpoint()));
    if (first && first->address().is_v4()) address = first->address();
  }
  std::vector<AddressAssignment>& assignments = assignments_by_port_[mapping.private_port];
  auto entry = std::ranges::find(assignments, requested_address, &AddressAssignment::requested);
  if (entry == assignments.end()) entry = assignments.insert(entry, {requested_address, address});
  const auto index = static_cast<std::uint16_t>(entry - assignments.begin());
  const bool was_taken = std::ranges::any_of(assignments, [&](const AddressAssignment& other) {
    return &other != &*entry && other.assigned == entry->assigned && other.is_latest_holder;
  });
  if (was_taken && !open_listener(mapping.protocol, {entry->assigned, mapping.private_port})) {
    entry->assigned = asio::ip::address_v4(0x7f010000U | index);
    if (requested_address.is_v6()) {
      entry->assigned =
          asio::ip::make_address_v6(asio::ip::v4_mapped, asio::ip::address_v4(0x7f020000U | index));
    }
  }
  for (AddressAssignment& other : assignments) {
    if (other.assigned == entry->assigned) other.is_latest_holder = &other == &*entry;
  }
  return entry->assigned;
}

void ServiceHooks::handle_process_creation(StoppedThread& thread) {
  const std::wstring program = process_.read_wide_string(thread.registers.Rdx);
  ObservedExec call =
      describe_process_creation(program, process_.read_wide_string(thread.registers.R8));
  // lpApplicationName is never searched for.
  if (!program.empty() && program.find_first_of(L"/\\") != 0 &&
      program.find(L':') == std::wstring::npos)
    call.base_directory = process_.read_working_directory().generic_string();
  call.call_stack =
      to_call_frames(list_stack_frames(process_, to_branch_registers(thread.registers)));
  call.code_location = to_string(find_service_address(call.call_stack));
  if (!on_exec_(call, thread)) breakpoints_.skip_function(thread, FALSE);
}

ObservedExec describe_process_creation(const std::wstring& program,
                                       const std::wstring& command_line) {
  ObservedExec call{to_utf8(program), split_command_line(command_line)};
  if (call.arguments.empty()) return call;
  if (call.path.empty()) call.path = call.arguments.front();
  if (!is_cmd_interpreter(call.path)) return call;
  const std::string line = to_utf8(command_line);
  const std::size_t index =
      std::min({line.find(" /c"), line.find(" /C"), line.find(" /k"), line.find(" /K")});
  if (index != std::string::npos)
    call.arguments = {call.arguments.front(), "/c", line.substr(index + 3)};
  return call;
}

}  // namespace tocsin
