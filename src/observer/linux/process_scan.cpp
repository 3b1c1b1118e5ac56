#include "observer/linux/process_scan.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <fstream>
#include <set>

#include "common/text.h"
#include "observer/linux/cgroup_processes.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

// A forking server has hundreds of processes with the same code and listeners.
constexpr std::size_t kMaxFamilySampleCount = 8;

std::uint64_t parse_number(std::string_view text, int base = 10) {
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

std::optional<ServiceProcess> read_process(int process_id) {
  // The numbers of proc_pid_stat(5). The name, field 2, can contain any character.
  enum Field : std::uint8_t {
    State = 3,
    Parent = 4,
    StartTime = 22,
    Stack = 28,
    ArgStart = 48,
    ArgEnd = 49
  };
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process_id), error),
       end;
       !error && task != end; task.increment(error)) {
    const Bytes text = read_file(task->path() / "stat").value_or("");
    const auto fields = split_words(ByteView(text).substr(text.rfind(')') + 1), " ");
    const auto get_field = [&](Field field) { return parse_number(fields[field - State]); };
    if (fields.size() <= ArgEnd - State || get_field(ArgStart) == 0) continue;
    const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
    return ServiceProcess{process_id,
                          static_cast<int>(parse_number(task->path().filename().native())),
                          TimePoint(tick * static_cast<std::int64_t>(get_field(StartTime) + 1)),
                          get_field(ArgStart),
                          get_field(ArgEnd),
                          get_field(Stack),
                          static_cast<int>(get_field(Parent))};
  }
  return std::nullopt;
}

struct SocketTable {
  const char* protocol_name;  // A socket's attribute system.sockprotoname.
  const char* file_name;
  Protocol protocol;
};
constexpr std::array kSocketTables = {
    SocketTable{"TCP", "tcp", Protocol::Tcp}, SocketTable{"TCPv6", "tcp6", Protocol::Tcp},
    SocketTable{"UDP", "udp", Protocol::Udp}, SocketTable{"UDPv6", "udp6", Protocol::Udp}};

// Maps each socket's inode number to the task of its first process.
using SocketOwners = std::map<std::uint64_t, int>;

std::map<std::string, SocketOwners> list_sockets_by_protocol(
    std::span<const ServiceProcess> processes) {
  std::map<std::string, SocketOwners> sockets;
  for (const ServiceProcess& process : processes) {
    for (const int descriptor : list_task_descriptors(process.task_id)) {
      const Path link = fmt::format("/proc/{}/fd/{}", process.task_id, descriptor);
      std::error_code error;
      const std::string target = std::filesystem::read_symlink(link, error);
      constexpr std::string_view kPrefix = "socket:[";
      std::array<char, 32> name{};
      if (target.starts_with(kPrefix) &&
          getxattr(link.c_str(), "system.sockprotoname", name.data(), name.size() - 1) > 0) {
        // The TCP table has the listening subflow of an MPTCP socket, with that socket's inode.
        const std::string protocol_name = name.data();
        sockets[protocol_name.substr(protocol_name.starts_with("MPTCP") ? 2 : 0)].try_emplace(
            parse_number(target.substr(kPrefix.size())), process.task_id);
      }
    }
  }
  return sockets;
}

// The fields of a line of a socket table, if colons separate them too.
enum SocketField : std::uint8_t {
  AddressField = 1,
  PortField = 2,
  StateField = 5,
  InodeField = 13
};

// Returns an entry for each of `owners` that the table shows. `owners` must not be empty.
SocketCache read_socket_table(const SocketTable& table, const SocketOwners& owners) {
  SocketCache endpoints;
  // This is the table of the process's own network namespace.
  std::ifstream file(fmt::format("/proc/{}/net/{}", owners.begin()->second, table.file_name));
  std::string line;
  std::getline(file, line);  // The heading.
  while (endpoints.size() < owners.size() && std::getline(file, line)) {
    const auto socket = parse_socket_line(line, table.protocol);
    if (!socket && table.protocol == Protocol::Tcp) break;  // Listeners precede connections.
    if (socket && owners.contains(socket->first)) endpoints.insert(*socket);
    if (socket) continue;
    const std::vector<std::string> fields = split_words(line, " :");
    if (fields.size() > InodeField && owners.contains(parse_number(fields[InodeField])))
      endpoints.try_emplace(parse_number(fields[InodeField]));
  }
  return endpoints;
}

}  // namespace

