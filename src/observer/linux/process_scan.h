#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "platform/files.h"

// Reads a running service's processes, sockets and code from /proc. It never stops a process or
// holds one of its sockets. A process can exit at any moment, so each result may be incomplete.
namespace tocsin {

struct ServiceProcess {
  int process_id = 0;
  int task_id = 0;       // For /proc: a main thread that has exited shows no memory or descriptors.
  TimePoint start_time;  // Rounded up to a clock tick.
  // Only an execve changes it, so it identifies the family of processes forked after one execve.
  std::uint64_t arguments_address = 0;
  std::uint64_t arguments_end = 0;
  std::uint64_t stack_address = 0;  // Of argc.
  int parent_id = 0;
};

// Returns the oldest few processes of each family in the cgroup, oldest first.
[[nodiscard]] std::vector<ServiceProcess> sample_processes(const Path& cgroup_directory);

struct ListeningSocket {
  Protocol protocol = Protocol::Tcp;
  Endpoint endpoint;
  int task_id = 0;  // Of the first of the given processes that has it.
};

// By inode number, the listeners of the last scan.
using SocketCache = std::map<std::uint64_t, std::optional<Endpoint>>;
// Clear it whenever one may have stopped listening. It holds no other socket, because a read of the
// kernel's table can miss a listener.
using TcpSocketCache = SocketCache;

// Finds listening TCP and Multipath TCP sockets, and UDP sockets that are bound and not connected.
// The kernel's TCP table takes milliseconds to read, so it is read only for a socket that `cache`
// lacks. A read skips sockets while others close, so an open one that the UDP table omits is taken
// from udp_cache.
[[nodiscard]] std::vector<ListeningSocket> find_listening_sockets(
    std::span<const ServiceProcess> processes, TcpSocketCache* cache = nullptr,
    SocketCache* udp_cache = nullptr);
// Parses one line of /proc/net/tcp, udp, tcp6 or udp6. Returns the socket's inode number and local
// endpoint if it listens. No I/O.
[[nodiscard]] std::optional<std::pair<std::uint64_t, Endpoint>> parse_socket_line(
    std::string_view line, Protocol protocol);

// Maps the path of each file that the family has mapped as code to a path that opens this very
// file, even after it has been replaced.
[[nodiscard]] std::map<std::string, Path> list_mapped_code(
    std::span<const ServiceProcess> processes, std::uint64_t arguments_address);

}  // namespace tocsin