std::vector<ServiceProcess> sample_processes(const Path& cgroup_directory) {
  std::vector<ServiceProcess> processes;
  for (const int process_id : list_cgroup_processes(cgroup_directory)) {
    if (const auto process = read_process(process_id)) processes.push_back(*process);
  }
  // Within a clock tick a parent precedes its children. IDs wrap around, so they show no order.
  std::map<int, int> parent_ids;
  for (const ServiceProcess& process : processes)
    parent_ids[process.process_id] = process.parent_id;
  std::ranges::stable_sort(processes, {}, [&](const ServiceProcess& process) {
    std::size_t depth = 0;
    for (int id = process.parent_id; parent_ids.contains(id) && depth < parent_ids.size(); ++depth)
      id = parent_ids.at(id);
    return std::pair(process.start_time, depth);
  });
  std::map<std::uint64_t, std::size_t> counts_by_family;
  std::erase_if(processes, [&](const ServiceProcess& process) {
    return ++counts_by_family[process.arguments_address] > kMaxFamilySampleCount;
  });
  return processes;
}

std::optional<std::pair<std::uint64_t, Endpoint>> parse_socket_line(std::string_view line,
                                                                    Protocol protocol) {
  constexpr std::size_t kWordDigitCount = 8;
  const std::vector<std::string> fields = split_words(line, " :");
  if (fields.size() <= InodeField || parse_number(fields[StateField], 16) !=
                                         (protocol == Protocol::Tcp ? TCP_LISTEN : TCP_CLOSE)) {
    return std::nullopt;
  }
  // The address is printed as 32-bit words in host order.
  const std::string& digits = fields[AddressField];
  const bool is_ipv4 = digits.size() == kWordDigitCount;
  if (!is_ipv4 && digits.size() != 4 * kWordDigitCount) return std::nullopt;
  sockaddr_in6 address{AF_INET6, htons(parse_number(fields[PortField], 16))};
  if (is_ipv4) address.sin6_addr.s6_addr32[2] = htonl(0xffff);
  for (std::size_t index = 0; index < digits.size() / kWordDigitCount; ++index) {
    address.sin6_addr.s6_addr32[is_ipv4 ? 3 : index] =
        parse_number(digits.substr(index * kWordDigitCount, kWordDigitCount), 16);
  }
  const auto endpoint =
      decode_socket_address({reinterpret_cast<const char*>(&address), sizeof(address)});
  if (!endpoint) return std::nullopt;
  return std::pair(parse_number(fields[InodeField]), *endpoint);
}

std::vector<ListeningSocket> find_listening_sockets(std::span<const ServiceProcess> processes,
                                                    TcpSocketCache* cache, SocketCache* udp_cache) {
  const auto take_entries = [](SocketCache* entries) {
    return entries != nullptr ? std::exchange(*entries, {}) : SocketCache();
  };
  SocketCache known_sockets = take_entries(cache);
  known_sockets.merge(take_entries(udp_cache));
  std::vector<ListeningSocket> listeners;
  auto sockets = list_sockets_by_protocol(processes);
  for (const SocketTable& table : kSocketTables) {
    const SocketOwners& owners = sockets[table.protocol_name];
    const bool is_tcp = table.protocol == Protocol::Tcp;
    const bool is_known = std::ranges::all_of(
        owners, [&](const auto& owner) { return is_tcp && known_sockets.contains(owner.first); });
    SocketCache endpoints = is_known ? known_sockets : read_socket_table(table, owners);
    if (!is_tcp) endpoints.insert(known_sockets.begin(), known_sockets.end());
    for (const auto& [inode, task_id] : owners) {
      const std::optional<Endpoint>& endpoint = endpoints[inode];
      if (!endpoint) continue;
      listeners.push_back({table.protocol, *endpoint, task_id});
      if (SocketCache* entries = is_tcp ? cache : udp_cache) entries->emplace(inode, endpoint);
    }
  }
  return listeners;
}

std::map<std::string, Path> list_mapped_code(std::span<const ServiceProcess> processes,
                                             std::uint64_t arguments_address) {
  std::map<std::string, Path> links_by_path;
  for (const ServiceProcess& process : processes) {
    if (process.arguments_address != arguments_address) continue;
    for (const MemoryMapping& mapping : read_memory_mappings(process.task_id)) {
      if (!mapping.is_executable || mapping.is_shared || !mapping.path.starts_with('/') ||
          mapping.path.starts_with("/memfd:")) {
        continue;
      }
      links_by_path.try_emplace(
          mapping.path,
          fmt::format("/proc/{}/map_files/{:x}-{:x}", process.task_id, mapping.start, mapping.end));
    }
  }
  return links_by_path;
}

}  // namespace tocsin
